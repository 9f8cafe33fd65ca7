// What has become of the device's edits: those pending, rejected, set aside and in conflict.
// All of it is read from the store, so it is the same in every tab and at every launch.

import { addTo, entry, equal, freeze, unlessSame } from "../base/data.js";
import { invalid } from "../base/errors.js";
import type { Editor } from "../edit/editor.js";
import type { RowWrite } from "../storage/storage.js";
import type { Bucket } from "../store/buckets.js";
import {
  BUNDLES,
  CATALOG,
  device,
  DISMISSED,
  FORMER,
  QUEUE,
  READERS,
  REJECTED,
} from "../store/layout.js";
import type { QueuedEdit, StoredRejection, WrittenEdit } from "../store/layout.js";
import {
  awaitsAccess,
  dismiss,
  dropSetAside,
  isOwn,
  isPending,
  setEditAside,
} from "../store/queue.js";
import { mayRead } from "../store/readers.js";
import { wrote } from "../store/rows.js";
import type { Store } from "../store/store.js";
import { describe, translate } from "../view/describe.js";
import type { Views } from "../view/views.js";
import { Conflicts } from "./conflicts.js";
import type { EditInfo, PendingEdit, RejectedEdit, SetAsideEdit, Verdict } from "./types.js";

/** An app that never reads a list must not have its changes pile up. */
const MAX_CHANGED = 4096;

/** A bucket as the app sees it. The list and its items keep their identity until they change. */
class Listing<Row extends object, Item extends { key: string }> {
  private items = new WeakMap<Row, Item | undefined>();
  /** The list's items, in its order. */
  private readonly listed = new Map<string, Item>();
  private lastKey = "";
  /** The keys of the rows that have changed since the last read. It is unset if any may have. */
  private changed?: Set<string>;
  private list: readonly Item[] = Object.freeze([]);

  constructor(
    private readonly store: Store,
    readonly bucket: Bucket<Row>,
    /** Returns nothing for a row that the app should not see. */
    private readonly present: (key: string, row: Row) => Item | undefined,
  ) {}

  read(): readonly Item[] {
    const { changed, listed, items } = this;
    if (changed?.size === 0) return this.list;
    const rows = this.store.rows.all(this.bucket);
    const take = (key: string) => {
      const row = rows.get(key);
      if (row && !items.has(row)) items.set(row, this.present(key, row));
      const item = row && items.get(row);
      const isInPlace = !item || listed.has(key) || key > this.lastKey;
      if (item) listed.set(key, item);
      else listed.delete(key);
      if (item && key > this.lastKey) this.lastKey = key;
      return isInPlace;
    };
    this.changed = undefined;
    if (!changed || ![...changed].every(take)) {
      listed.clear();
      for (const key of rows.keys()) take(key);
    }
    this.changed = new Set();
    return (this.list = unlessSame([...listed.values()], this.list));
  }

  /** Without a key, every item is made again. */
  expire(key?: string): void {
    if (key) this.changed?.add(key);
    else this.items = new WeakMap();
    if (!key || (this.changed?.size ?? 0) > MAX_CHANGED) this.changed = undefined;
  }
}

export class Ledger {
  readonly pending: Listing<QueuedEdit, PendingEdit>;
  readonly rejected: Listing<StoredRejection, RejectedEdit>;
  readonly setAside: Listing<QueuedEdit, SetAsideEdit>;
  readonly conflicts: Conflicts;

  /** Goes up whenever one of the lists may have changed. */
  revision = 0;

  private forgotten: number;
  private counted?: { revision: number; unsent: Readonly<Record<string, number>> };
  private readonly awaited = new Map<
    string,
    { promise: Promise<Verdict>; give(v: Verdict): void }
  >();

  constructor(
    private readonly store: Store,
    private readonly views: Views,
    private user: string,
    private readonly editor: Editor,
    private readonly follows: (space: string) => boolean,
  ) {
    this.forgotten = device(store.rows).forgotten;
    this.pending = new Listing(store, QUEUE, (key, row) => this.presentPending(key, row));
    this.rejected = new Listing(store, REJECTED, (key, row) => this.presentRejected(key, row));
    this.setAside = new Listing(store, QUEUE, (key, row) => this.presentSetAside(key, row));
    this.conflicts = new Conflicts(store, views, editor, user);
  }

  /** Returns how many edits each user has that are pending, set aside or waiting for access. */
  get unsent(): Readonly<Record<string, number>> {
    if (this.counted?.revision === this.revision) return this.counted.unsent;
    const { rows } = this.store;
    const counts = new Map([...rows.backlog.unsent].filter(([, count]) => count > 0));
    for (const [, { user }] of rows.filtered(REJECTED, awaitsAccess)) addTo(counts, user);
    const unsent = freeze(Object.fromEntries(counts));
    const before = this.counted?.unsent;
    this.counted = { revision: this.revision, unsent: equal(unsent, before) ? before! : unsent };
    return this.counted.unsent;
  }

  /** The edit must have no verdict yet. */
  verdict(key: string): Promise<Verdict> {
    return entry(this.awaited, key, () => {
      let give!: (verdict: Verdict) => void;
      return { promise: new Promise<Verdict>((resolve) => (give = resolve)), give };
    }).promise;
  }

  /** Takes in writes that have reached the rows, and who the user now is. */
  update(writes: readonly RowWrite[], user: string): void {
    const all = user !== this.user || wrote(writes, CATALOG, BUNDLES, READERS, FORMER);
    this.user = user;
    if (this.conflicts.update(writes, user)) this.revision++;
    for (const listing of [this.pending, this.rejected, this.setAside]) {
      if (!all && !wrote(writes, listing.bucket)) continue;
      if (all) listing.expire();
      for (const write of writes) if (write[0] === listing.bucket) listing.expire(write[1]);
      this.revision++;
    }
    const { forgotten } = device(this.store.rows);
    const certain = forgotten === this.forgotten;
    this.forgotten = forgotten;
    for (const { 0: bucket, 1: key } of this.awaited.size > 0 ? writes : []) {
      if (bucket === QUEUE || bucket === REJECTED) this.settle(key, certain);
    }
  }

  /**
   * An edit that has left the queue, and no trace of a rejection, was applied. That is not `certain`
   * if these writes sum up many commits, and some traces have gone. No verdict beats a wrong one.
   */
  private settle(key: string, certain: boolean): void {
    const queued = this.store.rows.get(QUEUE, key);
    if (queued && !queued.applied && !queued.quiet) return;
    const rejected = this.store.rows.get(REJECTED, key) ?? this.store.rows.get(DISMISSED, key);
    const verdict: Verdict = rejected
      ? { status: "rejected", code: rejected.code, reason: rejected.reason }
      : { status: "applied" };
    if (queued || rejected || certain) this.awaited.get(key)?.give(verdict);
    this.awaited.delete(key);
  }

  private presentEdit(key: string, edit: WrittenEdit): EditInfo {
    const { space, version, time } = edit;
    const writer = this.views.lenses.writer(edit);
    const view = this.views.space(space);
    return {
      key,
      space,
      version,
      time,
      ops: freeze(writer ? edit.ops.map((op) => describe(writer, version, op)) : []),
      translate() {
        view.refresh();
        const ops = view.lenses.canRead(edit) ? edit.ops : [];
        return freeze(ops.flatMap((op) => translate(view, version, op)));
      },
    };
  }

  /** An applied edit stays listed while a feed has yet to bring its record, so that the work is never out of sight. */
  private awaitsRecord(key: string, { applied, space }: QueuedEdit): boolean {
    const decider = applied?.space ?? space;
    if (!applied || !this.follows(decider)) return false;
    return mayRead(this.store.rows, decider, this.user) && this.views.replica.lacksRecordFor(key);
  }

  private presentPending(key: string, edit: QueuedEdit): PendingEdit | undefined {
    if (!isOwn(edit, this.user, this.store.rows.tab)) return undefined;
    if (edit.quiet || !(isPending(edit) || this.awaitsRecord(key, edit))) return undefined;
    return {
      ...this.presentEdit(key, edit),
      verdict: edit.applied ? Promise.resolve({ status: "applied" }) : this.verdict(key),
      unpublished: !this.views.lenses.isPublished(edit),
      setAside: async () => {
        if (this.views.lenses.isPublished(edit)) {
          throw invalid(`version ${edit.version} is published, so the edit will get a verdict`);
        }
        await this.store.transact((tx) => setEditAside(tx, key));
      },
    };
  }

  private presentSetAside(key: string, edit: QueuedEdit): SetAsideEdit | undefined {
    if (!isOwn(edit, this.user, this.store.rows.tab) || !edit.aside) return undefined;
    return {
      ...this.presentEdit(key, edit),
      reason: edit.aside,
      dismiss: () => this.store.transact((tx) => dropSetAside(tx, key)),
      resend: async () => (await this.editor.resend([key]))[0],
    };
  }

  private presentRejected(key: string, edit: StoredRejection): RejectedEdit | undefined {
    if (!isOwn(edit, this.user)) return undefined;
    return {
      ...this.presentEdit(key, edit),
      code: edit.code,
      reason: edit.reason,
      ...(edit.reapplied && { reapplied: true }),
      dismiss: () => this.store.transact((tx) => void dismiss(tx, key)),
      retry: () => this.editor.retry(key),
    };
  }
}
