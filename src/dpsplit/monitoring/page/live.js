// Plays one camera's tracks over the releases that the servers receive.

import { callMethod, getSession, startPolling } from "./api.js";
import { FRAME_HEIGHT, FRAME_WIDTH } from "./constants.js";
import { createElement, setText, updateChildren } from "./dom.js";
import { getClassColor } from "./format.js";

const POLL_INTERVAL_MS = 250;
const STALE_TIMEOUT_MS = 4000;
const MAX_QUEUED_FRAME_COUNT = 15;
const MAX_POSITION_COUNT = 4000;
const AVERAGING_WEIGHT = 0.4;

/** Holds the newest release, and a moving average of the recent ones. */
class ReleaseImage {
  canvas = createElement("canvas");
  levels = [];
  means = [];

  addPicture({ column_count: columnCount, levels }) {
    this.levels = Array.from(atob(levels), (character) => character.charCodeAt(0));
    if (this.means.length !== this.levels.length) this.means = this.levels;
    this.means = this.means.map((mean, index) => mean + AVERAGING_WEIGHT * (this.levels[index] - mean));
    Object.assign(this.canvas, { width: columnCount, height: this.levels.length / columnCount });
  }

  renderImage(isAveraged) {
    const context = this.canvas.getContext("2d");
    const image = context.createImageData(this.canvas.width, this.canvas.height);
    const background = this.means.reduce((sum, mean) => sum + mean, 0) / this.means.length;
    const levels = isAveraged ? this.means.map((mean) => 24 + Math.max(0, mean - background + 25) ** 2 / 55) : this.levels;
    levels.forEach((level, index) => image.data.set([level, level, level, 255], 4 * index));
    context.putImageData(image, 0, 0);
    return this.canvas;
  }
}

function drawFrame(canvas, image, isAveraged, backdrop, positions, tracks) {
  const { clientWidth: width, clientHeight: height } = canvas;
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = canvas.getContext("2d");
  // The camera's picture is centred in the detector's frame, and the canvas shows it without the padding.
  const scale = Math.max(width / FRAME_WIDTH, height / FRAME_HEIGHT);
  context.scale(devicePixelRatio, devicePixelRatio);
  context.translate((width - scale * FRAME_WIDTH) / 2, (height - scale * FRAME_HEIGHT) / 2);
  Object.assign(context, { imageSmoothingEnabled: isAveraged, imageSmoothingQuality: "high" });
  context.drawImage(image.renderImage(isAveraged), 0, 0, scale * FRAME_WIDTH, scale * FRAME_HEIGHT);
  context.globalAlpha = 0.55;
  if (backdrop) context.drawImage(backdrop, (scale * FRAME_WIDTH - width) / 2, (scale * FRAME_HEIGHT - height) / 2, width, height);
  for (const { x, y, color } of positions) {
    context.fillStyle = color;
    context.fillRect(scale * x - 1, scale * y - 1, 2, 2);
  }
  Object.assign(context, { globalAlpha: 1, lineWidth: 2, font: "600 11px system-ui, sans-serif" });
  for (const track of tracks) {
    const [x0, y0, x1, y1] = track.box.map((value) => scale * value);
    const label = String(track.track_id % 1000);
    context.strokeStyle = context.fillStyle = getClassColor(track.class_name);
    context.strokeRect(x0, y0, x1 - x0, y1 - y0);
    context.fillRect(x0 - 1, y0 - 14, context.measureText(label).width + 6, 14);
    context.fillStyle = "#000";
    context.fillText(label, x0 + 2, y0 - 3);
  }
}

export function showLiveView(signal, deviceId, parts) {
  if (!getSession()) return setText(parts.liveState, "Live tracks need an operator's sign-in");
  const image = new ReleaseImage();
  const classNames = new Set();
  let [queue, tracks, positions] = [[], [], []];
  let backdrop = null;
  let cursor = 0;
  let shownAtMs = performance.now();

  function showLegend() {
    const createEntry = () => createElement("span");
    updateChildren(parts.legend, [...classNames], (name) => name, createEntry, (entry, name) => {
      entry.style.setProperty("--color", getClassColor(name));
      setText(entry, `${name} ${tracks.filter((track) => track.class_name === name).length}`);
    });
  }

  function playFrame() {
    if (signal.aborted) return;
    setTimeout(playFrame, Math.min(100, (1.5 * POLL_INTERVAL_MS) / queue.length));
    if (queue.length) {
      [tracks, shownAtMs] = [queue.shift().tracks, performance.now()];
      for (const { class_name: name, box } of tracks) {
        classNames.add(name);
        positions.push({ x: (box[0] + box[2]) / 2, y: box[3], color: getClassColor(name) });
      }
      positions = positions.slice(-MAX_POSITION_COUNT);
      setText(parts.liveState, "");
    } else if (performance.now() > shownAtMs + STALE_TIMEOUT_MS) {
      [tracks, image.levels, image.means] = [[], [], []];
      classNames.clear();
      setText(parts.liveState, "No release arrives");
    }
    drawFrame(parts.canvas, image, parts.averaging.checked, backdrop, positions, tracks);
    showLegend();
  }

  const loadFrames = () => callMethod("read_frames", { device_id: deviceId, cursor, needs_picture: true });
  startPolling(signal, POLL_INTERVAL_MS, loadFrames, (response) => {
    cursor = response.cursor;
    queue = [...queue, ...response.frames].slice(-MAX_QUEUED_FRAME_COUNT);
    if (response.picture) image.addPicture(response.picture);
  });
  parts.backdrop.onchange = async () => {
    const [file] = parts.backdrop.files;
    backdrop = file && (await createImageBitmap(file).catch(() => null));
    parts.backdrop.setCustomValidity(file && !backdrop ? "The browser cannot read this file as a picture." : "");
    parts.backdrop.reportValidity();
  };
  setText(parts.liveState, "Connecting");
  playFrame();
}
