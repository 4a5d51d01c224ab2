// One camera: its state, live tracks, lines and zones, counts and past alerts.

import { callMethod, changeCameras, getSession, startPolling } from "./api.js";
import { showCharts } from "./charts.js";
import { createElement, setText, showError, showTemplate, updateChildren, updateNotices, updateTable } from "./dom.js";
import { showEditor } from "./editor.js";
import * as format from "./format.js";
import { showLiveView } from "./live.js";

function listFacts(camera) {
  return Object.entries({
    "On time": format.formatOnTime(camera),
    "Local because of": format.formatLocalReasons(camera),
    "Round trip": format.formatRoundTrip(camera),
    Network: camera.network,
    "Last release": format.formatTime(camera.last_release_at_s),
    "Releases per second": format.formatRate(camera),
    Edge: camera.edge,
    "Privacy profile": camera.profile,
    "Model version": camera.model_version,
    Software: camera.software_version,
    "Certificate ends": format.formatDate(camera.certificate_expires_at_s),
    "Budget spent": format.formatSpend(camera),
    "Hours left at the cap": format.formatCount(camera.remaining_hours),
    "Budget ends": format.formatForecast(camera.runs_out_at_s),
  });
}

function showStatus(parts, camera) {
  setText(parts.state, format.formatState(camera));
  parts.state.className = `badge ${format.getStateTone(camera)}`;
  parts.acknowledge.hidden = !camera.alerts.length || !getSession();
  const notices = camera.alerts.map((alert) => [`${alert.description} Since ${format.formatTime(alert.since_s)}.`, "bad"]);
  updateNotices(parts.alerts, notices);
  if (camera.aspect_ratio) parts.canvas.parentElement.style.setProperty("--aspect-ratio", camera.aspect_ratio);
  const createFact = ([label]) => createElement("div", {}, createElement("dt", {}, label), createElement("dd"));
  updateChildren(parts.facts, listFacts(camera), ([label]) => label, createFact, (row, [, value]) => setText(row.lastChild, value ?? "–"));
}

function clearStatus(parts) {
  setText(parts.state, "Unknown");
  parts.state.className = "badge";
  parts.acknowledge.hidden = true;
  parts.alerts.replaceChildren();
  parts.facts.replaceChildren();
}

export function showCamera(signal, deviceId = "") {
  const parts = showTemplate("camera-view");
  setText(parts.name, deviceId);
  let shownAlerts = {};
  const loadStatus = () =>
    Promise.all([callMethod("list_cameras", { device_ids: [deviceId] }), callMethod("list_incidents", { device_id: deviceId })]);
  const refreshStatus = startPolling(signal, 2000, loadStatus, ([{ cameras }, incidents]) => {
    showStatus(parts, cameras[0]);
    shownAlerts = Object.fromEntries(cameras[0].alerts.map((alert) => [alert.kind, alert.since_s]));
    const columns = [...format.INCIDENT_COLUMNS, format.DESCRIPTION_COLUMN];
    updateTable(parts.incidents, columns, incidents, (incident) => incident.incident_id, "None has been recorded.");
  }, () => clearStatus(parts));
  startPolling(signal, 30_000, () => callMethod("list_labels", { device_id: deviceId }), ({ camera_labels: labels }) => {
    const createLabel = ([key, value]) => createElement("div", {}, createElement("dt", {}, key), createElement("dd", {}, value));
    updateChildren(parts.labels, Object.entries(labels), (entry) => JSON.stringify(entry), createLabel, () => {});
  });
  const refreshCharts = showCharts(signal, deviceId, parts);

  parts.acknowledge.onclick = async () => {
    const change = { acknowledged_device_ids: [deviceId], seen_alerts: { [deviceId]: shownAlerts } };
    showError(parts.error, (await changeCameras(change))?.text);
    refreshStatus();
    refreshCharts();
  };
  showLiveView(signal, deviceId, parts);
  showEditor(signal, deviceId, parts, refreshCharts);
}
