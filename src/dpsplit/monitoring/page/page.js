// Chooses the view from the address's fragment.

import { callMethod, getSession, setSession, startPolling } from "./api.js";
import { showCamera } from "./camera.js";
import { showCameras } from "./cameras.js";
import { setText, showError, showTemplate, updateTable } from "./dom.js";
import { showFleet } from "./fleet.js";
import { DESCRIPTION_COLUMN, INCIDENT_COLUMNS, SERVER_COLUMN } from "./format.js";
import { showMap } from "./map.js";
import { showTotals } from "./totals.js";

const VIEWS = new Map([
  ["", { show: showFleet, tab: "#/" }],
  ["cameras", { show: showCameras, tab: "#/cameras" }],
  ["camera", { show: showCamera, tab: "#/cameras" }],
  ["totals", { show: showTotals, tab: "#/totals" }],
  ["map", { show: showMap, tab: "#/map" }],
  ["outages", { show: showOutages, tab: "#/outages" }],
]);
let viewController;

function showOutages(signal) {
  const parts = showTemplate("outages-view");
  const columns = [SERVER_COLUMN, ...INCIDENT_COLUMNS, DESCRIPTION_COLUMN];
  startPolling(signal, 2000, () => callMethod("list_incidents", { limit: 1000 }), (incidents) => {
    updateTable(parts.incidents, columns, incidents, (incident) => incident.incident_id, "None has been recorded.");
  });
}

const showAccountError = (text) => showError(document.getElementById("account-error"), text);

/** A link works once. This browser draws the token that replaces it. */
async function signIn(linkToken) {
  history.replaceState(null, "", "#/");
  const token = Array.from(crypto.getRandomValues(new Uint8Array(24)), (value) => value.toString(16).padStart(2, "0")).join("");
  const [{ value, reason }] = await Promise.allSettled([callMethod("sign_in", { link_token: linkToken, token })]);
  if (value) setSession(value);
  showAccountError(reason ? `The sign-in failed: ${reason.message}` : "");
  showView();
}

function endRefusedSession({ status }) {
  if (status !== 403) return;
  setSession(null);
  showView();
  showAccountError("The sign-in has ended. Run “dpsplit sign-in” for a new link.");
}

function showView() {
  const [, name = "", ...parameters] = location.hash.split("/");
  if (name === "sign-in") return signIn(parameters.at(-1) ?? "");
  const session = getSession();
  const view = VIEWS.get(name) ?? VIEWS.get("");
  setText(document.getElementById("operator"), session?.operator ?? "Read-only");
  document.getElementById("sign-out").hidden = !session;
  for (const link of document.querySelectorAll("nav a")) link.ariaCurrent = link.hash === view.tab ? "page" : "false";
  document.title = name === "camera" ? `${parameters[0]} · dpsplit` : "dpsplit";
  viewController?.abort();
  viewController = new AbortController();
  view.show(viewController.signal, ...parameters);
  if (session) startPolling(viewController.signal, 5000, () => callMethod("check_token", session.token), () => {}, endRefusedSession);
}

document.getElementById("sign-out").onclick = async () => {
  const [{ reason }] = await Promise.allSettled([callMethod("revoke_token", getSession().token)]);
  setSession(null);
  showView();
  if (reason) showAccountError(`This browser is signed out, but its token stays valid until it expires. ${reason.message}`);
};
addEventListener("hashchange", () => {
  showAccountError("");
  showView();
});
setText(document.getElementById("time-zone"), `Time zone: ${new Intl.DateTimeFormat().resolvedOptions().timeZone}`);
showView();
