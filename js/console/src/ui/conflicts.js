// Two edits that collided, and the ways to settle it: keep either value, or bring back a deleted record.

import { at, cursorAt, get, inSpace, post } from "../lib/api.js";
import { tablesOf } from "../lib/catalog.js";
import { h } from "../lib/dom.js";
import { flatten, valueAt } from "../lib/format.js";
import { load } from "./loading.js";
import { action, badge, notice, when } from "./parts.js";
import { reapplication, rejectedOps } from "./rejected.js";
import { field, writer } from "./values.js";

/** @typedef {{ space: string, catalog: Api.Catalog, version: number }} Place where the page reads */

/**
 * Returns what each side of a conflict did, the loser first.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
export function sides(place, conflict) {
  const { kind, lost, won, work } = conflict;
  if (kind === "overwrite") {
    const present = presentOf(place, conflict);
    /** @param {Api.Write} side */
    async function choice(side) {
      const { record } = await present;
      const [showsLost, showsWon] = [lost, won].map(({ set }) => shows(record, set));
      if (showsLost === showsWon) return keeping(place, conflict, side);
      if (showsLost) return side === lost && badge("plain", "Settled for this side");
      return side === won ? badge("plain", "Stands") : keeping(place, conflict, side);
    }
    return [lost, won].map((side) => [
      byline(side),
      side.omitted ? h("span.muted", "Too large to be kept here") : field(side.field, side.value),
      !side.omitted && side.field && load(() => choice(side)),
    ]);
  }
  return [
    [byline(lost), rejectedOps({ ops: work }), load(() => undoing(place, conflict))],
    [byline(won), badge("bad", "delete")],
  ];
}

/**
 * Reads a record as it is now. The result is empty if that cannot be told, as for an entry of a list.
 * @param {Place} place
 * @param {{ collection: string, id: string }} record
 * @returns {Promise<{ record?: Api.Fields, missing?: Error }>}
 */
const presentOf = ({ space, version }, { collection, id }) =>
  get(inSpace(space, "records", collection, id), at(version)).then(
    (record) => ({ record }),
    (error) => (error.code === "no_record" && !error.movedTo ? { missing: error } : {}),
  );

/**
 * @param {Api.Fields | undefined} record
 * @param {Api.Fields | undefined} set
 */
const shows = (record, set) =>
  !!record &&
  !!set &&
  flatten(set).every(
    ([path, value]) => JSON.stringify(valueAt(record, path)) === JSON.stringify(value),
  );

/**
 * Offers what is left to do about work that was lost to a delete.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
async function undoing(place, conflict) {
  const { collection, id, lost, work, rejected } = conflict;
  const { record } = await presentOf(place, conflict);
  const restore = record ? badge("plain", "Restored since") : restoring(place, conflict);
  if (!rejected) return restore;
  const query = { ...at(place.version), after: cursorAt(lost.position - 1), limit: 1 };
  /** @type {Partial<Api.History>} The log may be trimmed. The button then finds out. */
  const history = await get(
    inSpace(place.space, "records", collection, id, "history"),
    query,
  ).catch(() => ({}));
  const { reapplied } = history.rejected?.find(({ position }) => position === lost.position) ?? {};
  const rejection = { ops: work, code: "record_deleted", position: lost.position, reapplied };
  return [reapplication(place.space, rejection), !!reapplied && !record && restore];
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
  return editing(
    place,
    "Keep",
    async () => badge("good", "Kept"),
    async () => {
      // The value as it was written would undo whatever has merged with it. Its `set` leaves that alone.
      const query = { ...at(side.version), after: cursorAt(position - 1), limit: 1 };
      /** @type {{ conflicts: Api.Conflict[] }} */
      const { conflicts } = await get(inSpace(place.space, "conflicts"), query);
      const [found, other] = conflicts.filter(isSame);
      const set = found?.[side === lost ? "lost" : "won"].set;
      if (!set || other)
        throw new Error(`settle this conflict at version ${side.version}, over HTTP`);
      if (shows((await presentOf({ ...place, version: side.version }, found)).record, set))
        return undefined;
      const ops = [{ op: "update", collection: found.collection, id: found.id, set }];
      // The operator has seen these two writes. To overwrite any later one is a conflict again.
      return { version: side.version, seen: cursorAt(position), ops };
    },
  );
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
  // A record stays hidden while one that it belongs to is deleted.
  async function result() {
    const { missing } = await presentOf(place, { collection, id });
    return missing
      ? notice("warn", `It has not come back: ${missing.message}`)
      : badge("good", "Restored");
  }
  return editing(place, "Restore", result, async () => ({ version: place.version, ops }));
}

/**
 * Returns a button that makes one edit. It has a writer of its own, so it is safe to press again.
 * @param {Place} place
 * @param {string} label
 * @param {() => Promise<HTMLElement>} done says what came of it
 * @param {() => Promise<object | undefined>} edit is called once, so that a repeat is the same edit. It returns nothing if none is needed
 */
function editing({ space, catalog }, label, done, edit) {
  const name = () => `console-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
  const request = { version: catalog.head, writer: name(), edits: /** @type {object[]} */ ([]) };
  return action(label, async () => {
    const made = request.edits[0] ?? (await edit());
    if (!made) return done();
    request.edits = [{ seq: 1, ...made }];
    const [{ status, reason }] = (await post(inSpace(space, "edits"), request)).verdicts;
    if (status === "applied") return done();
    request.writer = name(); // a verdict never changes, so another try must be another edit
    throw new Error(reason);
  });
}
