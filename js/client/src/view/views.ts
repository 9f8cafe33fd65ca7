// The views of all spaces, kept in step with the replica.

import { entry } from "../base/data.js";
import type { Bundle, Key } from "../lens/index.js";
import type { Lenses } from "../replica/lenses.js";
import type { PendingOp } from "../replica/pending.js";
import { Replica, type Watcher } from "../replica/replica.js";
import type { RowWrite } from "../storage/storage.js";
import { isErasing, type Rows } from "../store/rows.js";
import { SpaceView, type Shortcuts } from "./space-view.js";

export class Views implements Watcher {
  readonly replica: Replica;
  readonly shortcuts: Shortcuts = {};

  private readonly spaces = new Map<string, SpaceView>();

  constructor(
    rows: Rows,
    bundle: Bundle,
    private user: string,
  ) {
    this.replica = new Replica(rows, bundle, user, this);
    this.replica.start();
  }

  get lenses(): Lenses {
    return this.replica.lenses;
  }

  space(name: string): SpaceView {
    return entry(
      this.spaces,
      name,
      () => new SpaceView(name, this.replica, this.spaces, this.shortcuts),
    );
  }

  /** Takes in writes that have reached the rows, and who the user now is. */
  update(writes: readonly RowWrite[], user: string): void {
    const forgets = user !== this.user ? "all" : isErasing(writes) && "erased";
    this.user = user;
    this.replica.update(writes, user);
    if (forgets) for (const view of this.spaces.values()) view.forget(forgets);
  }

  onRecord({ table, id }: Key): void {
    for (const view of this.spaces.values()) view.doubt(table, id);
    // A record that is not born yet shows wherever its parent does.
    for (const { address } of this.replica.pending.createsBelow({ table, id }))
      for (const view of this.spaces.values()) view.doubt(address.table, address.id);
  }

  onOp(part: PendingOp): void {
    for (const view of this.spaces.values()) view.advance(part);
  }

  onCopy(space: string): void {
    this.spaces.get(space)?.invalidate();
  }

  onEverything(): void {
    for (const view of this.spaces.values()) view.setLenses(this.lenses.of(view.name));
  }
}
