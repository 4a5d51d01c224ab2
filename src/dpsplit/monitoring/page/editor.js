// Shows a camera's lines and zones over its live view, and lets an operator change them.

import { getSession, startPolling } from "./api.js";
import { MAX_SHAPE_COUNTS, MAX_ZONE_POINT_COUNT } from "./constants.js";
import { createElement, createSvgElement, setText, showError, updateChildren } from "./dom.js";
import { Draft, fetchLayout, openDraft } from "./drafts.js";

const KINDS = {
  lines: { label: "Line", points: [[0.5, 0.8], [0.5, 0.2]] },
  zones: { label: "Zone", points: [[0.35, 0.4], [0.65, 0.4], [0.65, 0.7], [0.35, 0.7]] },
};
const ARROW_STEPS = { ArrowLeft: [-0.01, 0], ArrowRight: [0.01, 0], ArrowUp: [0, -0.01], ArrowDown: [0, 0.01] };
const EDITING_HINT = "Drag the points in the picture. Objects are counted where they touch the ground. A line's arrow points forward.";
const READ_ONLY_HINT = "To change them, run “dpsplit sign-in” as an operator, and open the link that it prints.";
const KEPT_DRAFT_HINT = "This tab keeps your unsaved changes. Run “dpsplit sign-in”, and paste its link into this tab's address bar.";

const clampFraction = (value) => Math.round(1000 * Math.min(1, Math.max(0, value))) / 1000;
const listShapes = (layout) => Object.keys(KINDS).flatMap((kind) => layout[kind].map((shape, index) => ({ kind, shape, index })));

/** The name runs along the first side. */
function createOutline(kind, name, points) {
  const [[x0, y0], [x1, y1]] = points;
  const angle = (Math.atan2(y1 - y0, x1 - x0) * 180) / Math.PI;
  const isReversed = Math.abs(angle) > 90;
  const label = {
    transform: `translate(${x0} ${y0}) rotate(${angle + 180 * isReversed}) translate(${isReversed ? -16 : 16} -6)`,
    "text-anchor": isReversed ? "end" : "start",
  };
  const elements = [createSvgElement("polygon", { class: kind, points: points.join(" ") }), createSvgElement("text", label, name)];
  const arrow = { d: "M0 0V20M-6 13L0 20L6 13", transform: `translate(${(x0 + x1) / 2} ${(y0 + y1) / 2}) rotate(${angle})` };
  return kind === "lines" ? [...elements, createSvgElement("path", arrow)] : elements;
}

export function showEditor(signal, deviceId, parts, onSaveEnd) {
  const canEdit = Boolean(getSession());
  const operatorDraft = openDraft(deviceId);
  const draft = canEdit ? operatorDraft : new Draft();
  let draggedPoint = null;

  function movePoint(point, x, y) {
    point.splice(0, 2, clampFraction(x), clampFraction(y));
    showDraft(point);
  }

  function createHandle(point, { width, height }, insertPoint) {
    const attributes = insertPoint ? { r: 4, class: "middle" } : { r: 6, tabindex: 0 };
    const handle = createSvgElement("circle", { cx: point[0] * width, cy: point[1] * height, ...attributes });
    handle.point = point;
    handle.onpointerdown = (event) => {
      event.preventDefault();
      insertPoint?.();
      draggedPoint = point;
      parts.overlay.setPointerCapture(event.pointerId);
    };
    handle.onkeydown = (event) => {
      if (!(event.key in ARROW_STEPS)) return;
      event.preventDefault();
      movePoint(point, ...point.map((value, axis) => value + ARROW_STEPS[event.key][axis]));
    };
    return handle;
  }

  /** Dragging the middle of a zone's side adds a point. */
  function createHandles(kind, points, size) {
    return points.flatMap((point, index) => {
      if (kind === "lines" || points.length === MAX_ZONE_POINT_COUNT) return [createHandle(point, size)];
      const middle = point.map((value, axis) => clampFraction((value + points[(index + 1) % points.length][axis]) / 2));
      return [createHandle(middle, size, () => points.splice(index + 1, 0, middle)), createHandle(point, size)];
    });
  }

  function showOverlay(focusedPoint) {
    const size = parts.overlay.getBoundingClientRect();
    const shapes = listShapes(draft.layout);
    const outlines = shapes.flatMap(({ kind, shape }) =>
      createOutline(kind, shape.name, shape.points.map(([x, y]) => [x * size.width, y * size.height])),
    );
    const handles = canEdit ? shapes.flatMap(({ kind, shape }) => createHandles(kind, shape.points, size)) : [];
    parts.overlay.replaceChildren(...outlines, ...handles);
    handles.find((handle) => handle.point === focusedPoint)?.focus({ preventScroll: true });
  }

  function createRow({ kind }) {
    const input = createElement("input", { maxLength: 64, readOnly: !canEdit, ariaLabel: `${KINDS[kind].label} name` });
    const badge = createElement("span", { className: "badge" }, KINDS[kind].label);
    return createElement("div", { className: "shape" }, badge, input, createElement("button", { hidden: !canEdit }, "Remove"));
  }

  function updateRow(row, { kind, shape, index }) {
    const [, input, button] = row.children;
    if (input.value.trim() !== shape.name) input.value = shape.name;
    input.oninput = () => {
      shape.name = input.value.trim();
      showDraft();
    };
    button.onclick = () => {
      draft.layout[kind].splice(index, 1);
      showDraft();
    };
  }

  function showDraft(focusedPoint) {
    updateChildren(parts.shapes, listShapes(draft.layout), ({ kind, index }) => `${kind} ${index}`, createRow, updateRow);
    showOverlay(focusedPoint);
    parts.save.disabled = parts.discard.disabled = draft.isSaving || !draft.hasChanges();
    setText(parts.saveState, draft.isSaving ? "Saving…" : draft.hasChanges() ? "Not saved" : "");
    setText(parts.discard, draft.hasConflict ? "Reload" : "Discard");
    parts.merge.hidden = !draft.hasConflict || draft.isSaving;
    parts.addLine.disabled = !draft.storedLayout || draft.layout.lines.length >= MAX_SHAPE_COUNTS.lines;
    parts.addZone.disabled = !draft.storedLayout || draft.layout.zones.length >= MAX_SHAPE_COUNTS.zones;
  }

  function showDraftAndError() {
    showError(parts.error, draft.errorText);
    showDraft();
  }

  function addShape(kind) {
    const names = listShapes(draft.layout).map(({ shape }) => shape.name);
    let number = 1;
    while (names.includes(`${KINDS[kind].label} ${number}`)) number += 1;
    const points = KINDS[kind].points.map(([x, y]) => [clampFraction(x + 0.03 * draft.layout[kind].length), y]);
    draft.layout[kind].push({ name: `${KINDS[kind].label} ${number}`, points });
    showDraft();
  }

  const refresh = startPolling(signal, 3000, () => fetchLayout(deviceId), (layout) => draft.observeLayout(layout) && showDraftAndError());
  parts.overlay.onpointermove = (event) => {
    const { left, top, width, height } = parts.overlay.getBoundingClientRect();
    if (draggedPoint) movePoint(draggedPoint, (event.clientX - left) / width, (event.clientY - top) / height);
  };
  parts.overlay.onpointerup = parts.overlay.onpointercancel = () => (draggedPoint = null);
  parts.addLine.onclick = () => addShape("lines");
  parts.addZone.onclick = () => addShape("zones");
  parts.discard.onclick = () => {
    draft.discardChanges();
    showDraftAndError();
    refresh();
  };
  parts.merge.onclick = async () => {
    const [{ value, reason }] = await Promise.allSettled([fetchLayout(deviceId)]);
    if (reason) draft.errorText = `The merge failed: ${reason.message}`;
    else draft.mergeChanges(value);
    showDraftAndError();
  };
  parts.save.onclick = () => {
    draft.saveChanges(deviceId);
    showDraftAndError();
  };
  draft.addEventListener("saveend", () => {
    showDraftAndError();
    refresh(); // This also discards a response that was read before the save.
    onSaveEnd();
  }, { signal });
  new ResizeObserver(() => showOverlay()).observe(parts.canvas);
  parts.editing.hidden = !canEdit;
  parts.overlay.classList.toggle("editing", canEdit);
  setText(parts.hint, canEdit ? EDITING_HINT : operatorDraft.hasChanges() ? KEPT_DRAFT_HINT : READ_ONLY_HINT);
  showDraftAndError();
}
