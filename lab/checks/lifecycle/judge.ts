// Compares what the server and the devices show with what everybody meant.

import { isDeepStrictEqual } from "node:util";
import type { Records, Rejection, Row } from "../../harness/devices/device.ts";
import { addressOf, tagsIn, tagsOf, timesCounted, type Addition, type Ledger } from "./ledger.ts";

export type Spaces = Record<string, Records>;

/** What a device shows just after a sync. */
export interface Screen {
  user: string;
  /** Its token may write to only one space. */
  isContractor: boolean;
  spaces: Spaces;
  rejected: Rejection[];
}

export interface Ending {
  spaces: Spaces;
  /** The server's rejected edits, as text. */
  kept: string;
  /** Its logs and conflicts, and the devices' conflicts, as text, by the name of each place. */
  traces: Record<string, string>;
  screens: Screen[];
}

function* rowsOf(spaces: Spaces): Iterable<[address: string, row: Row]> {
  for (const records of Object.values(spaces))
    for (const [collection, rows] of Object.entries(records))
      for (const row of rows) yield [addressOf(collection, row), row];
}

const idOf = ({ address }: Addition) => address.split(" ")[1];
const name = ({ tag, user, address }: Addition) => `${user}'s ${tag} on ${address}`;

const codesOf = ({ rejected }: Screen) =>
  new Map(rejected.flatMap(({ ops, code }) => tagsOf(ops).map((tag) => [tag, code])));

/** The server holds a contractor's edit whose record a restore has taken out of his space. */
const awaitsMove = ({ reason }: Rejection) =>
  /^it is held until .* has yet to be moved here again/.test(reason);

/** Each sum must be made of its own record's ops, each at most once. Returns the sums by address. */
function judgeSums(ledger: Ledger, who: string, spaces: Spaces): Map<string, number> {
  const totals = new Map<string, number>();
  for (const [address, { total, tag }] of rowsOf(spaces)) {
    if (totals.has(address)) ledger.find("a record is in two spaces", `${address}, for ${who}`);
    totals.set(address, total);
    const once = ledger.on(address).filter((op) => timesCounted(op, total) === 1);
    const doubled = ledger.on(address).filter((op) => timesCounted(op, total) === 2);
    for (const op of doubled) ledger.find("an op counts twice", `${name(op)}, for ${who}`);
    const isExplained = doubled.length > 0 || total === once.reduce((n, op) => n + op.amount, 0);
    if (!isExplained || !ledger.on(address).some((op) => op.tag === tag))
      ledger.find("a record has another's op", `${address} has ${total} and ${tag}, for ${who}`);
  }
  return totals;
}

/** After a sync, each of a device's ops is in its record or among its rejected edits. */
export function judgeScreen(ledger: Ledger, screen: Screen): void {
  const codes = codesOf(screen);
  for (const [address, total] of judgeSums(ledger, screen.user, screen.spaces)) {
    ledger.stored.add(address);
    if (ledger.isErased(address)) continue;
    for (const op of ledger.on(address))
      if (op.user === screen.user && timesCounted(op, total) === 0 && !codes.has(op.tag))
        ledger.find("a device lacks its own op", name(op));
  }
}

/** Returns the places in which the ending has each tag. */
function placesOfTags({ spaces, kept, traces, screens }: Ending): Map<string, string[]> {
  const places: Record<string, unknown> = {
    "the server's records": spaces,
    "the server's rejected edits": kept,
    ...traces,
  };
  for (const { user, spaces, rejected } of screens) {
    places[`${user}'s records`] = spaces;
    places[`${user}'s rejected edits`] = rejected;
  }
  const found = new Map<string, string[]>();
  for (const [place, content] of Object.entries(places))
    for (const tag of new Set(tagsIn(JSON.stringify(content))))
      found.set(tag, [...(found.get(tag) ?? []), place]);
  return found;
}

interface ErasedValue {
  description: string;
  /** It is in an edit to a lost note of an erased job, which docs/reference/erasure.md gives some seconds. No record or conflict has it. */
  mayBeLate: boolean;
}

/** Returns each value of an erased record or of its children that is anywhere, whoever wrote it and whatever its verdict was. */
export function erasedValuesIn(ledger: Ledger, ending: Ending): ErasedValue[] {
  return [...placesOfTags(ending)].flatMap(([tag, places]) => {
    const op = ledger.additions.get(tag)!;
    if (!ledger.isErased(op.address)) return [];
    const isOfLostChild = ledger.lostNotes.has(op.address) && !ledger.erased.has(op.address);
    const isOnlyInEdits = places.every((place) => /(rejected edits|logs)$/.test(place));
    const description = `${name(op)}, in ${places.join(" and ")}`;
    return { description, mayBeLate: isOfLostChild && isOnlyInEdits };
  });
}

/** By the end the rules allow everything, and all that is rejected has been retried, but for some edits that a rule had refused. */
export function judgeEnding(ledger: Ledger, ending: Ending): void {
  const totals = judgeSums(ledger, "the server", ending.spaces);
  const counts = (op: Addition) => timesCounted(op, totals.get(op.address) ?? 0) > 0;
  const isIn = (jobs: Set<string>, op: Addition) =>
    ledger.family(op.address).some((x) => jobs.has(x));
  const kept = new Set(tagsIn(ending.kept));
  for (const { description, mayBeLate } of erasedValuesIn(ledger, ending))
    if (!mayBeLate) ledger.find("an erased value stays", description);

  for (const screen of ending.screens) {
    for (const [space, records] of Object.entries(screen.spaces))
      if (!isDeepStrictEqual(records, ending.spaces[space]))
        ledger.find("a device differs from the server", `${screen.user}, in ${space}`);

    const shown = new Map(rowsOf(screen.spaces));
    const awaitingMoves = codesOf({ ...screen, rejected: screen.rejected.filter(awaitsMove) });
    const isTakenByRestore = (op: Addition) =>
      screen.isContractor && isIn(ledger.unmoved, op) && !shown.has(op.address);
    const grounds: Record<string, (op: Addition) => boolean> = {
      rule_refused: (op) => ledger.isRisky(op.address),
      record_erased: (op) => ledger.isErased(op.address),
      id_taken: (op) => op.creates && ledger.moved.has(idOf(op)),
      forbidden: (op) =>
        screen.isContractor && (isIn(ledger.cutOff, op) || isIn(ledger.unmoved, op)),
      record_missing: (op) =>
        (awaitingMoves.has(op.tag) && isTakenByRestore(op)) ||
        ledger
          .family(op.address)
          .some((each) => ledger.on(each).some((x) => x.creates && !counts(x))),
    };
    const codes = codesOf(screen);
    const unmarked = codesOf({ ...screen, rejected: screen.rejected.filter((x) => !x.reapplied) });
    for (const op of ledger.additions.values()) {
      if (op.user !== screen.user || ledger.isErased(op.address)) continue;
      const code = codes.get(op.tag);
      if (counts(op)) {
        // A restore can have an edit held again that was later rejected, and other rules can then release it.
        if (codes.has(op.tag) && !op.reapplied && !op.mayBeHeldAgain && !op.retriedWhileHeld)
          ledger.find("a rejected op counts", `${name(op)}, ${code}`);
        if (unmarked.has(op.tag) && shown.has(op.address))
          ledger.find("an applied op is not marked as such", `${name(op)}, ${code}`);
      } else if (!code || op.reapplied === "surely") {
        ledger.find("an op is lost", name(op));
      } else if (!op.edit.some((each) => grounds[code]?.(each))) {
        ledger.find("a rejection has no ground", `${name(op)}, ${code}`);
      } else if (!kept.has(op.tag)) {
        ledger.find("the server has not kept a rejected op", `${name(op)}, ${code}`);
      }
    }
  }
}
