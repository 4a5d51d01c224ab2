// A map of the cameras' positions and the vehicles' cells, in the Mercator projection. It loads no tiles: a graticule and a scale orient it.

import { callMethod, startPolling } from "./api.js";
import { describeCell, setUpCells } from "./cells.js";
import { createElement, setText, showTemplate } from "./dom.js";
import { formatCount, getCameraLink } from "./format.js";

const POLL_INTERVAL_MS = 10_000;
const TIMEOUT_MS = 60_000;
const EQUATOR_M = 40_075_017;
const MAX_LATITUDE = 85;
// Pixels per width of the world.
const MIN_SCALE = 256;
const MAX_SCALE = 2 ** 29;
const MAX_FITTED_SCALE = 2 ** 25;
const MAX_NAMED_COUNT = 60;
const PICK_DISTANCE_PX = 12;
const PAN_STEPS = { ArrowLeft: [60, 0], ArrowRight: [-60, 0], ArrowUp: [0, 60], ArrowDown: [0, -60] };
// In the order of drawing, so that an alert is never hidden. Alerts are also larger, for those who cannot tell the colours.
const STATES = new Map([
  ["revoked", { label: "Revoked", color: "--border", size: 1 }],
  ["never_seen", { label: "Never seen", color: "--muted", size: 0.7 }],
  ["normal", { label: "No alert", color: "--good", size: 1 }],
  ["alert", { label: "With an alert", color: "--bad", size: 1.5 }],
]);

const clampValue = (value, min, max) => Math.min(max, Math.max(min, value));
const projectLatitude = (degrees) => -Math.asinh(Math.tan((clampValue(degrees, -MAX_LATITUDE, MAX_LATITUDE) * Math.PI) / 180)) / (2 * Math.PI);
const unprojectLatitude = (y) => (Math.atan(Math.sinh(-2 * Math.PI * y)) * 180) / Math.PI;

function roundDownStep(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * ([5, 2].find((factor) => factor * magnitude <= value) ?? 1);
}

function getExtent(values) {
  return values.reduce(([min, max], value) => [Math.min(min, value), Math.max(max, value)], [Infinity, -Infinity]);
}

/** A fleet on both sides of the date line is kept together. */
function buildCameras({ device_ids: deviceIds, latitudes, longitudes, states }) {
  const [plain, shifted] = [longitudes, longitudes.map((degrees) => (degrees < 0 ? degrees + 360 : degrees))];
  const [plainWidth, shiftedWidth] = [plain, shifted].map(getExtent).map(([min, max]) => max - min);
  const xs = shiftedWidth < plainWidth - 1 ? shifted : plain;
  return deviceIds.map((deviceId, index) => ({ device_id: deviceId, x: xs[index] / 360, y: projectLatitude(latitudes[index]), state: states[index] }));
}

/** A cell takes the copy of the world that is nearest to `nearX`. */
function projectCell(cell, nearX) {
  const [[west, south], , [east, north]] = cell.ring;
  const shift = Math.round(nearX - west / 360);
  return { ...cell, x: west / 360 + shift, y: projectLatitude(north), width: (east - west) / 360, height: projectLatitude(south) - projectLatitude(north) };
}

function drawCells(context, cells, view, width, height, getColor) {
  context.strokeStyle = getColor("--muted");
  for (const cell of cells) {
    cell.box = [width / 2 + (cell.x - view.x) * view.scale, height / 2 + (cell.y - view.y) * view.scale, cell.width * view.scale, cell.height * view.scale];
    context.fillStyle = cell.color ?? "transparent";
    if (cell.color) context.fillRect(...cell.box);
    else context.strokeRect(...cell.box);
  }
}

function drawGraticule(context, view, width, height, getColor) {
  const step = roundDownStep((360 * 220) / view.scale);
  const digitCount = Math.max(0, -Math.floor(Math.log10(step)));
  const formatDegrees = (degrees, [positive, negative]) => `${Math.abs(degrees).toFixed(digitCount)}° ${degrees < 0 ? negative : positive}`;
  const drawLine = (x, y, lineWidth, lineHeight, text) => {
    context.fillStyle = getColor("--border");
    context.fillRect(Math.round(x), Math.round(y), lineWidth, lineHeight);
    context.fillStyle = getColor("--muted");
    if (lineWidth === 1 || (y > 20 && y < height - 50)) context.fillText(text, x + 4, y + 13);
  };
  const [west, east] = [-1, 1].map((sign) => 360 * (view.x + (sign * width) / 2 / view.scale));
  for (let index = Math.ceil(west / step); index * step < east; index++) {
    const longitude = ((((index * step + 180) % 360) + 360) % 360) - 180;
    drawLine(width / 2 + ((index * step) / 360 - view.x) * view.scale, 0, 1, height, formatDegrees(longitude, "EW"));
  }
  const [south, north] = [1, -1].map((sign) => clampValue(unprojectLatitude(view.y + (sign * height) / 2 / view.scale), -MAX_LATITUDE, MAX_LATITUDE));
  for (let index = Math.ceil(south / step); index * step < north; index++) {
    drawLine(0, height / 2 + (projectLatitude(index * step) - view.y) * view.scale, width, 1, formatDegrees(index * step, "NS"));
  }
}

function drawScale(context, view, height, getColor) {
  const pixelM = (EQUATOR_M * Math.cos((unprojectLatitude(view.y) * Math.PI) / 180)) / view.scale;
  const lengthM = roundDownStep(150 * pixelM);
  context.fillStyle = getColor("--text");
  context.fillRect(12, height - 14, lengthM / pixelM, 3);
  context.fillText(lengthM >= 1000 ? `${formatCount(lengthM / 1000)} km` : `${lengthM} m`, 12, height - 20);
}

export function showMap(signal) {
  const parts = showTemplate("map-view");
  const { canvas } = parts;
  let cameras = [];
  let cells = [];
  let visibleCameras = [];
  let view = null;
  let frameRequest = 0;
  let drag = null;

  function drawMap() {
    frameRequest = 0;
    const { clientWidth: width, clientHeight: height } = canvas;
    if (!view || !width) return;
    Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    const context = canvas.getContext("2d");
    const style = getComputedStyle(canvas);
    const getColor = (name) => style.getPropertyValue(name);
    context.scale(devicePixelRatio, devicePixelRatio);
    context.font = "11px system-ui, sans-serif";
    drawCells(context, cells, view, width, height, getColor);
    drawGraticule(context, view, width, height, getColor);
    for (const camera of cameras) {
      camera.left = width / 2 + (camera.x - view.x) * view.scale;
      camera.top = height / 2 + (camera.y - view.y) * view.scale;
    }
    visibleCameras = cameras.filter(({ left, top }) => left >= 0 && left <= width && top >= 0 && top <= height);
    const radius = clampValue(120 / Math.sqrt(visibleCameras.length), 1, 5);
    const camerasByState = Map.groupBy(visibleCameras, (camera) => camera.state);
    for (const [state, { color, size }] of STATES) {
      context.fillStyle = getColor(color);
      for (const { left, top } of camerasByState.get(state) ?? []) {
        // A rectangle is several times faster to draw, and looks the same at this size.
        if (radius < 2) context.fillRect(left - size * radius, top - size * radius, 2 * size * radius, 2 * size * radius);
        else {
          context.beginPath();
          context.arc(left, top, size * radius, 0, 2 * Math.PI);
          context.fill();
        }
      }
    }
    if (visibleCameras.length <= MAX_NAMED_COUNT) drawNames(context, getColor);
    drawScale(context, view, height, getColor);
  }

  /** A name that would cover an earlier one is left out. */
  function drawNames(context, getColor) {
    const boxes = [];
    context.fillStyle = getColor("--text");
    for (const { device_id: name, left, top } of visibleCameras) {
      const right = left + 10 + context.measureText(name).width;
      if (boxes.some((box) => Math.abs(box.top - top) < 12 && left < box.right && box.left < right)) continue;
      boxes.push({ left, right, top });
      context.fillText(name, left + 10, top + 4);
    }
  }

  const requestDrawing = () => (frameRequest ||= requestAnimationFrame(drawMap));

  function fitView() {
    const points = [...cameras, ...cells.flatMap((cell) => [cell, { x: cell.x + cell.width, y: cell.y + cell.height }])];
    const [[west, east], [north, south]] = ["x", "y"].map((axis) => getExtent(points.map((point) => point[axis])));
    const scale = 0.8 * Math.min(canvas.clientWidth / (east - west), canvas.clientHeight / (south - north));
    view = { x: (west + east) / 2, y: (north + south) / 2, scale: clampValue(scale, MIN_SCALE, MAX_FITTED_SCALE) };
    requestDrawing();
  }

  function panView(rightPx, downPx) {
    view.x -= rightPx / view.scale;
    view.y = clampValue(view.y - downPx / view.scale, -0.5, 0.5);
    requestDrawing();
  }

  /** The point at `left` and `top` stays where it is. */
  function zoomView(factor, left = canvas.clientWidth / 2, top = canvas.clientHeight / 2) {
    const [rightPx, downPx] = [left - canvas.clientWidth / 2, top - canvas.clientHeight / 2];
    panView(-rightPx, -downPx);
    view.scale = clampValue(view.scale * factor, MIN_SCALE, MAX_SCALE);
    panView(rightPx, downPx);
  }

  /** Return the cameras under the pointer, the nearest first. */
  function pickCameras({ offsetX, offsetY }) {
    const getDistance = (camera) => Math.hypot(camera.left - offsetX, camera.top - offsetY);
    return visibleCameras.filter((camera) => getDistance(camera) < PICK_DISTANCE_PX).sort((first, second) => getDistance(first) - getDistance(second));
  }

  function pickCell({ offsetX, offsetY }) {
    return cells.find(({ box }) => box && offsetX >= box[0] && offsetX < box[0] + box[2] && offsetY >= box[1] && offsetY < box[1] + box[3]);
  }

  /** Cameras of one site can share a position, so a click lists them. */
  function showSelection(picked, cell) {
    const links = picked.slice(0, 12).map((camera) => createElement("a", { href: getCameraLink(camera) }, `${camera.device_id} (${STATES.get(camera.state).label.toLowerCase()})`));
    parts.selection.replaceChildren(...links, picked.length > links.length ? `and ${formatCount(picked.length - links.length)} more; zoom in` : "", cell ? describeCell(cell) : "");
  }

  function showPositions(positions) {
    cameras = buildCameras(positions);
    parts.map.hidden = !cameras.length && !cells.length;
    const counts = Map.groupBy(cameras, (camera) => camera.state);
    const entries = [...STATES].reverse().filter(([state]) => counts.has(state)).map(([state, { label, color }]) => {
      const entry = createElement("span", {}, `${label} ${formatCount(counts.get(state).length)}`);
      entry.style.setProperty("--color", `var(${color})`);
      return entry;
    });
    parts.legend.replaceChildren(...entries);
    const absentCount = positions.fleet_count - cameras.length;
    const absentText = `Cameras without a position: ${formatCount(absentCount)}. “dpsplit labels import” sets a latitude and a longitude.`;
    setText(parts.note, absentCount > 0 || !cameras.length ? absentText : "");
    if (cameras.length && !view) fitView();
    requestDrawing();
  }

  function clearPositions() {
    cameras = [];
    parts.map.hidden = !cells.length;
    parts.legend.replaceChildren();
    setText(parts.note, "The cameras' states are unknown.");
    requestDrawing();
  }

  function showCells(newCells) {
    const isNew = !cells.length;
    cells = newCells.map((cell) => projectCell(cell, cameras[0]?.x ?? newCells[0].ring[0][0] / 360));
    parts.map.hidden = !cameras.length && !cells.length;
    parts.selection.replaceChildren();
    if (cells.length && isNew) fitView();
    requestDrawing();
  }

  canvas.onpointerdown = (event) => {
    canvas.setPointerCapture(event.pointerId);
    drag = { x: event.clientX, y: event.clientY, distance: 0 };
  };
  canvas.onpointermove = (event) => {
    if (!drag) {
      canvas.title = pickCameras(event)[0]?.device_id ?? "";
      canvas.style.cursor = canvas.title ? "pointer" : "grab";
      return;
    }
    const [rightPx, downPx] = [event.clientX - drag.x, event.clientY - drag.y];
    drag = { x: event.clientX, y: event.clientY, distance: drag.distance + Math.hypot(rightPx, downPx) };
    panView(rightPx, downPx);
  };
  canvas.onpointerup = (event) => {
    if (drag?.distance < 5) showSelection(pickCameras(event), pickCell(event));
    drag = null;
  };
  canvas.onpointercancel = () => (drag = null);
  canvas.onwheel = (event) => {
    event.preventDefault();
    zoomView(2 ** clampValue(-event.deltaY / (event.deltaMode ? 6 : 200), -1, 1), event.offsetX, event.offsetY);
  };
  canvas.onkeydown = (event) => {
    if (!Object.hasOwn(PAN_STEPS, event.key)) return;
    event.preventDefault();
    panView(...PAN_STEPS[event.key]);
  };
  parts.zoomIn.onclick = () => zoomView(2);
  parts.zoomOut.onclick = () => zoomView(0.5);
  parts.fit.onclick = fitView;
  setUpCells(parts, signal, showCells);
  addEventListener("resize", requestDrawing, { signal });
  startPolling(signal, POLL_INTERVAL_MS, () => callMethod("list_positions", {}, TIMEOUT_MS), showPositions, clearPositions);
}
