// The edited lines and zones of each camera. A draft and its running save outlast the view and the sign-in.

import { callMethod, changeCameras } from "./api.js";

const drafts = new Map(); // by device
const areEqual = (first, second) => JSON.stringify(first) === JSON.stringify(second);

export const fetchLayout = async (deviceId) => (await callMethod("get_layouts", { device_ids: [deviceId] }))[deviceId];

/** It dispatches the event "saveend" when a save has succeeded or failed. */
export class Draft extends EventTarget {
  layout = { lines: [], zones: [] };
  storedLayout = null; // the base of `layout`, and the precondition of its save
  unconfirmedLayouts = []; // of the saves whose outcome is unknown
  isSaving = false;
  errorText = null;
  hasConflict = false; // another operator has replaced `storedLayout`

  hasChanges() {
    return this.storedLayout !== null && !areEqual(this.layout, this.storedLayout);
  }

  isPending() {
    return this.isSaving || this.hasChanges();
  }

  discardChanges() {
    [this.layout, this.errorText, this.hasConflict] = [structuredClone(this.storedLayout), null, false];
  }

  /** Apply the draft's changes to `currentLayout`, which becomes its base. Of two changes to one name, the draft's stays. */
  mergeChanges(currentLayout) {
    const listMissingShapes = (layout, other, kind) => layout[kind].filter((shape) => !other[kind].some((item) => areEqual(item, shape)));
    for (const kind of ["lines", "zones"]) {
      const addedShapes = listMissingShapes(this.layout, this.storedLayout, kind);
      const changedNames = [...addedShapes, ...listMissingShapes(this.storedLayout, this.layout, kind)].map((shape) => shape.name);
      this.layout[kind] = [...structuredClone(currentLayout[kind]).filter((shape) => !changedNames.includes(shape.name)), ...addedShapes];
    }
    [this.storedLayout, this.errorText, this.hasConflict] = [currentLayout, null, false];
  }

  /** Make `currentLayout` the base if an unconfirmed save has written it, and return whether one has. */
  #confirmSave(currentLayout) {
    const otherLayouts = this.unconfirmedLayouts.filter((layout) => !areEqual(layout, currentLayout));
    if (otherLayouts.length === this.unconfirmedLayouts.length) return false;
    [this.storedLayout, this.unconfirmedLayouts] = [currentLayout, otherLayouts];
    if (!otherLayouts.length || !this.hasChanges()) this.errorText = null;
    return true;
  }

  /** Take the store's `currentLayout`, and return whether the draft has changed. */
  observeLayout(currentLayout) {
    if (this.isSaving || areEqual(currentLayout, this.storedLayout)) return false;
    if (this.hasChanges()) return this.#confirmSave(currentLayout);
    this.#confirmSave(currentLayout);
    this.storedLayout = currentLayout;
    this.discardChanges();
    return true;
  }

  async saveChanges(deviceId) {
    for (const shape of [...this.layout.lines, ...this.layout.zones]) shape.name = shape.name.normalize(); // as it is stored
    const layout = structuredClone(this.layout);
    const sendLayout = () => changeCameras({ layouts: { [deviceId]: layout }, expected_layouts: { [deviceId]: this.storedLayout } });
    [this.isSaving, this.errorText] = [true, null];
    let failure = await sendLayout();
    while (failure?.isConflict && this.unconfirmedLayouts.length) {
      const [{ value, reason }] = await Promise.allSettled([fetchLayout(deviceId)]);
      if (reason) failure.text = `The change failed: ${reason.message}`;
      if (reason || !this.#confirmSave(value)) break;
      failure = await sendLayout();
    }
    if (!failure) [this.storedLayout, this.unconfirmedLayouts] = [layout, []];
    else if (!failure.isRefused) this.unconfirmedLayouts.push(layout);
    [this.isSaving, this.errorText] = [false, failure?.text];
    this.hasConflict = Boolean(failure?.isConflict);
    this.dispatchEvent(new Event("saveend"));
  }
}

/** Return the device's pending draft, or a new one. */
export function openDraft(deviceId) {
  const previous = drafts.get(deviceId);
  if (!previous?.isPending()) drafts.set(deviceId, Object.assign(new Draft(), { unconfirmedLayouts: previous?.unconfirmedLayouts ?? [] }));
  return drafts.get(deviceId);
}

addEventListener("beforeunload", (event) => [...drafts.values()].some((draft) => draft.isPending()) && event.preventDefault());
