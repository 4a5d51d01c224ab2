// The fleet at a glance.

import { callMethod, sendRequest, startPolling } from "./api.js";
import { CAMERA_COLUMNS } from "./cameras.js";
import { createElement, setText, showTemplate, updateChildren, updateNotices, updateTable } from "./dom.js";
import {
  capitalizeText,
  formatCount,
  formatLocalReasons,
  formatOnTime,
  formatPercent,
  formatRoundTrip,
  formatTime,
  formatWords,
  INCIDENT_COLUMNS,
  SERVER_COLUMN,
} from "./format.js";

const SHOWN_ROW_COUNT = 8;
const SHOWN_ROUND_COUNT = 4;

const buildCountColumn = ([key, label]) => ({ label, className: "number", getText: (row) => formatCount(row[key]) });
const DISTRICT_COLUMNS = [
  { label: "Edge", getText: (district) => district.edge },
  { label: "State", getText: (district) => district.state, getTone: (district) => (district.state === "Working" ? "good" : "bad") },
  { label: "On time", className: "number", getText: formatOnTime },
  { label: "Local because of", getText: formatLocalReasons },
  { label: "Round trip", className: "number", getText: formatRoundTrip },
  ...Object.entries({
    session_count: "Offloading",
    idle_session_count: "Idle",
    small_network_count: "Small network",
    guest_session_count: "Other districts",
    answered_per_s: "Answered/s",
    refused_per_s: "Refused/s",
    hold_p50_ms: "p50 ms",
    hold_p99_ms: "p99 ms",
    latest_version: "Model",
  }).map(buildCountColumn),
];
const BUDGET_COLUMNS = [
  { label: "Budget", getText: (row) => row.label },
  { label: "Median spent", className: "number", getText: (row) => formatPercent(row.median_spent_fraction) },
  { label: "Most spent", className: "number", getText: (row) => formatPercent(row.max_spent_fraction) },
  buildCountColumn(["exhausted_count", "Exhausted"]),
];
const ROUND_COLUMNS = [
  { label: "Round", getText: (outcome) => outcome.round_number },
  { label: "Ended", getText: (outcome) => formatTime(outcome.ended_at_s) },
  buildCountColumn(["contributor_count", "Cameras"]),
  {
    label: "Outcome",
    className: "wide",
    getText: ({ state, version, reason }) => (state === "committed" ? `Version ${version}` : "Aborted") + (reason ? `: ${reason}` : ""),
  },
];

/** An error's text continues with technical details after its first colon. `dpsplit status` prints those. */
function describeServer({ role, name, error, software_version: hasAnswered }) {
  const problem = hasAnswered ? `cannot do its job: ${error.split(": ")[0]}` : "does not answer";
  return `The ${formatWords(role)} server ${name} ${problem}.`;
}

const compareOnTime = (first, second) => first.on_time_fraction - second.on_time_fraction;

/** Name the worst district of each cause, since one cause can affect hundreds. */
function describeLateDistricts(districts) {
  const late = districts.filter((district) => district.error).sort(compareOnTime);
  return [...new Set(late.map((district) => district.late_reason))].map((reason) => {
    const [worst, ...others] = late.filter((district) => district.late_reason === reason);
    return `At ${worst.edge}, ${worst.error}.${others.length ? ` Other districts with that cause: ${formatCount(others.length)}.` : ""}`;
  });
}

function listProblems(status) {
  const blocked = status.servers.filter((server) => server.blocked_by.length);
  const warnings = [
    blocked.length && `As a result, these servers are impaired: ${blocked.map((server) => server.name).join(", ")}.`,
    status.is_offloading_stopped && "An operator has stopped offloading in the whole fleet.",
    status.is_training_paused && "An operator has paused training rounds.",
    ...status.warnings.map(capitalizeText),
  ];
  return [
    ...status.servers.filter((server) => server.error).map((server) => [describeServer(server), "bad"]),
    ...describeLateDistricts(status.districts).map((text) => [text, "bad"]),
    ...warnings.filter(Boolean).map((text) => [text, "warning"]),
  ];
}

function listTiles(status, alerted) {
  const sumDistricts = (key) => formatCount(status?.districts.reduce((sum, district) => sum + district[key], 0));
  const failedCount = status?.servers.filter((server) => server.error).length;
  const enrolledCount = alerted ? Object.values(alerted.state_counts).reduce((sum, count) => sum + count) - alerted.state_counts.revoked : null;
  const alertCounts = Object.entries(alerted?.alert_counts ?? {}).filter(([, count]) => count);
  const measured = status?.districts.filter((district) => district.on_time_fraction != null) ?? [];
  const [worst] = measured.sort(compareOnTime);
  return [
    {
      label: "On time, worst district",
      value: worst && formatOnTime(worst),
      note: worst && [worst.edge, formatLocalReasons(worst)].filter(Boolean).join(": "),
      tone: worst?.error ? "bad" : "",
    },
    { label: "Cameras offloading", value: sumDistricts("session_count"), note: alerted && `of ${formatCount(enrolledCount)} enrolled`, href: "#/cameras" },
    {
      label: "Cameras with alerts",
      value: formatCount(alerted?.match_count),
      note: alertCounts.map(([kind, count]) => `${formatCount(count)} ${formatWords(kind)}`).join(", "),
      tone: alerted?.match_count ? "bad" : "",
      href: "#/cameras/alerts",
    },
    { label: "Frames per second", value: sumDistricts("answered_per_s"), note: status && `${sumDistricts("refused_per_s")} refused` },
    {
      label: "Servers working",
      value: status && `${status.servers.length - failedCount} of ${status.servers.length}`,
      tone: failedCount ? "bad" : "",
      href: "#/outages",
    },
    { label: "Model version", value: formatCount(status?.rounds?.serving_version) },
  ];
}

function describeRound(rounds) {
  if (!rounds) return "No coordinator answers.";
  const open = rounds.open_round;
  if (!open) return `${capitalizeText(rounds.idle_reason.split(": ")[0] || "no round is open")}.`;
  const uploads = `${formatCount(open.upload_count)} of ${formatCount(open.invited_count)} uploads`;
  return `Round ${open.round_number} has ${uploads}, and closes at ${formatTime(open.closes_at_s)}.`;
}

function showStatus(parts, status) {
  const { budgets, rounds, servers } = status;
  updateNotices(parts.problems, listProblems(status));
  const districts = status.districts.map((district) => {
    const server = servers.find(({ role, name }) => role === "edge" && name === district.edge);
    const state = server.error || server.blocked_by.length ? "Impaired" : district.error ? "Late" : "Working";
    return { ...district, state: district.session_count == null ? "Down" : state };
  });
  updateTable(parts.districts, DISTRICT_COLUMNS, districts, (district) => district.edge, "");
  const budgetRows = budgets ? [{ label: "Releases", ...budgets.features }, { label: "Training", ...budgets.training }] : [];
  updateTable(parts.budgets, BUDGET_COLUMNS, budgetRows, (row) => row.label, "The accounts have not been read.");
  setText(parts.round, describeRound(rounds));
  updateTable(parts.rounds, ROUND_COLUMNS, rounds?.recent_outcomes.slice(-SHOWN_ROUND_COUNT).reverse() ?? [], (row) => row.round_number, "");
}

export function showFleet(signal) {
  const parts = showTemplate("fleet-view");
  let status;
  let alerted;

  function showTiles() {
    const createTile = ({ label, href }) => createElement("a", href && { href }, label, createElement("strong"), createElement("span"));
    updateChildren(parts.tiles, listTiles(status, alerted), (tile) => tile.label, createTile, (element, { value, note, tone = "" }) => {
      element.className = `tile ${tone}`;
      setText(element.children[0], value ?? "–");
      setText(element.children[1], note ?? "");
    });
  }

  startPolling(signal, 2000, async () => (await sendRequest("status.json")).json(), (result) => {
    showStatus(parts, (status = result));
    showTiles();
  }, () => {
    status = undefined;
    updateNotices(parts.problems, []);
    updateTable(parts.districts, DISTRICT_COLUMNS, [], (district) => district.edge, "Their state is unknown.");
    setText(parts.round, "");
    showTiles();
  });
  startPolling(signal, 2000, () => callMethod("list_cameras", { has_alert: true, limit: SHOWN_ROW_COUNT }), (result) => {
    updateTable(parts.alerts, CAMERA_COLUMNS, (alerted = result).cameras, (camera) => camera.device_id, "No camera has an alert.");
    setText(parts.more, alerted.match_count ? `All ${formatCount(alerted.match_count)}` : "");
    showTiles();
  }, () => {
    alerted = undefined;
    setText(parts.more, "");
    updateTable(parts.alerts, CAMERA_COLUMNS, [], (camera) => camera.device_id, "Their state is unknown.");
    showTiles();
  });
  startPolling(signal, 2000, () => callMethod("list_incidents", { limit: SHOWN_ROW_COUNT }), (incidents) => {
    updateTable(parts.incidents, [SERVER_COLUMN, ...INCIDENT_COLUMNS], incidents, (item) => item.incident_id, "None has been recorded.");
  });
}
