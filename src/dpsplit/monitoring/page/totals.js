// Totals by label: one row per group of cameras, for a period of whole local days.

import { callMethod, downloadFile, startPolling } from "./api.js";
import { setText, showError, showTemplate, updateTable } from "./dom.js";
import { capitalizeText, formatCount, formatPercent, formatSeconds, formatWords, listUtcOffsets } from "./format.js";

const PAGE_SIZE = 50;
export const QUERY_TIMEOUT_MS = 130_000;
const POLL_INTERVAL_MS = 60_000;
export const PERIODS = [
  { label: "Today", firstDay: 0, endDay: 1 },
  { label: "Yesterday", firstDay: -1, endDay: 0 },
  { label: "Last 7 full days", firstDay: -7, endDay: 0 },
  { label: "Last 30 full days", firstDay: -30, endDay: 0 },
  { label: "Last 365 full days", firstDay: -365, endDay: 0 },
];
// A column is null where nothing was observed.
const MEASURES = [
  { label: "Line crossings", isRow: (row) => row.line != null, column: "count", format: formatCount },
  { label: "Objects seen", kind: "track", column: "count", format: formatCount },
  { label: "Movements between lines", kind: "movement", column: "count", format: formatCount },
  { label: "Visits to zones", kind: "visit", column: "count", format: formatCount },
  { label: "Mean time in a zone", kind: "visit", column: "mean_dwell_s", format: formatSeconds },
  { label: "Mean occupancy of a zone", isRow: (row) => row.zone != null, column: "mean_occupancy", format: (value) => value?.toFixed(2) },
];

/** Return the local midnights of the period, in minutes since the Unix epoch. */
export function listMidnights({ firstDay, endDay }) {
  const now = new Date();
  const getMidnight = (_, index) => new Date(now.getFullYear(), now.getMonth(), now.getDate() + firstDay + index) / 60_000;
  return [...new Set(Array.from({ length: endDay - firstDay + 1 }, getMidnight))];
}

/** Return one object per group. A row's first column is its label, whatever name the column got. */
function buildGroups(rows, measure, hasKey) {
  const groups = Map.groupBy(rows.filter(measure.isRow ?? Boolean), (row) => (hasKey ? Object.values(row)[0] : "All selected cameras"));
  return [...groups].map(([name, groupRows]) => {
    const sumColumn = (column) => groupRows.reduce((sum, row) => sum + row[column], 0);
    const durationS = sumColumn("observed_s") + sumColumn("missing_s");
    return {
      name,
      values: new Map(groupRows.map((row) => [row.class_name, row[measure.column]])),
      total: groupRows.reduce((sum, row) => sum + row[measure.column], 0),
      cameraCount: Math.max(...groupRows.map((row) => row.camera_count)),
      missingFraction: durationS && sumColumn("missing_s") / durationS,
      flaggedFraction: durationS && sumColumn("flagged_s") / durationS,
      flags: [...new Set(groupRows.flatMap((row) => row.flags.split(" ")))].filter(Boolean),
    };
  });
}

function buildColumns(key, classNames, measure) {
  const buildShareColumn = (label, field) => ({
    label,
    className: "number",
    getText: (group) => formatPercent(group[field]),
    getTone: (group) => (group[field] >= 0.5 ? "bad" : group[field] >= 0.1 ? "warning" : ""),
  });
  return [
    { label: key ? capitalizeText(formatWords(key)) : "Group", getText: (group) => group.name ?? "No label" },
    { label: "Cameras", className: "number", getText: (group) => formatCount(group.cameraCount) },
    ...classNames.map((name) => ({ label: capitalizeText(name), className: "number", getText: (group) => measure.format(group.values.get(name)) })),
    buildShareColumn("Time missing", "missingFraction"),
    buildShareColumn("Time flagged", "flaggedFraction"),
    { label: "Flags", className: "secondary", getText: (group) => group.flags.map(formatWords).join(", ") || null },
  ];
}

export async function showTotals(signal) {
  const parts = showTemplate("totals-view");
  parts.period.append(...PERIODS.map(({ label }, index) => new Option(label, index)));
  parts.measure.append(...MEASURES.map(({ label }, index) => new Option(label, index)));
  let rows = null;
  let offset = 0;
  let labelValues = new Map();

  function buildRequest(boundaries) {
    const labels = parts.filterKey.value && parts.filterValue.value ? [`${parts.filterKey.value}=${parts.filterValue.value}`] : [];
    const query = { boundaries, labels, group_by: parts.groupKey.value ? [parts.groupKey.value] : [], is_total: true, kind: MEASURES[parts.measure.value].kind };
    return { query, utc_offsets_minutes: listUtcOffsets(boundaries) };
  }

  function loadRows() {
    const midnights = listMidnights(PERIODS[parts.period.value]);
    return callMethod("query_totals", buildRequest([midnights[0], midnights.at(-1)]), QUERY_TIMEOUT_MS);
  }

  function showRows() {
    const measure = MEASURES[parts.measure.value];
    const groups = buildGroups(rows ?? [], measure, Boolean(parts.groupKey.value)).sort((first, second) => second.total - first.total);
    const classNames = [...new Set(groups.flatMap((group) => [...group.values.keys()]))];
    offset = offset < groups.length ? offset : 0;
    parts.totals.replaceChildren();
    const emptyText = rows ? "Nothing has been counted for this selection." : "The totals have not been loaded.";
    updateTable(parts.totals, buildColumns(parts.groupKey.value, classNames, measure), groups.slice(offset, offset + PAGE_SIZE), (_, index) => index, emptyText);
    const [first, last, total] = [offset + 1, Math.min(groups.length, offset + PAGE_SIZE), groups.length].map(formatCount);
    setText(parts.range, groups.length ? `${first} to ${last} of ${total}, the busiest first` : "");
    parts.previous.disabled = offset === 0;
    parts.next.disabled = offset + PAGE_SIZE >= groups.length;
  }

  /** The previous selection's totals must not stay while a query runs or fails. */
  function setRows(newRows) {
    rows = newRows;
    showRows();
  }

  function showFilterValues() {
    parts.filterValue.value = "";
    parts.filterValue.hidden = !parts.filterKey.value;
    parts.filterValues.replaceChildren(...(labelValues.get(parts.filterKey.value) ?? []).map((value) => new Option(value, value)));
  }

  setRows(null);
  const [{ value: labels }] = await Promise.allSettled([callMethod("list_labels", {})]);
  if (signal.aborted) return;
  labelValues = new Map(labels?.values ?? []);
  for (const key of labelValues.keys()) {
    parts.groupKey.add(new Option(`By ${formatWords(key)}`, key));
    parts.filterKey.add(new Option(`Only ${formatWords(key)}`, key));
  }
  parts.groupKey.add(new Option("By camera", "device_id"));
  parts.groupKey.value = labelValues.has("district") ? "district" : ([...labelValues.keys()][0] ?? "");
  parts.hint.hidden = !labels || labelValues.size > 0;

  const refresh = startPolling(signal, POLL_INTERVAL_MS, loadRows, setRows, () => setRows(null));
  parts.measure.onchange = parts.period.onchange = parts.groupKey.onchange = parts.filterValue.onchange = () => {
    offset = 0;
    setRows(null);
    refresh();
  };
  parts.filterKey.onchange = () => {
    const hadFilter = Boolean(parts.filterValue.value);
    showFilterValues();
    if (hadFilter) parts.period.onchange();
  };
  for (const [button, step] of [[parts.previous, -PAGE_SIZE], [parts.next, PAGE_SIZE]]) {
    button.onclick = () => {
      offset += step;
      showRows();
    };
  }
  parts.export.onclick = async () => {
    const request = { ...buildRequest(listMidnights(PERIODS[parts.period.value])), is_csv: true };
    showError(parts.exportError, await downloadFile("api/query_totals", request, "totals.csv", QUERY_TIMEOUT_MS));
  };
}
