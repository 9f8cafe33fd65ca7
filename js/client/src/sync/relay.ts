// Sends the queue to a cluster that has been restored, while the storage has no room to record that.
//
// The server takes no edit until the device names the new epoch. So the device makes a copy of its rows in memory, takes
// up the restore there, and connects with that copy, which follows no space. It sends just what the store will send once
// it has room, and the server decides each edit once. So it does no harm that all else which the copy learns is forgotten.

import type { Lenses } from "../replica/lenses.js";
import type { OpenStorage } from "../storage/storage.js";
import { device, QUEUE } from "../store/layout.js";
import { undecided } from "../store/queue.js";
import { changeEpoch } from "../store/restore.js";
import { Store } from "../store/store.js";
import type { ConnectionOptions } from "./connection.js";
import { carry, Session, type Carried } from "./session.js";

interface Original {
  store: Store;
  lenses(): Lenses;
}

type Connect = (
  session: Session,
  store: Store,
  instead: Partial<ConnectionOptions>,
) => Promise<unknown>;

export class Relay {
  private readonly carried: Carried;

  private constructor(
    private readonly original: Original,
    private readonly store: Store,
    private readonly user: string,
    private readonly epoch: number,
    private readonly revision: number,
  ) {
    this.carried = carry(store.rows, user);
  }

  /** Returns `last` if that can go on from where it was. */
  static async for(original: Original, user: string, epoch: number, last?: Relay): Promise<Relay> {
    if (last?.user === user && last.epoch === epoch && last.isCurrent) return last;
    const known = [...original.lenses().catalog.versions.values()];
    const { revision } = original.store;
    const rows = [...original.store.rows];
    const storage: OpenStorage = {
      load: async () => ({ revision, rows }),
      commit: async (expected) => expected,
      close: async () => {},
    };
    const store = await Store.open({ open: async () => storage });
    store.rows.tab = original.store.rows.tab;
    await store.transact((tx) => changeEpoch(tx, epoch, known));
    return new Relay(original, store, user, epoch, revision);
  }

  /** Uses one connection, and then discards from the real store what has got through. */
  async send(connect: Connect, hangUp: () => void): Promise<void> {
    const { store, lenses } = this.original;
    const session = new Session(this.store.rows, lenses, this.carried);
    const onProgress = () => {
      if (this.isDone || session.progress.blocked) hangUp();
    };
    if (!this.isDone)
      await connect(session, this.store, { wants: () => new Map(), isRelay: true, onProgress });
    if (store.canDiscard && this.isCurrent) await store.discard(this.applied(), this.epoch);
  }

  private get isCurrent(): boolean {
    return (
      this.epoch === device(this.store.rows).epoch && this.revision === this.original.store.revision
    );
  }

  private get isDone(): boolean {
    return !!undecided(this.store.rows, this.user)[Symbol.iterator]().next().done;
  }

  /** Returns the keys of the stored edits that the restored cluster has applied. */
  private applied(): string[] {
    return [...this.original.store.rows.all(QUEUE).keys()].filter(
      (key) => this.store.rows.get(QUEUE, key)?.applied,
    );
  }
}
