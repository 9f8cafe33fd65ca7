// The views of all spaces, kept in step with the store and with edits on their way to it.

import { entry } from "../data.js";
import type { Bundle } from "../lens/index.js";
import type { RowWrite } from "../storage/storage.js";
import { BUNDLES, CATALOG, cursorOf, QUEUE, READERS, type QueuedEdit } from "../store/layout.js";
import { Lenses } from "../store/lenses.js";
import { isOwn, isPending } from "../store/queue.js";
import { mayRead } from "../store/readers.js";
import { changedCopy, type Rows } from "../store/rows.js";
import { SpaceView, type Layer } from "./space-view.js";

/** An edit as a view shows it. */
export interface Shown {
  readonly view: SpaceView;
  layer: Layer;
}

export class Views {
  lenses: Lenses;

  private readonly spaces = new Map<string, SpaceView>();
  /** The queued edits that are on show, by key. They lie in the order of the queue. */
  private readonly queued = new Map<string, Shown>();
  /** Edits that are not yet in the store. They lie above all the queued ones. */
  private readonly unsaved = new Set<Shown>();
  private lastKey = "";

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
      const view = new SpaceView(name, this.rows, this.lenses);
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

  saved(shown: Shown, key: string): void {
    this.unsaved.delete(shown);
    this.queued.set(key, shown);
    this.lastKey = key;
  }

  discard(shown: Shown): void {
    this.unsaved.delete(shown);
    shown.view.removeLayer(shown.layer);
  }

  /** Takes in writes that have reached the rows, and who the user now is. */
  update(writes: readonly RowWrite[], user: string): void {
    let restack = user !== this.user;
    if (restack) this.rows.deferred.finish();
    this.user = user;
    if (restack || writes.some(([bucket]) => bucket === READERS)) {
      for (const [name, view] of this.spaces) view.invalidate(!mayRead(this.rows, name, user));
    }
    if (writes.some(([bucket]) => bucket === CATALOG || bucket === BUNDLES)) {
      this.lenses = new Lenses(this.rows, this.bundle);
      for (const view of this.spaces.values()) view.setLenses(this.lenses);
      restack = true;
    }
    for (const [bucket, key] of writes) {
      const space = changedCopy(bucket, key);
      if (space) this.spaces.get(space)?.invalidate();
      else if (bucket === QUEUE && !restack) restack = !this.updateEdit(key);
    }
    if (restack) this.restack();
  }

  /** Returns false if the edit should be on show, but not on top. */
  private updateEdit(key: string): boolean {
    const edit = this.rows.get(QUEUE, key);
    const shown = this.queued.get(key);
    if (edit?.pursuit || this.queued.has(`${key} moved`)) return false;
    if (edit && this.belongs(edit)) {
      if (shown) return true;
      if (key <= this.lastKey || this.unsaved.size > 0) return false;
      this.saved(this.show(edit), key);
    } else if (shown) {
      this.queued.delete(key);
      shown.view.removeLayer(shown.layer);
    }
    return true;
  }

  private belongs(edit: QueuedEdit): boolean {
    return isOwn(edit, this.user) && !edit.absorbed && !edit.aside && this.lenses.canRead(edit);
  }

  private restack(): void {
    for (const { view, layer } of [...this.queued.values(), ...this.unsaved]) {
      view.removeLayer(layer);
    }
    this.queued.clear();
    for (const [key, edit] of this.rows.all(QUEUE)) {
      if (this.belongs(edit)) this.saved(this.show(edit), key);
      if (edit.pursuit && isPending(edit) && this.belongs({ ...edit, absorbed: false })) {
        if (edit.pursuit.space === edit.space && !edit.absorbed) continue; // it has come back
        this.queued.set(`${key} moved`, this.show({ ...edit, ...edit.pursuit, seen: 0 }));
        this.lastKey = key;
      }
    }
    for (const shown of this.unsaved) {
      const { version, ops, seen } = shown.layer;
      shown.layer = shown.view.addLayer(version, ops, seen);
    }
  }

  private show({
    space,
    version,
    ops,
    seen,
  }: Pick<QueuedEdit, "space" | "version" | "ops" | "seen">): Shown {
    const view = this.space(space);
    return { view, layer: view.addLayer(version, ops, seen) };
  }
}
