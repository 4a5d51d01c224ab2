// A camera's counts: one bar chart per line or zone, and their export.

import { callMethod, downloadFile, startPolling } from "./api.js";
import { createElement, createSvgElement, setText, showError, updateChildren, updateTable } from "./dom.js";
import { createTimeFormatter, formatCount, formatPercent, formatSeconds, formatWords, getClassColor, listUtcOffsets } from "./format.js";

const formatClock = createTimeFormatter({ hour: "2-digit", minute: "2-digit" });
const formatDay = createTimeFormatter({ month: "short", day: "numeric" });
const PERIODS = [
  { label: "1 hour", intervalMinutes: 1, intervalCount: 60, formatTick: formatClock },
  { label: "24 hours", intervalMinutes: 15, intervalCount: 96, formatTick: formatClock },
  { label: "7 days", intervalMinutes: 60, intervalCount: 168, formatTick: formatDay },
  { label: "30 days", intervalMinutes: 1440, intervalCount: 30, formatTick: formatDay },
];
const PLOT = { left: 46, top: 16, bottom: 156 };
const CHART_NOTE = "Grey marks time without a feed: it is missing, not zero. Paler grey is partly missing. An amber mark above a bar flags time in which the camera could not count reliably.";

const describeEvent = ({ kind, name, direction }) => ({ track: "Objects seen", movement: `From ${name} to ${direction}`, visit: `Visits to ${name}` })[kind];
const EVENT_COLUMNS = [
  { label: "In this period", getText: describeEvent },
  { label: "Class", getText: (item) => item.class_name },
  { label: "Count", className: "number", getText: (item) => formatCount(item.values[0]) },
  { label: "Mean time in the zone", className: "number", getText: (item) => formatSeconds(item.mean_dwell_s[0]) },
  { label: "Time missing", className: "number", getText: (item) => formatPercent(Math.max(0, 1 - item.observed_s[0] / item.durationS)) },
  { label: "Time flagged", className: "number", getText: (item) => formatPercent(Math.min(1, (item.flagged_s[0] ?? 0) / item.durationS)) },
];

const sumValues = (values) => values.reduce((sum, value) => sum + value, 0);

/** Return minutes since the Unix epoch, aligned in local time. The period ends now, or with `lastDay`. */
function buildBoundaries({ intervalMinutes, intervalCount }, lastDay) {
  const last = new Date(Math.min(Date.now(), lastDay ? Date.parse(`${lastDay}T23:59`) : Infinity));
  const lastStart = Math.floor(last / 60_000) - (last.getMinutes() % intervalMinutes);
  const boundaries = Array.from({ length: intervalCount + 1 }, (_, index) => {
    const offset = index + 1 - intervalCount;
    if (intervalMinutes < 1440) return lastStart + offset * intervalMinutes;
    return new Date(last.getFullYear(), last.getMonth(), last.getDate() + offset) / 60_000;
  });
  return [...new Set(boundaries)]; // a zone may skip a day
}

/** Describe one class over the intervals from `start` to `end`. */
function describeClass(series, start, end) {
  const getRange = (values) => values.slice(start, end);
  const [{ kind, class_name: className, values, observed_s: observedS, max_values: maxValues }] = series;
  if (series.every((item) => getRange(item.values).every((value) => value === null))) return `${className}: no feed`;
  if (kind === "zone") {
    const mean = sumValues(getRange(values.map((value, index) => value * observedS[index]))) / sumValues(getRange(observedS.map((seconds, index) => (values[index] === null ? 0 : seconds))));
    return `${className} ${mean.toFixed(1)} (peak ${Math.max(...getRange(maxValues))})`;
  }
  const [forward, backward] = series.map((item) => formatCount(sumValues(getRange(item.values))));
  return `${className} ↑${forward} ↓${backward}`;
}

function roundUpScale(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 5, 6, 8, 10].find((factor) => factor * magnitude >= value);
}

function drawChart(svg, caption, series, boundaries, period) {
  const isLine = series[0].kind === "line";
  const stacks = [...Map.groupBy(series, (item) => (item.direction === "backward" ? -1 : 1))];
  const starts = boundaries.slice(0, -1);
  const heights = stacks.flatMap(([, stack]) => starts.map((_, index) => sumValues(stack.map((item) => item.values[index]))));
  const maxValue = roundUpScale(Math.max(1, ...heights));
  const zeroY = isLine ? (PLOT.top + PLOT.bottom) / 2 : PLOT.bottom;
  const getY = (value) => zeroY - (value / maxValue) * (zeroY - PLOT.top);
  const step = Math.max(0, svg.clientWidth - PLOT.left) / starts.length;
  const tickInterval = Math.ceil(starts.length / (svg.clientWidth < 480 ? 3 : 6));
  const elements = [];
  for (const value of isLine ? [maxValue, 0, -maxValue] : [maxValue, 0]) {
    const y = getY(value);
    elements.push(createSvgElement("line", { x1: PLOT.left, x2: "100%", y1: y, y2: y }));
    elements.push(createSvgElement("text", { x: PLOT.left - 6, y: y + 4, "text-anchor": "end" }, formatCount(Math.abs(value))));
  }
  starts.forEach((minute, index) => {
    const x = PLOT.left + index * step;
    const column = { x, y: PLOT.top, width: step, height: PLOT.bottom - PLOT.top, "shape-rendering": "crispEdges" };
    const elapsedS = Math.max(1, Math.min(60 * boundaries[index + 1], Date.now() / 1000) - 60 * minute);
    const observedFraction = Math.min(1, Math.max(...series.map((item) => item.observed_s[index])) / elapsedS);
    if (observedFraction < 1) elements.push(createSvgElement("rect", { ...column, class: "missing", opacity: 0.2 * (1 - observedFraction) }));
    const flags = [...new Set(series.flatMap((item) => item.flags[index]?.split(" ") ?? []))].filter(Boolean).map(formatWords);
    if (flags.length) elements.push(createSvgElement("rect", { ...column, y: PLOT.top - 8, height: 5, class: "flagged" }));
    for (const [sign, stack] of stacks) {
      let total = 0;
      for (const { values, class_name: className } of stack.filter((item) => item.values[index])) {
        const [fromY, toY] = [getY(sign * total), getY(sign * (total += values[index]))];
        const bar = { x: x + 0.1 * step, y: Math.min(fromY, toY), width: 0.8 * step, height: Math.abs(toY - fromY) };
        elements.push(createSvgElement("rect", { ...bar, class: "bar", fill: getClassColor(className) }));
      }
    }
    if (index % tickInterval === 0) elements.push(createSvgElement("text", { x, y: PLOT.bottom + 17 }, period.formatTick(60 * minute)));
    const target = createSvgElement("rect", { ...column, class: "interval" });
    target.onpointerenter = () => {
      const classes = [...Map.groupBy(series, (item) => item.class_name).values()].map((group) => describeClass(group, index, index + 1));
      const time = `${formatDay(60 * minute)} ${formatClock(60 * minute)}`;
      setText(caption, `${time}, ${Math.round(100 * observedFraction)}% observed${flags.length ? ` (${flags.join(", ")})` : ""}: ${classes.join(", ")}`);
    };
    elements.push(target);
  });
  svg.replaceChildren(...elements);
}

function createFigure([, [{ kind, name }]]) {
  const unit = kind === "line" ? "crossings, ↑ forward and ↓ backward" : "mean occupancy";
  return createElement(
    "figure",
    {},
    createElement("div", { className: "heading" }, createElement("h3", {}, name), createElement("span", { className: "muted" }, unit)),
    createElement("div", { className: "legend" }),
    createSvgElement("svg", { role: "img", "aria-label": `${name}: ${unit}` }),
    createElement("figcaption"),
  );
}

/** Return a function that loads the counts again. */
export function showCharts(signal, deviceId, parts) {
  parts.period.append(...PERIODS.map((period, index) => new Option(period.label, index)));
  const getPeriod = () => PERIODS[parts.period.value];
  const getLastDay = () => (parts.lastDay.value >= "2000" ? parts.lastDay.value : "");
  const buildRequest = () => ({ device_id: deviceId, boundaries: buildBoundaries(getPeriod(), getLastDay()) });
  let shownCounts = null;

  async function loadCounts() {
    const request = buildRequest();
    const [start, end] = [request.boundaries[0], request.boundaries.at(-1)];
    const eventRequest = { ...request, boundaries: [start, end], kinds: ["track", "movement", "visit"] };
    const [{ series }, { series: events }] = await Promise.all([request, eventRequest].map((item) => callMethod("query_counts", item)));
    const durationS = Math.max(1, Math.min(60 * end, Date.now() / 1000) - 60 * start);
    return { series, events: events.map((item) => ({ ...item, durationS })), boundaries: request.boundaries };
  }

  function showCounts({ series, events, boundaries }) {
    shownCounts = { series, events, boundaries };
    const knownNames = new Set([...parts.className.options].map((option) => option.value));
    for (const name of new Set([...series, ...events].map((item) => item.class_name))) if (!knownNames.has(name)) parts.className.add(new Option(name, name));
    const isSelected = (item) => ["", item.class_name].includes(parts.className.value);
    const selected = series.filter(isSelected);
    // Many lines give hundreds of possible movements, so only those that have occurred are listed.
    const shownEvents = events.filter((item) => isSelected(item) && (item.kind !== "movement" || item.values[0]));
    updateTable(parts.events, EVENT_COLUMNS, shownEvents, (item) => JSON.stringify([item.kind, item.name, item.direction, item.class_name]), "");
    const shapes = [...Map.groupBy(selected, (item) => `${item.kind} ${item.name}`)];
    updateChildren(parts.charts, shapes, ([key]) => key, createFigure, () => {});
    shapes.forEach(([, shapeSeries], index) => {
      const [, legend, svg, caption] = parts.charts.children[index].children;
      const classes = [...Map.groupBy(shapeSeries, (item) => item.class_name)];
      updateChildren(legend, classes, ([name]) => name, () => createElement("span"), (entry, [name, group]) => {
        entry.style.setProperty("--color", getClassColor(name));
        setText(entry, describeClass(group, 0, boundaries.length));
      });
      drawChart(svg, caption, shapeSeries, boundaries, getPeriod());
    });
    setText(parts.chartNote, series.length ? CHART_NOTE : "Nothing is charted until the camera has a line or a zone, and a feed.");
  }

  async function exportCounts() {
    const request = buildRequest();
    const path = `api/export_counts?${new URLSearchParams({ class_name: parts.className.value, utc_offsets_minutes: listUtcOffsets(request.boundaries) })}`;
    showError(parts.exportError, await downloadFile(path, request, `${deviceId}-counts.csv`));
  }

  const refresh = startPolling(signal, 5000, loadCounts, showCounts);

  /** The previous period's counts must not stay under the new selection while its query runs or fails. */
  function changePeriod() {
    parts.charts.replaceChildren();
    parts.events.replaceChildren();
    setText(parts.chartNote, "The counts of this period have not been loaded.");
    shownCounts = null;
    refresh();
  }

  parts.period.onchange = changePeriod;
  parts.className.onchange = () => shownCounts && showCounts(shownCounts);
  parts.lastDay.onchange = () => {
    if (getLastDay() && parts.period.selectedIndex === 0) parts.period.selectedIndex = 1;
    changePeriod();
  };
  parts.export.onclick = exportCounts;
  let resizeTimer;
  addEventListener("resize", () => {
    clearTimeout(resizeTimer);
    resizeTimer = setTimeout(refresh, 200);
  }, { signal });
  return refresh;
}
