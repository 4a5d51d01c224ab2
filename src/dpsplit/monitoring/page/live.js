// Plays one camera's tracks over the releases that the servers receive.

import { callMethod, getSession, startPolling } from "./api.js";
import { FRAME_HEIGHT, FRAME_WIDTH } from "./constants.js";
import { createElement, setText, updateChildren } from "./dom.js";
import { getClassColor } from "./format.js";

const POLL_INTERVAL_MS = 250;
const STALE_TIMEOUT_MS = 4000;
const MAX_QUEUED_FRAME_COUNT = 15;
const MAX_POSITION_COUNT = 4000;
const RELEASE_HISTORY_COUNT = 2;

function drawFrame(canvas, releases, backdrop, positions, tracks) {
  const { clientWidth: width, clientHeight: height } = canvas;
  Object.assign(canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
  const context = canvas.getContext("2d");
  // The camera's picture is centred in the detector's frame, and the canvas shows it without the padding.
  const scale = Math.max(width / FRAME_WIDTH, height / FRAME_HEIGHT);
  context.scale(devicePixelRatio, devicePixelRatio);
  context.translate((width - scale * FRAME_WIDTH) / 2, (height - scale * FRAME_HEIGHT) / 2);
  context.globalAlpha = 0.55;
  if (backdrop) context.drawImage(backdrop, (scale * FRAME_WIDTH - width) / 2, (scale * FRAME_HEIGHT - height) / 2, width, height);
  context.strokeStyle = "#fff";
  releases.forEach((cells, index) => {
    context.globalAlpha = index === releases.length - 1 ? 0.25 : 0.1;
    for (const { box: [x0, y0, x1, y1] } of cells) context.strokeRect(scale * x0, scale * y0, scale * (x1 - x0), scale * (y1 - y0));
  });
  context.globalAlpha = 0.55;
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
  const classNames = new Set();
  let [queue, tracks, positions, releases] = [[], [], [], []];
  let backdrop = null;
  let cursor = 0;
  let shownAtMs = performance.now();
  let respondedAtMs = -Infinity;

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
      [tracks, releases] = [[], []];
      classNames.clear();
      const isConnected = performance.now() < respondedAtMs + STALE_TIMEOUT_MS;
      setText(parts.liveState, isConnected ? "No release arrives" : "The servers do not answer");
    }
    drawFrame(parts.canvas, parts.showReleases.checked ? releases : [], backdrop, positions, tracks);
    showLegend();
  }

  const loadFrames = () => callMethod("read_frames", { device_id: deviceId, cursor, needs_picture: true });
  startPolling(signal, POLL_INTERVAL_MS, loadFrames, (response) => {
    [cursor, respondedAtMs] = [response.cursor, performance.now()];
    queue = [...queue, ...response.frames].slice(-MAX_QUEUED_FRAME_COUNT);
    if (response.picture) releases = [...releases, response.picture.cells].slice(-RELEASE_HISTORY_COUNT);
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
