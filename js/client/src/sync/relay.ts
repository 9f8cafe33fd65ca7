// Sends the queue to a cluster that has been restored, while the storage has no room to record that.
//
// The server takes no edit until the device names the new epoch. So the device makes a copy of its rows in memory, takes
// up the restore there, and connects with that copy, which follows no space. It sends just what the store will send once
// it has room, and the server decides each edit once. So it does no harm that all else which the copy learns is forgotten.

import type { Version } from "../lens/index.js";
import type { OpenStorage } from "../storage/storage.js";
import { device, QUEUE } from "../store/layout.js";
import { undecided } from "../store/queue.js";
import { changeEpoch } from "../store/restore.js";
import { Store } from "../store/store.js";
import { carry, type Carried } from "./session.js";

export class Relay {
  readonly carried: Carried;

  private constructor(
    private readonly original: Store,
    readonly store: Store,
    private readonly user: string,
    private readonly revision: number,
  ) {
    this.carried = carry(store.rows, user);
  }

  static async open(original: Store, user: string, epoch: number, known: Version[]) {
    const { revision } = original;
    const rows = [...original.rows];
    const storage: OpenStorage = {
      load: async () => ({ revision, rows }),
      commit: async (expected) => expected,
      close: async () => {},
    };
    const store = await Store.open({ open: async () => storage });
    store.rows.tab = original.rows.tab;
    await store.transact((tx) => changeEpoch(tx, epoch, known));
    return new Relay(original, store, user, revision);
  }

  /** Reports whether it can go on from where it was. */
  isFor(user: string, epoch: number): boolean {
    const isSame = user === this.user && epoch === device(this.store.rows).epoch;
    return isSame && this.revision === this.original.revision;
  }

  get isDone(): boolean {
    return !!undecided(this.store.rows, this.user)[Symbol.iterator]().next().done;
  }

  /** Returns the keys of the stored edits that the restored cluster has applied. */
  applied(): string[] {
    return [...this.original.rows.all(QUEUE).keys()].filter(
      (key) => this.store.rows.get(QUEUE, key)?.applied,
    );
  }
}
