// What each version of an app sees of edits written by any other.
//
// A record is a list of cells. Every slot has a route through the lenses (route.ts). A view is a fold of the cells
// along their routes, and pruning follows the same routes backwards without calling any lens (fold.ts). A lens
// that fails makes a field untranslated, and never hides a record.
//
// Nothing here merges or finds a conflict. A shard's leader does that once, and logs effects, which effect.ts installs.
// There is no I/O and no clock. spec/device.md is the normative text, and the Go package lens is the twin of this one.

export * from "./catalog.js";
export * from "./composite.js";
export * from "./diff.js";
export * from "./effect.js";
export { anyDeleted, entriesOf, inListOrder, meets, visible } from "./family.js";
export { cellSets, fold, prune, setsOf } from "./fold.js";
export { Reading } from "./formula.js";
export * from "./op.js";
export * from "./record.js";
export { connectedSlots, keysOf, type SlotNode } from "./route.js";
export { checkOp, checkValue, parentsOf, typeAt, type Shape, type ShapeField } from "./shape.js";
export { listValue, Translator } from "./translator.js";
export { holds, zero } from "./values.js";
