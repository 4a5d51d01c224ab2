// Calls to the page's server, polling, and the operator's token.

import { createElement, setText } from "./dom.js";

const TIMEOUT_MS = 10_000;
const failures = new Map();

export const getSession = () => JSON.parse(sessionStorage.getItem("session"));
export const setSession = (session) => sessionStorage.setItem("session", JSON.stringify(session));

/** Send a GET request, or a POST request with `message`. An error's message is a sentence for the operator. */
export async function sendRequest(path, message, timeoutMs = TIMEOUT_MS) {
  const headers = { "Content-Type": "application/json", "Dpsplit-Token": getSession()?.token ?? "" };
  const options = { method: "POST", headers, body: JSON.stringify(message) };
  const response = await fetch(path, { ...(message && options), signal: AbortSignal.timeout(timeoutMs) }).catch((error) => {
    throw new Error(error.name === "TimeoutError" ? "The servers do not answer in time." : "The page's server does not answer.");
  });
  if (!response.ok) throw Object.assign(new Error(await response.text()), { status: response.status });
  return response;
}

export const callMethod = async (name, message, timeoutMs) => (await sendRequest(`api/${name}`, message, timeoutMs)).json();

/** Save the response as a file. Return null, or the failure's text. */
export async function downloadFile(path, message, fileName, timeoutMs) {
  try {
    const href = URL.createObjectURL(await (await sendRequest(path, message, timeoutMs)).blob());
    createElement("a", { href, download: fileName }).click();
    URL.revokeObjectURL(href);
    return null;
  } catch (error) {
    return `The export failed: ${error.message}`;
  }
}

/** Return null if the change was applied, or else its failure. Only a 4xx status proves that it was not applied. */
export async function changeCameras(change) {
  const [{ reason }] = await Promise.allSettled([callMethod("change_cameras", { ...change, token: getSession()?.token })]);
  if (!reason) return null;
  const isRefused = reason.status >= 400 && reason.status < 500;
  const text = `${isRefused ? "The change failed" : "It is unknown whether the change was applied"}: ${reason.message}`;
  return { text, isRefused, isConflict: reason.status === 409 };
}

function showFailures() {
  const banner = document.getElementById("connection");
  const messages = [...new Set(failures.values())].map((message) => message.replace(/\.?$/, "."));
  setText(banner, `${messages.join(" ")} Some figures are absent or out of date.`);
  banner.hidden = failures.size === 0;
}

/** Pass each result of `load` to `show`, or call `onFailure`, until `signal` aborts. The returned function loads again at once. */
export function startPolling(signal, intervalMs, load, show, onFailure = () => {}) {
  let timer;
  let latestRequest;
  async function refresh() {
    clearTimeout(timer);
    if (signal.aborted) return;
    const request = (latestRequest = load());
    const [outcome] = await Promise.allSettled([request]);
    if (signal.aborted || request !== latestRequest) return;
    timer = setTimeout(() => document.hidden || refresh(), intervalMs);
    if (outcome.reason) failures.set(refresh, outcome.reason.message);
    else failures.delete(refresh);
    showFailures();
    if (outcome.reason) onFailure(outcome.reason);
    else show(outcome.value);
  }
  document.addEventListener("visibilitychange", refresh, { signal });
  signal.addEventListener("abort", () => failures.delete(refresh) && showFailures());
  refresh();
  return refresh;
}
