// Two edits that collided, and the ways to settle it: keep either value, or bring back a deleted record.

import { at, call, get, inSpace, post, Problem } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { flatten, valueAt } from "../lib/format.js";
import { current } from "./loading.js";
import { action, badge, notice, when } from "./parts.js";
import { rejectedOps } from "./rejected.js";
import { field, writer } from "./values.js";

/** @import { Child } from "../lib/dom.js" */
/** @typedef {{ space: string, catalog: Api.Catalog, version: number }} Place where the page reads */
/** @typedef {{ author: string, after: string }} Sent an edit's writer, and the cursor from before it */

/**
 * Returns what each side of a conflict did, the loser first.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
export function sides(place, conflict) {
  const { kind, lost, won, work } = conflict;
  const isDelete = kind === "delete";
  /**
   * @param {"lost" | "won"} side
   * @param {string} label
   * @returns {HTMLElement}
   */
  function keeping(side, label) {
    /** @param {Sent} sent */
    async function result(sent) {
      offers[side === "lost" ? "won" : "lost"].remove();
      warning.remove();
      if (isDelete) return side === "won" ? badge("good", "Kept") : restored(place, conflict);
      return side === "won" ? keptWinner(place, conflict) : keptLoser(place, sent);
    }
    return editing(place, label, result, { keep: { conflict: conflict.conflict, side } });
  }
  const warning = isDelete ? h("div") : current(() => forewarning(place, conflict));
  const offers = {
    lost: keeping("lost", isDelete ? "Restore" : "Keep"),
    won: keeping("won", isDelete ? "Leave deleted" : "Keep"),
  };
  return [
    [byline(lost), isDelete ? rejectedOps({ ops: work }) : written(lost), offers.lost],
    [byline(won), isDelete ? badge("bad", "delete") : written(won), warning, offers.won],
  ];
}

/** @param {Api.Write} side */
const written = (side) =>
  side.omitted ? h("span.muted", "Its values are not kept here") : field(side.field, side.value);

/** @param {Api.Write} write */
const byline = (write) => h("div.row", writer(write), write.deviceTime && when(write.deviceTime));

/**
 * Offers to restore a deleted record.
 * @param {Place} place
 * @param {{ collection: string, id: string }} record
 */
export function restoring(place, { collection, id }) {
  const ops = [{ op: "restore", collection, id }];
  return editing(place, "Restore", () => restored(place, { collection, id }), { ops });
}

/**
 * Says whether a record has come back. It stays hidden while one that it belongs to is deleted.
 * @param {Place} place
 * @param {{ collection: string, id: string }} record
 */
async function restored({ space, version }, { collection, id }) {
  const failure = await get(inSpace(space, "records", collection, id), at(version)).then(
    () => undefined,
    (error) => error,
  );
  return failure?.code === "no_record" && !failure.movedTo
    ? notice("warn", `It has not come back: ${failure.message}`)
    : badge("good", "Restored");
}

/**
 * Compares a conflict's winner with its record. A conflict has only its own two sides, whatever has been written after them.
 * `later` says what the record holds instead. `isKnown` is false if the record does not show the fields in question.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 * @returns {Promise<{ later?: Child, isKnown: boolean }>}
 */
async function compareWinner({ space, version }, { collection, id, won, rejected }) {
  const values = flatten(won.set ?? {});
  if (rejected || values.length === 0) return { isKnown: false };
  /** @type {Api.Fields} */
  let record;
  try {
    record = await get(inSpace(space, "records", collection, id), at(version));
  } catch (error) {
    if (!(error instanceof Problem && error.code === "no_record")) throw error;
    return { later: error.message, isKnown: true };
  }
  const shown = values.filter(([path]) => Object.hasOwn(record, path.split(".")[0]));
  const changed = shown
    .filter(([path, value]) => JSON.stringify(value) !== JSON.stringify(valueAt(record, path)))
    .map(([path]) => field(path, valueAt(record, path)));
  const later = changed.length > 0 && ["the record now holds", changed];
  return { later, isKnown: shown.length === values.length };
}

/**
 * Says what has come after a conflict, since Keep will not undo that.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
async function forewarning(place, conflict) {
  const { later } = await compareWinner(place, conflict);
  return later && notice("warn", "Written since. Neither Keep undoes that, and ", later);
}

/**
 * Says whether the record holds the winner. To keep that side only closes the conflict.
 * @param {Place} place
 * @param {Api.Conflict} conflict
 */
async function keptWinner(place, conflict) {
  const { later, isKnown } = await compareWinner(place, conflict);
  if (later) return notice("warn", "Settled, but later work stays: ", later);
  return badge("good", isKnown ? "Kept" : "Settled, with the record left as it is");
}

/**
 * Says whether a lost side has come back. It gives way to anything that was written after its conflict.
 * @param {Place} place
 * @param {Sent} keep
 */
async function keptLoser({ space, version }, { author, after }) {
  /** @type {{ conflicts: Api.Conflict[] }} */
  const { conflicts } = await get(inSpace(space, "conflicts"), { ...at(version), after });
  return conflicts.some(({ lost }) => lost.author === author)
    ? notice("warn", "Somebody has written it since. That stays, and there is a new conflict.")
    : badge("good", "Kept");
}

/**
 * Returns a button that makes one edit. It has a writer of its own, so it is safe to press again.
 * @param {Place} place
 * @param {string} label
 * @param {(sent: Sent) => Promise<HTMLElement>} done says what came of it
 * @param {object} edit in the page's version
 */
function editing({ space, catalog, version }, label, done, edit) {
  const name = () => `console-${crypto.getRandomValues(new Uint32Array(2)).join("-")}`;
  let author = name();
  let seen = "";
  return action(label, async () => {
    const head = () => call(inSpace(space, "conflicts"), { ...at(version), limit: 1 });
    seen ||= (await head()).headers.get("Shapeshift-Cursor") ?? "0";
    // A restore answers the deletes so far, and would otherwise be in conflict with them.
    const edits = [{ seq: 1, version, ...edit, ...("ops" in edit && { seen }) }];
    const answer = await post(inSpace(space, "edits"), {
      version: catalog.head,
      writer: author,
      edits,
    });
    const [{ status, reason }] = answer.verdicts;
    if (status === "applied") return done({ author, after: seen });
    author = name(); // a verdict never changes, so another try must be another edit
    throw new Error(reason);
  });
}
