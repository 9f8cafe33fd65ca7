// The views of all spaces, kept in step with the store and with edits on their way to it.

import { entry } from "../data.js";
import { invalid } from "../errors.js";
import { ARRIVE, loosened, MAX_OPS, PURGE, UPDATE, type Bundle, type Op } from "../lens/index.js";
import type { RowWrite } from "../storage/storage.js";
import {
  ARRIVALS,
  BUNDLES,
  CATALOG,
  cursorOf,
  FORMER,
  QUEUE,
  READERS,
  SPACES,
  type QueuedEdit,
} from "../store/layout.js";
import { Lenses } from "../store/lenses.js";
import { isOwn } from "../store/queue.js";
import { mayRead } from "../store/readers.js";
import { changedCopy, type Rows } from "../store/rows.js";
import { storedIdentity, type Held } from "../sync/arrivals.js";
import type { Key } from "../wire/pages.js";
import { isLogged, SpaceView, type Layer } from "./space-view.js";

/** An edit as a view shows it. */
export interface Shown {
  readonly view: SpaceView;
  layer: Layer;
  /** While it is unsaved, the records that it needs and that its space then held. */
  held?: readonly Held[];
}

const pinKey = (space: string, { table, id }: Op) => `${space} ${table} ${id}`;

export class Views {
  lenses: Lenses;

  private readonly spaces = new Map<string, SpaceView>();
  /** The queued edits that are on show, by key. They lie in the order of the queue. */
  private readonly queued = new Map<string, Shown>();
  /** Edits that are not yet in the store. They lie above all the queued ones. */
  private readonly unsaved = new Set<Shown>();
  /** The keys of the edits that are on show in a space to which their records have moved. */
  readonly late = new Set<string>();
  private lastKey = "";
  /** Unsaved layers that hide the new copy of a record which has moved while an edit to it is being saved. */
  private veils: Shown[] = [];
  /** By record, an unsaved layer that shows it as the device last edited it: see `Database.steady`. */
  private readonly pins = new Map<string, Shown>();

  constructor(
    private readonly rows: Rows,
    private readonly bundle: Bundle,
    private user: string,
  ) {
    this.lenses = new Lenses(rows, bundle);
    this.restack();
  }

  space(name: string): SpaceView {
    return entry(this.spaces, name, () => {
      const view = new SpaceView(name, this.rows, this.lenses.of(name));
      view.invalidate(!mayRead(this.rows, name, this.user));
      return view;
    });
  }

  /** Starts an edit, to which the caller adds ops. It ends with `saved` or `discard`. */
  begin(space: string, version: number): Shown {
    const shown = this.show({ space, version, ops: [], seen: cursorOf(this.rows, space) });
    this.unsaved.add(shown);
    return shown;
  }

  /** Returns how much of the log the author of some ops can have seen, which is nothing of a withheld record. */
  seenBy(space: string, ops: readonly Op[]): number {
    let seen = Infinity;
    for (const op of this.pins.size > 0 ? ops : [])
      seen = Math.min(seen, this.pins.get(pinKey(space, op))?.layer.seen ?? Infinity);
    for (const arrival of this.rows.all(ARRIVALS).values()) {
      for (const { table, id } of arrival.space === space && !arrival.left ? ops : []) {
        const record = this.lenses.decode(this.rows.copy(space).table(table).get(id));
        const [view, shape] = [this.space(space), this.space(space).shape(table)];
        const isWithheld =
          arrival.keys.some((key) => key.table === table && key.id === id) ||
          (shape && view.isBelowWithheld(shape, record));
        if (isWithheld && record.born) seen = Math.min(seen, Math.floor(record.born / MAX_OPS) - 1);
      }
    }
    return seen;
  }

  /**
   * Returns the position at which some ops' ids stood for the records that are on show. That is the cursor, unless one
   * of them is pinned and may have left. No position will do if another has come since then.
   */
  reachedBy(space: string, ops: readonly Op[]): number {
    let [left, newest] = [Infinity, 0];
    for (const op of this.pins.size > 0 ? ops : []) {
      const pin = this.pins.get(pinKey(space, op));
      if (pin && this.mayHaveLeft(pin)) left = Math.min(left, pin.layer.seen);
      else newest = Math.max(newest, Math.floor(this.storedIn(space, op).born / MAX_OPS));
    }
    if (newest > left) throw invalid("one record has left the space, and another has come since");
    return left;
  }

  /** A pending record that has no identity is known by its id alone. */
  private mayHaveLeft({ view, layer }: Shown): boolean {
    const [op] = layer.ops;
    const record = op.carried!;
    return (!!record.origin || isLogged(record)) && !view.isUnder(layer, op, record);
  }

  private storedIn(space: string, { table, id }: Key) {
    return this.lenses.decode(this.rows.copy(space).table(table).get(id));
  }

  /** Goes on showing the records that an edit has updated just as they are now, whatever else changes them. */
  pin({ view, layer }: Shown): void {
    for (const op of layer.ops.filter(({ kind }) => kind === UPDATE)) {
      const [{ table, id }, key] = [op, pinKey(view.name, op)];
      const [record, earlier] = [view.record(table, id), this.pins.get(key)];
      const whole: Op = {
        kind: ARRIVE,
        table,
        id,
        sets: [],
        get carried() {
          return { ...record, cells: [...record.cells] }; // a later layer adds to them
        },
      };
      if (earlier) this.discard(earlier);
      const seen = earlier?.layer.seen ?? cursorOf(this.rows, view.name);
      const pin = this.show({ space: view.name, version: layer.version, ops: [whole], seen });
      this.pins.set(key, pin);
      this.unsaved.add(pin);
      view.refresh();
    }
  }

  unpin(): void {
    for (const pin of this.pins.values()) this.discard(pin);
    this.pins.clear();
  }

  saved(shown: Shown, key: string): void {
    this.unsaved.delete(shown);
    this.queued.set(key, shown);
    this.lastKey = key;
  }

  discard(shown: Shown): void {
    this.unsaved.delete(shown);
    shown.view.removeLayer(shown.layer);
    if (shown.held) this.veil();
  }

  /** Takes in writes that have reached the rows, and who the user now is. */
  update(writes: readonly RowWrite[], user: string): void {
    let restack = user !== this.user;
    if (restack) this.rows.deferred.finish();
    this.user = user;
    if (restack || writes.some(([bucket, key]) => key === "erasures" || bucket === FORMER))
      this.unpin();
    if (restack || writes.some(([bucket]) => bucket === READERS)) {
      for (const [name, view] of this.spaces) view.invalidate(!mayRead(this.rows, name, user));
    }
    restack ||= writes.some(([bucket, key]) => bucket === ARRIVALS || key === "erasures");
    if (writes.some(([bucket]) => [CATALOG, BUNDLES, FORMER].some((each) => each === bucket))) {
      this.lenses = new Lenses(this.rows, this.bundle);
      for (const view of this.spaces.values()) view.setLenses(this.lenses.of(view.name));
      restack = true;
    }
    for (const [bucket, key] of writes) {
      const space = changedCopy(bucket, key);
      if (space) this.spaces.get(space)?.invalidate();
      else if (bucket === QUEUE && !restack) restack = !this.updateEdit(key);
    }
    if (restack) this.restack();
    this.veil();
  }

  /** Once such an edit is in the queue, the store withholds the copy itself. */
  private veil(): void {
    for (const veil of this.veils) this.discard(veil);
    const { rows, lenses } = this;
    const stored = (space: string, { table, id }: Key) => rows.copy(space).table(table).get(id);
    const gone = [...this.unsaved].flatMap(({ view, layer, held = [] }) => {
      const missing = held.filter((key) => !stored(view.name, key)?.length);
      const left = held.filter((key) => key.identity !== storedIdentity(rows, view.name, key));
      if (left.length > 0 && layer.seen && !layer.gone) {
        layer.gone = left.map(({ table, id }) => `${table} ${id}`);
        layer.identities = left.map(({ identity }) => identity);
        view.noteMoving(layer);
      } else if (missing.length > 0 && !layer.moving) view.noteMoving(layer);
      return missing;
    });
    this.veils = [...(gone.length > 0 ? rows.all(SPACES).keys() : [])].map((space) => {
      const arrived = gone.filter((key) => lenses.decode(stored(space, key)).arrived);
      const ops = arrived.map(({ table, id }): Op => ({ table, id, kind: PURGE, sets: [] }));
      return this.show({ space, version: lenses.version, ops, seen: 0 });
    });
    for (const veil of this.veils) this.unsaved.add(veil);
  }

  /** Returns false if the edit should be on show, but not on top. */
  private updateEdit(key: string): boolean {
    const edit = this.rows.get(QUEUE, key);
    const shown = this.queued.get(key);
    if (this.late.has(key) || Object.keys(edit?.over ?? {}).length > 0) return false;
    if (edit && this.belongs(edit) && !this.isAbsorbed(edit)) {
      if (shown) {
        const { moving, gone } = shown.layer;
        if (shown.layer.waits && !edit.waits) return false;
        if (shown.layer.unmade?.length !== edit.unmade?.length) return false;
        return !moving === !(edit.away || edit.left) && gone?.length === edit.gone?.length;
      }
      if (key <= this.lastKey || this.unsaved.size > 0) return false;
      this.saved(this.show(edit), key);
    } else if (shown) {
      this.queued.delete(key);
      shown.view.removeLayer(shown.layer);
    }
    return true;
  }

  private belongs(edit: QueuedEdit): boolean {
    return isOwn(edit, this.user, this.rows.tab) && !edit.aside && this.lenses.canRead(edit);
  }

  /** Reports whether the records that are on show in an edit's own space hold it. */
  private isAbsorbed({ absorbed, inFormer, space }: QueuedEdit): boolean {
    return !!(absorbed || (inFormer && this.rows.get(FORMER, space)));
  }

  private restack(): void {
    for (const { view, layer } of [...this.queued.values(), ...this.unsaved]) {
      view.removeLayer(layer);
    }
    this.queued.clear();
    this.late.clear();
    for (const [key, { space, keys, left }] of this.rows.all(ARRIVALS)) {
      const ops = keys.map((each): Op => ({ ...each, kind: PURGE, sets: [] }));
      if (!left)
        this.queued.set(key, this.show({ space, version: this.lenses.version, ops, seen: 0 }));
    }
    for (const [key, edit] of this.rows.all(QUEUE)) {
      if (!this.belongs(edit)) continue;
      if (!this.isAbsorbed(edit)) this.saved(this.show(edit), key);
      for (const [space, indexes] of Object.entries(edit.over ?? {})) {
        if (space === edit.space && !this.isAbsorbed(edit)) continue;
        this.queued.set(`${key} ${space}`, this.show({ ...edit, space, seen: 0 }, indexes));
        this.late.add((this.lastKey = key));
      }
    }
    for (const shown of this.unsaved) {
      const { version, ops, seen } = shown.layer;
      shown.layer = shown.view.addLayer(version, ops, seen, shown.layer);
    }
  }

  /** Given indexes, it shows only those ops. */
  private show(
    edit: Pick<
      QueuedEdit,
      | "space"
      | "version"
      | "ops"
      | "seen"
      | "saw"
      | "gone"
      | "identities"
      | "away"
      | "left"
      | "erased"
      | "waits"
      | "loose"
      | "unmade"
    >,
    indexes?: readonly number[],
  ): Shown {
    const view = this.space(edit.space);
    const [ops, { erased }] = [edit.loose ? edit.ops.map(loosened) : edit.ops, edit];
    const shown = (indexes ?? (erased && [...ops.keys()]))?.filter((i) => !erased?.includes(i));
    const layer = view.addLayer(edit.version, shown?.map((i) => ops[i]) ?? ops, edit.seen, edit);
    layer.moving = edit.away || edit.left;
    layer.unmade = edit.unmade;
    return { view, layer };
  }
}
