// The words, colours and number formats that the views share.

import { MIN_CAMERA_ON_TIME_FRACTION } from "./constants.js";

const CLASS_COLORS = new Map([["pedestrian", "#2f9be8"], ["cyclist", "#f08a1d"], ["vehicle", "#2fb383"]]);

export const STATES = {
  offloading: { label: "Offloading", tone: "good" },
  idle: { label: "Idle", tone: "warning" },
  silent: { label: "Silent", tone: "bad" },
  parked: { label: "Parked", tone: "" },
  exhausted: { label: "Exhausted", tone: "warning" },
  closed: { label: "Closed", tone: "warning" },
  outdated: { label: "Outdated", tone: "bad" },
  never_seen: { label: "Never seen", tone: "" },
  revoked: { label: "Revoked", tone: "" },
};

export const capitalizeText = (text) => text.charAt(0).toUpperCase() + text.slice(1);
export const formatWords = (identifier) => identifier.replaceAll("_", " ");
export const formatCount = (value) => (value == null ? null : Math.round(value).toLocaleString());
export const formatSeconds = (value) => (value == null ? null : `${value.toFixed(1)} s`);
export const formatPercent = (fraction) =>
  fraction > 0 && fraction < 0.0001 ? "under 0.01%" : `${(100 * fraction).toFixed(fraction < 0.1 ? 2 : 1)}%`;
export const formatSpend = ({ feature_epsilon: budget, feature_epsilon_spent: spent }) =>
  budget ? `ε ${formatCount(spent)} (${formatPercent(spent / budget)})` : null;
export const formatSpentShare = ({ feature_epsilon: budget, feature_epsilon_spent: spent }) => (budget ? formatPercent(spent / budget) : null);
export const formatAlerts = (camera) => camera.alerts.map((alert) => capitalizeText(formatWords(alert.kind))).join(", ") || null;
export const getCameraLink = (camera) => `#/camera/${camera.device_id}`;

export function createTimeFormatter(options) {
  const formatter = new Intl.DateTimeFormat([], { hourCycle: "h23", ...options });
  return (timeS) => (timeS == null ? null : formatter.format(1000 * timeS));
}

/** Return this browser's offset, in minutes, at the start of each interval. The server may not know its time zone. */
export const listUtcOffsets = (boundaries) => boundaries.slice(0, -1).map((minute) => -new Date(60_000 * minute).getTimezoneOffset());

export const formatDate = createTimeFormatter({ dateStyle: "medium" });
export const formatTime = createTimeFormatter({ month: "short", day: "numeric", hour: "2-digit", minute: "2-digit", second: "2-digit" });

const formatMonth = createTimeFormatter({ month: "short", year: "numeric" });
/** A forecast that is over half a year ahead is not exact to the day. */
export const formatForecast = (timeS) => (timeS > Date.now() / 1000 + 183 * 86400 ? formatMonth : formatDate)(timeS);

export function formatDuration(durationS) {
  const [unitS, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([sizeS]) => durationS >= 2 * sizeS) ?? [1, "s"];
  return `${Math.max(1, Math.round(durationS / unitS))} ${unit}`;
}

// A camera that releases its frames is not shown as working while many of its results are local.
const isLate = (camera) => camera.state === "offloading" && (camera.on_time_fraction ?? 1) < MIN_CAMERA_ON_TIME_FRACTION;
export const getStateTone = (camera) => (camera.is_edge_unreachable ? "warning" : isLate(camera) ? "bad" : STATES[camera.state].tone);
export const formatOnTime = ({ on_time_fraction: fraction }) => (fraction == null ? null : `${(100 * fraction).toFixed(2)}%`);
export const formatRoundTrip = ({ round_trip_ms: roundTripMs }) => (roundTripMs == null ? null : `${formatCount(roundTripMs)} ms`);

/** List the reasons that have a share of the frames, the largest first. */
export function formatLocalReasons({ local_fractions: fractions }) {
  const entries = Object.entries(fractions ?? {}).filter(([, fraction]) => fraction);
  return entries.sort((first, second) => second[1] - first[1]).map(([reason, fraction]) => `${reason} ${formatPercent(fraction)}`).join(", ") || null;
}

export const formatRate = (camera) => (camera.is_edge_unreachable ? null : camera.releases_per_s.toFixed(1));

export function formatState(camera) {
  const { state, idle_reason: reason, edge, is_edge_unreachable: isEdgeUnreachable } = camera;
  if (isEdgeUnreachable) return `Unknown: ${edge} does not answer`;
  if (isLate(camera)) return "Late";
  return STATES[state].label + (reason && reason !== "unknown" ? `: ${formatWords(reason)}` : "");
}

export const formatLastRelease = (camera) =>
  camera.state === "offloading" && !camera.is_edge_unreachable ? "Seconds ago" : formatTime(camera.last_release_at_s);

/** A colour depends on the class's name alone, so it is the same in every view and at all times. */
export function getClassColor(className) {
  const hue = [...className].reduce((sum, character) => (sum * 137 + character.codePointAt(0)) % 359, 0);
  return CLASS_COLORS.get(className) ?? `hsl(${hue} 65% 55%)`;
}

export const INCIDENT_COLUMNS = [
  {
    label: "Event",
    getText: (incident) => capitalizeText(formatWords(incident.kind)),
    getTone: (incident) => (incident.end_s == null ? "bad" : ""),
  },
  { label: "Start", getText: (incident) => formatTime(incident.start_s) },
  { label: "Duration", getText: ({ start_s, end_s }) => (end_s == null ? "Ongoing" : formatDuration(end_s - start_s)) },
];
export const SERVER_COLUMN = { label: "Server", getText: (incident) => incident.name };
export const DESCRIPTION_COLUMN = { label: "Details", className: "wide", getText: (incident) => capitalizeText(incident.description) };
