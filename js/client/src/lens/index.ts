// What each version of an app sees of edits written by any other.
//
// Nothing here rewrites data. A record is the cells that edits wrote, as they wrote them. Every
// slot has a route through the lenses (route.ts); a view is a fold of the cells along their routes,
// and pruning follows the same routes backwards without calling any lens (fold.ts). A lens that
// fails makes a field untranslated; it never rejects an edit or hides a record.
//
// There is no I/O and no clock. spec/lenses.md is the normative text, and the Go package lens is
// the same thing on the server.

export * from "./catalog.js";
export * from "./conflict.js";
export * from "./diff.js";
export * from "./meant.js";
export * from "./record.js";
export { SUM } from "./rules.js";
export { holds, put, zero } from "./values.js";
export { Translator } from "./translator.js";
export type { Shape, ShapeField } from "./shape.js";
export { checkOp } from "./shape.js";
export * from "./composite.js";
export { decide, items, meets, NO_RECORDS, position, visible } from "./family.js";
export type { Child, Item, Source } from "./family.js";
export { Changes } from "./changes.js";
export { exists, itemsIn, keeping, rewrite, type Locate } from "./keep.js";
export { afterRestore, isRebased } from "./rebase.js";
export { comings, itemName, type Coming } from "./authors.js";
