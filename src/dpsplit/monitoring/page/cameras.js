// The searchable list of cameras, in the order of their names.

import { callMethod, startPolling } from "./api.js";
import { createElement, setText, showTemplate, updateChildren, updateTable } from "./dom.js";
import * as format from "./format.js";

const PAGE_SIZE = 50;

export const CAMERA_COLUMNS = [
  { label: "Camera", getText: (camera) => camera.device_id, getLink: format.getCameraLink },
  { label: "State", getText: format.formatState, getTone: format.getStateTone },
  { label: "Alerts", getText: format.formatAlerts, getTone: () => "bad" },
  { label: "On time", className: "number", getText: format.formatOnTime },
  { label: "Last release", getText: format.formatLastRelease },
];
const DETAIL_COLUMNS = [
  { label: "Round trip", className: "secondary number", getText: format.formatRoundTrip },
  { label: "Network", className: "secondary", getText: (camera) => camera.network },
  { label: "Edge", className: "secondary", getText: (camera) => camera.edge },
  { label: "Profile", className: "secondary", getText: (camera) => camera.profile },
  { label: "Model", className: "secondary number", getText: (camera) => camera.model_version },
  { label: "Spent", className: "secondary number", getText: format.formatSpentShare },
  { label: "Budget ends", className: "secondary", getText: (camera) => format.formatForecast(camera.runs_out_at_s) },
];

export function showCameras(signal, initialFilter = "all", encodedSearch = "", pageNumber = "1") {
  const parts = showTemplate("cameras-view");
  let filter = initialFilter;
  let offset = PAGE_SIZE * (Math.max(1, Math.min(10 ** 6, parseInt(pageNumber) || 1)) - 1);
  parts.search.value = new URLSearchParams(`search=${encodedSearch}`).get("search");

  function loadPage() {
    const search = `${parts.search.value} ${filter in format.STATES ? `state:${filter}` : ""}`;
    return callMethod("list_cameras", { search, has_alert: filter === "alerts", offset, limit: PAGE_SIZE });
  }

  function showPage({ cameras, match_count: matchCount, state_counts: stateCounts }) {
    if (offset && !cameras.length) return selectPage(filter, 0);
    const states = Object.keys(format.STATES).filter((state) => stateCounts[state] || state === filter);
    const filters = [
      ["all", "All"],
      ["alerts", "With alerts"],
      ...states.map((state) => [state, `${format.STATES[state].label} ${format.formatCount(stateCounts[state])}`]),
    ];
    const createButton = ([name]) => createElement("button", { onclick: () => selectPage(name, 0) });
    updateChildren(parts.filters, filters, ([name]) => name, createButton, (button, [name, label]) => {
      setText(button, label);
      button.ariaPressed = name === filter;
    });
    updateTable(parts.cameras, [...CAMERA_COLUMNS, ...DETAIL_COLUMNS], cameras, (camera) => camera.device_id, "No camera matches.");
    const [first, last, total] = [offset + 1, offset + cameras.length, matchCount].map(format.formatCount);
    setText(parts.range, matchCount ? `${first} to ${last} of ${total}` : "");
    parts.previous.disabled = offset === 0;
    parts.next.disabled = offset + PAGE_SIZE >= matchCount;
  }

  function clearPage() {
    updateTable(parts.cameras, [...CAMERA_COLUMNS, ...DETAIL_COLUMNS], [], (camera) => camera.device_id, "Their state is unknown.");
    parts.filters.replaceChildren();
    setText(parts.range, "");
    parts.previous.disabled = parts.next.disabled = true;
  }

  function selectPage(newFilter, newOffset) {
    [filter, offset] = [newFilter, Math.max(0, newOffset)];
    history.replaceState(null, "", `#/cameras/${filter}/${encodeURIComponent(parts.search.value)}/${1 + offset / PAGE_SIZE}`);
    refresh();
  }

  const refresh = startPolling(signal, 2000, loadPage, showPage, clearPage);
  parts.search.oninput = () => selectPage(filter, 0);
  parts.previous.onclick = () => selectPage(filter, offset - PAGE_SIZE);
  parts.next.onclick = () => selectPage(filter, offset + PAGE_SIZE);
}
