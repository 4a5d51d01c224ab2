// The map's layer of the vehicles' counts by cell.

import { callMethod, downloadFile } from "./api.js";
import { createElement, setText, showError } from "./dom.js";
import { capitalizeText, formatCount, formatPercent, listUtcOffsets } from "./format.js";
import { PERIODS, QUERY_TIMEOUT_MS, listMidnights } from "./totals.js";

const SIZES_M = [250, 500, 1000, 2000];
const DEFAULT_SIZE_M = 500;
const MAX_DAY_COUNT = 30;
// A rate from less time is mostly chance, so such a cell has only an outline.
const MIN_OBSERVED_S = 300;
const COLORS = ["#fde9b8", "#fbbf6b", "#f08a3c", "#d24a28", "#8c1a1a"];
const formatRate = (rate) => rate.toLocaleString(undefined, { maximumSignificantDigits: 2 });

export function describeCell({ row }) {
  const values = row.count_per_hour == null ? "nothing observed" : `${formatCount(row.count)} seen, ${formatRate(row.count_per_hour)} per hour`;
  const [observed, missing, flagged] = [row.observed_s, row.missing_s, row.flagged_s].map((seconds) => formatCount(seconds / 60));
  return `${capitalizeText(row.class_name)}: ${values}. Minutes: ${observed} observed, ${missing} missing, ${flagged} flagged.`;
}

/** `onChange` gets the cells of the selected class, each with its `ring`, `row` and `color`. */
export function setUpCells(parts, signal, onChange) {
  let features = [];
  let latestRequest = null;

  function buildRequest() {
    const midnights = listMidnights(PERIODS[parts.cellPeriod.value]);
    const boundaries = [midnights[0], midnights.at(-1)];
    return { query: { boundaries, cell_size_m: Number(parts.cellSize.value) }, utc_offsets_minutes: listUtcOffsets(boundaries) };
  }

  function showCells(note) {
    const selected = features.filter(({ properties }) => properties.class_name === parts.cellClass.value);
    const cells = selected.filter(({ geometry }) => geometry).map(({ geometry, properties }) => ({ ring: geometry.coordinates[0], row: properties }));
    const ratedCells = cells.filter(({ row }) => row.observed_s >= MIN_OBSERVED_S);
    const rates = ratedCells.map(({ row }) => row.count_per_hour).sort((first, second) => first - second);
    const limits = [...new Set(rates.length ? COLORS.map((_, index) => rates[Math.ceil((rates.length * (index + 1)) / COLORS.length) - 1]) : [])];
    for (const cell of ratedCells) cell.color = COLORS[limits.findIndex((limit) => cell.row.count_per_hour <= limit)];
    parts.cellLegend.replaceChildren(...limits.map((limit, index) => {
      const entry = createElement("span", {}, `up to ${formatRate(limit)} per hour`);
      entry.style.setProperty("--color", COLORS[index]);
      return entry;
    }));
    const unplaced = selected.find(({ geometry }) => !geometry)?.properties;
    const observedS = selected.reduce((sum, { properties }) => sum + properties.observed_s, 0);
    const sentences = [observedS ? "" : "Nothing was observed in this period."];
    if (unplaced?.observed_s) sentences.push(`Without a position, and in no cell: ${formatPercent(unplaced.observed_s / observedS)} of the observed time, with ${formatCount(unplaced.count)} seen.`);
    if (observedS && !cells.length) sentences.push("“dpsplit positions import” on this page's machine adds positions.");
    if (ratedCells.length < cells.length) sentences.push(`A cell without a colour was observed for less than ${MIN_OBSERVED_S / 60} minutes.`);
    setText(parts.cellNote, note ?? sentences.join(" ").trim());
    onChange(cells);
  }

  async function loadCells() {
    const isShown = parts.cellPeriod.value !== "";
    const request = (latestRequest = isShown ? callMethod("query_cells", buildRequest(), QUERY_TIMEOUT_MS) : null);
    features = [];
    parts.cellSize.hidden = parts.cellExport.hidden = !isShown;
    parts.cellClass.hidden = true;
    showError(parts.cellError, null);
    showCells(isShown ? "The counts are being joined with the positions." : "");
    if (!isShown) return;
    const [{ value, reason }] = await Promise.allSettled([request]);
    if (signal.aborted || request !== latestRequest) return;
    showError(parts.cellError, reason && `The cells cannot be shown: ${reason.message}`);
    features = value?.features ?? [];
    const names = [...new Set(features.map(({ properties }) => properties.class_name))];
    const previousName = parts.cellClass.value;
    parts.cellClass.replaceChildren(...names.map((name) => new Option(capitalizeText(name), name, false, name === previousName)));
    parts.cellClass.hidden = !names.length;
    showCells(reason ? "" : undefined);
  }

  PERIODS.forEach(({ label, firstDay }, index) => -firstDay <= MAX_DAY_COUNT && parts.cellPeriod.add(new Option(`Seen by vehicles: ${label.toLowerCase()}`, index)));
  parts.cellSize.append(...SIZES_M.map((sizeM) => new Option(`Cells of ${formatCount(sizeM)} m`, sizeM, false, sizeM === DEFAULT_SIZE_M)));
  parts.cellPeriod.onchange = parts.cellSize.onchange = loadCells;
  parts.cellClass.onchange = () => showCells();
  parts.cellExport.onclick = async () => showError(parts.cellError, await downloadFile("api/query_cells", buildRequest(), "cells.geojson", QUERY_TIMEOUT_MS));
}
