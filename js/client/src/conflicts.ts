// The conflicts that the app sees, and what it can do about them.
//
// The store holds more than is shown. An overwrite that merged stays hidden, unless an amendment undoes
// the merge. A delete is stored as one row, which stands for each piece of unseen work that it hid,
// and a chained conflict likewise stands for any number of overwrites. A record takes its conflicts along when
// it moves, so a download of its new space brings them again. Only the last copy of each is shown.

import { entry, equal, freeze, withLazy } from "./data.js";
import { mayProve } from "./edit/brought.js";
import type { Editor, Write } from "./edit/editor.js";
import { afterOwn, tagOf } from "./edit/follows.js";
import { invalid } from "./errors.js";
import { contestedItem } from "./lens/composite.js";
import { CREATE, DELETE, DELETION, keeping, makeDiff, ticketOf, OVERWRITE } from "./lens/index.js";
import {
  REFUSAL,
  CHAINED,
  MAX_OPS,
  MAX_SLOTS,
  RESTORE,
  UPDATE,
  type Conflict as Found,
  type Op,
  type Stamp,
} from "./lens/index.js";
import type { Fields } from "./lens/record.js";
import type { Shape } from "./lens/shape.js";
import type { RowWrite } from "./storage/storage.js";
import { byArrival, ChainedReader, lastingName, noteSettled, partOf } from "./store/conflicts.js";
import { BUNDLES, CATALOG, CONFLICTS, cursorOf, DELETIONS, device } from "./store/layout.js";
import {
  LAUNCHES,
  QUEUE,
  READERS,
  REJECTED,
  SETTLED,
  SPACES,
  type StoredConflict,
} from "./store/layout.js";
import { dismiss, isOwn } from "./store/queue.js";
import { mayRead } from "./store/readers.js";
import { changedCopy, type Transaction } from "./store/rows.js";
import type { Store } from "./store/store.js";
import type { Conflict, Edit } from "./types.js";
import { describe } from "./view/describe.js";
import { locator } from "./view/moved-items.js";
import { nameOfWrite } from "./view/sight.js";
import type { Views } from "./view/views.js";

const APPLIED: Edit = { verdict: Promise.resolve({ status: "applied" }) };

export class Conflicts {
  private items = new WeakMap<StoredConflict, Conflict[]>();
  /** The deletes that the list has looked at, with whether each stood at the time. */
  private deletes = new Map<StoredConflict, boolean>();
  /** Of the items that a download may bring again. */
  private readonly names = new WeakMap<Conflict, string>();
  private chained?: ChainedReader;
  private list: readonly Conflict[] = Object.freeze([]);
  private stale = true;

  constructor(
    private readonly store: Store,
    private readonly views: Views,
    private readonly editor: Editor,
    private user: string,
  ) {}

  /** The list and its items keep their identity until they change. */
  read(): readonly Conflict[] {
    if (!this.stale) return this.list;
    [this.stale, this.deletes] = [false, new Map()];
    const { rows } = this.store;
    const [found, others, spent] = [[] as Conflict[], [] as string[], [] as string[]];
    for (const [key, row] of [
      ...[...rows.all(CONFLICTS)].sort(byArrival),
      ...rows.all(DELETIONS),
    ]) {
      if (!mayRead(rows, row.space, this.user)) continue;
      const stands = row.kind !== DELETION || this.stands(row);
      const items = stands ? entry(this.items, row, () => this.present(key, row)) : [];
      for (const item of items) found.push(item);
      if (!hasParts(row) && row.dismissed && !mayProve(rows, row)) spent.push(key);
      if (row.kind !== DELETION) continue;
      this.deletes.set(row, stands);
      // A pending restore may yet be rejected, and a download may yet bring the delete.
      const certain = rows.all(QUEUE).size === 0 && cursorOf(rows, row.space) >= row.won.position;
      if (items.length === 0 && certain && (!stands || this.hidden(key, row).length === 0))
        others.push(key);
    }
    if (others.length + spent.length > 0) {
      this.store
        .transact((tx) => {
          for (const key of others) tx.delete(DELETIONS, key);
          for (const key of spent) tx.delete(CONFLICTS, key);
        })
        .catch(() => {});
    }
    const list = this.withoutCopies(found).sort((a, b) => positionOf(a) - positionOf(b));
    const same = list.length === this.list.length && list.every((x, i) => x === this.list[i]);
    return same ? this.list : (this.list = Object.freeze(list));
  }

  private nameOf(found: Found): string {
    return lastingName(found, this.views.lenses.server.deletions.orders);
  }

  private withoutCopies(items: Conflict[]): Conflict[] {
    const settled = new Set([...this.store.rows.all(SETTLED).values()].map(({ name }) => name));
    const placeOf = (item: Conflict) => `${item.space} ${positionOf(item)}`;
    const places = new Map(items.map((item) => [this.names.get(item), placeOf(item)]));
    const shown = new Set<string>(); // two may differ only in their reason, as a doubt and a race do
    return items.filter((item) => {
      const name = this.names.get(item);
      const clash = `${name} ${item.lost.position}`;
      if (!name) return true;
      if (settled.has(name) || places.get(name) !== placeOf(item)) return false;
      return !shown.has(clash) && shown.add(clash);
    });
  }

  /** Takes in writes that have reached the rows, and reports whether the list may have changed. */
  update(writes: readonly RowWrite[], user: string): boolean {
    const wrote = (...buckets: string[]) => writes.some(([bucket]) => buckets.includes(bucket));
    const all = user !== this.user || wrote(CATALOG, BUNDLES, READERS);
    if (all) [this.items, this.chained, this.user] = [new WeakMap(), undefined, user];
    const moved = () =>
      writes.some(([bucket, key]) => bucket === QUEUE || changedCopy(bucket, key)) &&
      [...this.deletes].some(([row, stood]) => this.stands(row) !== stood);
    const changed = all || wrote(CONFLICTS, DELETIONS, SETTLED) || (!this.stale && moved());
    this.stale ||= changed;
    return changed;
  }

  /** Reports whether a record is still deleted by the delete that a row is about. */
  private stands({ space, table, id, won }: StoredConflict): boolean {
    const view = this.views.space(space);
    view.refresh();
    return view.record(table, id).deletion?.position === won.position;
  }

  /** Returns the conflicts that a row stands for, in which this device took part and is not done with. */
  private hidden(key: string, row: StoredConflict): Found[] {
    const view = this.views.space(row.space);
    view.refresh();
    const { author } = device(this.store.rows);
    const ours = ({ lost, won }: Found) => [lost, won].some((s) => s.author === author && s.launch);
    const { reader } = view.lenses;
    const found =
      row.kind === CHAINED
        ? (this.chained ??= new ChainedReader(reader)).losses(this.store.rows, key, row)
        : reader.deletions.burials(row, view);
    return found.filter((conflict) => ours(conflict) && !row.dismissed?.includes(partOf(conflict)));
  }

  /** One in a collection that this version lacks waits for a version that has it. */
  private present(key: string, row: StoredConflict): Conflict[] {
    const { space } = row;
    const view = this.views.space(space);
    const { reader, version } = view.lenses;
    return this.hidden(key, row).flatMap((found) => {
      const { table, id, lost, won, work } = found;
      const named = reader.translateConflict(view.record(table, id).cells, found, version);
      if (!named) return [];
      const dismiss = () =>
        this.store.transact((tx) => dismissPart(tx, key, row, found, this.nameOf(found)));
      const described = work?.flatMap((op) => {
        return reader.shape(lost.version, op.table) ? describe(reader, lost.version, op) : [];
      });
      const item: Conflict = {
        key: hasParts(row) ? `${key} ${partOf(found)}` : key,
        space,
        ...freeze({ ...named, ...(described && { work: described }) }),
        outcome: this.share(won) >= this.share(lost) ? "won" : "lost",
        dismiss,
        keep: async (side) => {
          if (side !== "lost" && side !== "won") throw invalid('keep "lost" or "won"');
          if (found.kind !== OVERWRITE && side === "lost") return this.bringBack(space, found);
          const edit = await this.writeAgain(space, found, side);
          await dismiss();
          return edit;
        },
      };
      this.compose(item);
      if (row.kind !== DELETION) this.names.set(item, this.nameOf(found));
      return item;
    });
  }

  /** Makes a conflict that names a hidden source name its composite, and the row there. */
  private compose(item: Conflict): void {
    const view = this.views.space(item.space);
    const { shapes } = view.lenses;
    const source = shapes.find(({ name }) => name === item.collection);
    if (!source?.source) return;
    const [whole, { kind, collection }] = [{ ...item }, source.source];
    Object.assign(item, { record: whole.id });
    if (kind !== "items") {
      const born = ({ slot }: Shape) => view.record(slot, whole.id).born || Infinity;
      const isOlder = (s: Shape) => s.source?.collection === collection && born(s) < born(source);
      const mark = shapes.some(isOlder) ? `@${source.name.split(".")[1]}` : "";
      return void Object.assign(item, { collection, id: whole.id + mark });
    } else if (whole.kind !== "overwrite") return;
    // The sides are put together only when they are asked for, and so is the item.
    const lazy = withLazy({}, "shown", () => {
      const row = contestedItem(
        source,
        whole.id,
        whole.lost.set as Fields,
        whole.won.set as Fields,
      );
      const { id, fields, lost, won } = whole;
      return row
        ? { ...row, collection }
        : { collection: whole.collection, id, fields, lost: lost.set, won: won.set };
    });
    for (const key of ["collection", "id", "fields"] as const)
      Object.defineProperty(item, key, { get: () => lazy.shown[key] });
    for (const side of ["lost", "won"] as const) {
      const set = { enumerable: true, get: () => lazy.shown[side] };
      const properties = { ...Object.getOwnPropertyDescriptors(whole[side]), set };
      Object.assign(item, { [side]: Object.freeze(Object.defineProperties({}, properties)) });
    }
  }

  /**
   * Says how surely the present user made a write on this device. Both sides of a conflict have its
   * id if they are two users of it, or if one is from a copy of its storage.
   */
  private share({ author, launch }: Stamp): number {
    const { rows } = this.store;
    if (author !== device(rows).author || launch === 0) return 0;
    const user = rows.get(LAUNCHES, String(launch))?.user;
    return user === undefined ? 1 : user === this.user || user === "" ? 3 : 2;
  }

  /**
   * Returns the space that shows a conflict's record, if one surely does. The record may have moved, and another may have
   * its id. One that has arrived since is known by a write that the conflict holds.
   */
  private whereIs(from: string, found: Found): string | undefined {
    const names = [found.lost, found.won, ...(found.before ?? [])].map(nameOfWrite);
    return [from, ...this.store.rows.all(SPACES).keys()].find((space) => {
      const view = this.views.space(space);
      view.refresh();
      const { born, arrived, cells } = view.record(found.table, found.id);
      if (born && space === from && born < (positionOf(found) + 1) * MAX_OPS) return true;
      return arrived && cells.some((cell) => names.includes(nameOfWrite(cell)));
    });
  }

  /** Makes one side's change again, in the version that made it, unless the record already shows it. */
  private async writeAgain(from: string, found: Found, side: "lost" | "won"): Promise<Edit> {
    const [{ table, id }, { version, omitted }] = [found, found[side]];
    const shownIn = this.whereIs(from, found);
    const space = shownIn ?? from;
    const view = this.views.space(space);
    const record = view.record(table, id);
    const gone = shownIn ? undefined : [recordOf(found)];
    if (found.kind !== OVERWRITE) {
      if (shownIn && record.deleted) return APPLIED;
      const seen = shownIn ? undefined : positionOf(found);
      return this.write(space, version, [bare(DELETE, found)], { seen, gone });
    }
    if (omitted) throw invalid("the value was too large for the conflict to hold");
    const { reader } = view.lenses;
    // If the record has left the device, the change is made to what the conflict holds, and merges with the rest.
    // The edit is as old as the conflict, so the server gives it to the record that had the id then.
    const { lost, won, before } = found;
    const cells = shownIn ? record.cells : [...(before ?? [lost]), won];
    const seen = shownIn ? undefined : won.position - (before ? 1 : 0);
    const ops: Op[] = [];
    const holders = {
      ids: () => view.ids(table),
      stored: (holder: string) => view.storedRecord(table, holder).cells,
      cells(holder: string) {
        const { deleted, cells } = view.record(table, holder);
        return deleted ? [] : cells;
      },
    };
    const locate = shownIn ? locator(reader, found, side, holders, ops) : undefined;
    const sets = keeping(reader, cells, found, side, locate).map(({ slot, value }) => {
      return { slot, value, base: makeDiff(reader.slotValue(slot, cells), value) };
    });
    if (sets[0]) ops.push({ kind: UPDATE, table, id, sets });
    if (ops.length === 0) return APPLIED;
    const [{ slot }] = ops[0].sets;
    const writer = reader.restates(found[side]) ? Math.floor(slot / MAX_SLOTS) : version;
    // The lost side of a share is in the winner's slot, which the loser's version may lack.
    return this.write(space, reader.validate(writer, ops) ? won.version : writer, ops, {
      seen,
      gone,
    });
  }

  /**
   * Restores a record, and makes again each edit that its delete caused to be rejected. The verdict is
   * that of the first of these edits to be rejected, if any is.
   */
  private async bringBack(space: string, found: Found): Promise<Edit> {
    const { rows } = this.store;
    const isSameDelete = ({ space: other, table, id, won }: StoredConflict) =>
      other === space &&
      table === found.table &&
      id === found.id &&
      won.position === found.won.position;
    const related = [...rows.all(CONFLICTS)].filter(
      ([, c]) => c.kind === REFUSAL && isSameDelete(c),
    );
    const refusals = related.map(([, c]) => c).sort((a, b) => a.lost.position - b.lost.position);

    const gone = this.whereIs(space, found) === space ? undefined : [recordOf(found)];
    const age = { seen: gone && positionOf(found), gone };
    const edits = [this.write(space, found.won.version, [bare(RESTORE, found)], age)];
    await edits[0];
    for (const { lost, work, seen } of refusals) {
      const ticket = ticketOf(lost, tagOf(space));
      edits.push(
        this.write(space, lost.version, work!, { seen, gone }, ticket, this.share(lost) > 1),
      );
    }
    const made = await Promise.all(edits);

    // This user's own copies of those edits are done with. Edits that it made to a record which
    // they had failed to create were rejected too, and only it has them all.
    const created = new Set(
      refusals.flatMap((c) => c.work!.filter((op) => op.kind === CREATE).map(recordOf)),
    );
    const repeated: string[] = [];
    for (const [key, { space: other, code, time, ops, user }] of new Map(rows.all(REJECTED))) {
      if (other !== space || !isOwn({ user }, this.user)) continue;
      const isThis = ({ lost, work }: Found) =>
        lost.time === time && equal(work!.map(recordOf), ops.map(recordOf));
      if (refusals.some(isThis)) repeated.push(key);
      else if (code === "record_missing" && ops.some((op) => created.has(recordOf(op)))) {
        made.push(await this.editor.retry(key));
      }
    }
    await this.store.transact((tx) => {
      for (const key of repeated) dismiss(tx, key);
      for (const [key, row] of related) dismissPart(tx, key, row, row, this.nameOf(row));
    });
    const verdicts = Promise.all(made.map((edit) => edit.verdict));
    return { verdict: verdicts.then((all) => all.find((v) => v.status === "rejected") ?? all[0]) };
  }

  private write(
    space: string,
    version: number,
    ops: Op[],
    age: Parameters<Write>[1],
    ticket?: number,
    isOurs = false,
  ) {
    // The other side of the conflict may make the same write.
    let again = this.views.lenses.reader.again(ops, version, ticket);
    if (isOurs) again = afterOwn(this.views.space(space), { space, seen: age!.seen!, ops: again });
    return this.editor.edit(space, (write) => write(again, age), version);
  }
}

const positionOf = ({ lost, won }: Conflict | Found) => Math.max(lost.position, won.position);
const recordOf = ({ table, id }: Op | Found) => `${table} ${id}`;
const bare = (kind: Op["kind"], { table, id }: Found): Op => ({ kind, table, id, sets: [] });

const hasParts = ({ kind }: Found) => kind === DELETION || kind === CHAINED;

function dismissPart(
  tx: Transaction,
  key: string,
  row: StoredConflict,
  part: Found,
  name: string,
): void {
  if (row.kind !== DELETION) noteSettled(tx, name);
  if (!hasParts(row) && !mayProve(tx, row)) return tx.delete(CONFLICTS, key);
  const bucket = row.kind === DELETION ? DELETIONS : CONFLICTS;
  const now = tx.get(bucket, key);
  if (now) tx.put(bucket, key, { ...now, dismissed: [...(now.dismissed ?? []), partOf(part)] });
}
