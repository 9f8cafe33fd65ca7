// Which records the device's own ops are for: see lens/meant.ts.

import { byId, reached, withBefore } from "../lens/index.js";
import { fitsWhole } from "../wire/bodies.js";
import type { WrittenEdit } from "./layout.js";

/** Returns the ops of an edit from before a change of epoch. An `adopted` cluster's records have other identities. */
export function fromBefore(edit: WrittenEdit, adopted?: boolean, position = reached(edit)) {
  const ops = edit.ops.map((op) => (adopted ? byId(op) : withBefore(op, position)));
  return fitsWhole({ ...edit, ops }) ? ops : edit.ops;
}
