// The edits that made a record, as they were written and as one version reads them. Each space
// that the record has been in serves its own part.

import { at, get, inSpace } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { sides } from "./conflicts.js";
import { load, paged } from "./loading.js";
import { badge, empty, when } from "./parts.js";
import { reapplication, rejectedOps, wasHeld } from "./rejected.js";
import { fields, settlement, spaceLink, writer } from "./values.js";

/** @import { Place } from "./conflicts.js" */
/** @typedef {{ collection: string, id: string, repeats: Repeats, hasMoved: boolean }} Subject what all the parts share */

/**
 * @param {Place} place
 * @param {string} collection
 * @param {string} id
 */
export function history(place, collection, id) {
  return load(async () => {
    const path = inSpace(place.space, "records", collection, id, "history");
    /** @type {Api.History} */
    const { formerSpaces = [] } = await get(path, { ...at(place.version), limit: 1 });
    const subject = { collection, id, repeats: new Repeats(), hasMoved: formerSpaces.length > 0 };
    if (!subject.hasMoved) return h("div", part(place, subject));
    return [...formerSpaces, place.space].map((space) =>
      h(
        "div",
        { role: "group", "aria-label": space },
        h("h3", "In ", spaceLink(space)),
        part({ ...place, space }, subject),
      ),
    );
  });
}

/** Joins each edit that was applied again to its rejection, which another page or another space may serve, sooner or later. */
class Repeats {
  /** @type {Map<string, { rejection?: Api.Rejection, notes: HTMLElement[] }>} */
  #byEdit = new Map();

  /** @param {Api.Rejection} rejection */
  add(rejection) {
    const entry = this.#entry(rejection, rejection.reapplied ?? 0);
    entry.rejection = rejection;
    for (const note of entry.notes) fill(note, repetition(rejection));
  }

  /**
   * Returns an element that is empty unless the event repeats a rejected edit.
   * @param {Api.Event} event
   */
  note(event) {
    const { rejection, notes } = this.#entry(event, event.position);
    notes.push(h("div", rejection && repetition(rejection)));
    return notes.at(-1);
  }

  /**
   * @param {{ author: string, seq: number }} edit its own retry has another number
   * @param {number} position at which it was applied
   */
  #entry({ author, seq }, position) {
    const key = `${position} ${seq} ${author}`;
    const entry = this.#byEdit.get(key) ?? { notes: [] };
    this.#byEdit.set(key, entry);
    return entry;
  }
}

/** @param {Api.Rejection} rejection */
const repetition = (rejection) =>
  h(
    "small",
    wasHeld(rejection)
      ? `Held at #${rejection.position}, until the server or an admin applied it`
      : `An admin applied it again, after its rejection at #${rejection.position}`,
  );

/**
 * @param {Place} place
 * @param {Subject} subject
 */
function part(place, subject) {
  const { space, version } = place;
  let pages = 0; // writes that are older than the log belong at the top only
  return paged({
    path: inSpace(space, "records", subject.collection, subject.id, "history"),
    // During an upgrade a node of release 0.3 may answer. It names no former spaces, and refuses `departed`.
    query: { ...at(version), children: true, ...(subject.hasMoved && { departed: true }) },
    columns: ["Edit", "Writer", "As written", `As version ${version} reads it`],
    rows: (/** @type {Api.History} */ page) => {
      const { history: events, earlier = [], rejected = [], conflicts = [] } = page;
      for (const rejection of rejected) subject.repeats.add(rejection);
      const rows = [
        ...(pages++ === 0 ? earlier : []).map((write) => earlierRow(write, page, subject)),
        ...events.map((event) => eventRow(event, subject)),
        ...rejected.map((rejection) => rejectionRow(space, rejection)),
        ...conflicts.map((conflict) => conflictRow(place, conflict)),
      ];
      return rows.toSorted((a, b) => a.position - b.position).map(({ cells }) => cells);
    },
    none: empty("The log has no edits to this record"),
  });
}

/**
 * @param {Api.Op} op
 * @param {Subject} subject
 */
const change = (op, { id }) => [
  (op.op !== "update" || op.id !== id) &&
    h(
      "div.op",
      badge(op.op === "delete" ? "bad" : "accent", op.op),
      op.id !== id && h("code", `${op.collection} ${op.id}`),
    ),
  fields(op.set),
];

/**
 * A write that still matters, and that this space's log does not have.
 * @param {Api.Written} write
 * @param {Api.History} page
 * @param {Subject} subject
 */
function earlierRow(write, { trimmed }, subject) {
  const [ifTrimmed, otherwise] = subject.hasMoved
    ? ["Trimmed from the log, or written in another space", "Written in another space"]
    : ["Trimmed from the log", "Not in this space's log"];
  const why = h("span.muted", trimmed ? ifTrimmed : otherwise);
  const cells = [`#${write.position}`, writer(write), change(write.written, subject), why];
  return { position: 0, cells };
}

/**
 * @param {Api.Event} event
 * @param {Subject} subject
 */
function eventRow(event, subject) {
  const { position, written, keep, movedFrom, movedTo } = event;
  const move = movedTo ? `Moved to ${movedTo}` : movedFrom && `Moved from ${movedFrom}`;
  const cells = [
    `#${position}`,
    [!move && writer(event), h("small", when(event.time))],
    move
      ? [h("div.op", badge("accent", move), written.id !== subject.id && h("code", written.id))]
      : [keep && settlement(keep), change(written, subject), subject.repeats.note(event)],
    !movedTo && reading(event, subject),
  ];
  return { position, cells };
}

/**
 * @param {Api.Event} event
 * @param {Subject} subject
 */
function reading({ translated, hidden }, subject) {
  if (translated) return change(translated, subject);
  if (!hidden) return h("span.muted", "It sees nothing of this");
  const why = "The record was deleted then. It kept this, which shows once it is restored.";
  return [change(hidden, subject), h("small", why)];
}

/**
 * @param {string} space
 * @param {Api.Rejection} rejection
 */
function rejectionRow(space, rejection) {
  const cells = [
    `#${rejection.position}`,
    [writer(rejection), h("small", when(rejection.time))],
    rejectedOps(rejection),
    [badge("bad", "rejected"), " ", rejection.reason, reapplication(space, rejection)],
  ];
  return { position: Number(rejection.position), cells };
}

/**
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
function conflictRow(place, conflict) {
  const { kind, lost, won } = conflict;
  const isDelete = kind === "delete";
  const why =
    lost.position < won.position
      ? `#${won.position} ${isDelete ? "deleted" : "overwrote"} what #${lost.position} wrote, which its author had not seen`
      : `#${lost.position} ${isDelete ? "came after the delete at" : "gave way to"} #${won.position}`;
  const cells = [
    "",
    [badge("warn", isDelete ? "lost to a delete" : "overwritten"), h("small", why)],
    ...sides(place, conflict),
  ];
  return { position: Math.max(lost.position, won.position), cells };
}
