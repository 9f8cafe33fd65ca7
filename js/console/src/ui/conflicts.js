// Two edits that collided, and the ways to settle it: keep either value, or bring back a deleted record.

import { at, cursorAt, get, inSpace, post } from "../lib/api.js";
import { tablesOf } from "../lib/catalog.js";
import { h } from "../lib/dom.js";
import { action, badge, when } from "./parts.js";
import { reapplication, rejectedOps } from "./rejected.js";
import { field, writer } from "./values.js";

/** @typedef {{ space: string, catalog: Api.Catalog, version: number }} Place where the page reads */

/**
 * Returns what each side of a conflict did, the loser first.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
export function sides(place, conflict) {
  const { kind, lost, won, work, rejected } = conflict;
  if (kind === "overwrite") {
    return [lost, won].map((side) => [
      byline(side),
      side.omitted ? h("span.muted", "Too large to be kept here") : field(side.field, side.value),
      !side.omitted && side.field && keeping(place, conflict, side),
    ]);
  }
  const undo = rejected
    ? reapplication(place.space, { ops: work, code: "record_deleted", position: lost.position })
    : restoring(place, conflict);
  return [
    [byline(lost), rejectedOps({ ops: work }), undo],
    [byline(won), badge("bad", "delete")],
  ];
}

/** @param {Api.Write} write */
const byline = (write) => h("div.row", writer(write), write.deviceTime && when(write.deviceTime));

/**
 * Offers to keep one side, in the version that made it, since the page's may not show all of its value.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 * @param {Api.Write} side
 */
function keeping(place, conflict, side) {
  const { collection, id, record, lost, won } = conflict;
  // Its collection is made from others, and its id may be another record's in the version that wrote.
  if (record !== undefined) return undefined;
  const { slot } = tablesOf(place.catalog, place.version).find((t) => t.name === collection) ?? {};
  const table = tablesOf(place.catalog, side.version).find(
    (t) => t.slot === slot && t.fields.some(({ path }) => path === side.field),
  );
  if (!table) return undefined;
  const position = Math.max(lost.position, won.position);
  /** @param {Api.Conflict} each */
  const isSame = (each) =>
    (each.record ?? each.id) === id &&
    each.collection.split(".")[0] === table.name.split(".")[0] &&
    JSON.stringify([each.lost, each.won].map(asWritten)) ===
      JSON.stringify([lost, won].map(asWritten));
  return editing(place, "Keep", "Kept", async () => {
    // The value as it was written would undo whatever has merged with it. Its `set` leaves that alone.
    const query = { ...at(side.version), after: cursorAt(position - 1), limit: 1 };
    /** @type {{ conflicts: Api.Conflict[] }} */
    const { conflicts } = await get(inSpace(place.space, "conflicts"), query);
    const [found, other] = conflicts.filter(isSame);
    const set = found?.[side === lost ? "lost" : "won"].set;
    if (!set || other)
      throw new Error(`settle this conflict at version ${side.version}, over HTTP`);
    const ops = [{ op: "update", collection: found.collection, id: found.id, set }];
    // The operator has seen these two writes. To overwrite any later one is a conflict again.
    return { version: side.version, seen: cursorAt(position), ops };
  });
}

/** @param {Api.Write} write */
const asWritten = ({ position, version, field, value }) => [position, version, field, value];

/**
 * Offers to restore a deleted record.
 * @param {Place} place
 * @param {{ collection: string, id: string }} record
 */
export function restoring(place, { collection, id }) {
  const ops = [{ op: "restore", collection, id }];
  return editing(place, "Restore", "Restored", async () => ({ version: place.version, ops }));
}

/**
 * Returns a button that makes one edit. It has a writer of its own, so it is safe to press again.
 * @param {Place} place
 * @param {string} label
 * @param {string} done
 * @param {() => Promise<object>} edit is called once, so that a repeat is the same edit
 */
function editing({ space, catalog }, label, done, edit) {
  const name = () => `console-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
  const request = { version: catalog.head, writer: name(), edits: /** @type {object[]} */ ([]) };
  return action(label, async () => {
    request.edits[0] ??= { seq: 1, ...(await edit()) };
    const [{ status, reason }] = (await post(inSpace(space, "edits"), request)).verdicts;
    if (status === "applied") return badge("good", done);
    request.writer = name(); // a verdict never changes, so another try must be another edit
    throw new Error(reason);
  });
}
