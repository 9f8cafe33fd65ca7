// What earlier saves from one view have done, since a form may be saved from it again. A save that has failed, has only been
// rehearsed or has been rejected has done nothing.

import { entry } from "../base/data.js";

/** Reports whether a call's writes have been made, and are not known to have failed. */
export type Stands = () => boolean;

export class Memo<T> {
  private readonly notes = new WeakMap<object, Map<unknown, [T, Stands][]>>();

  add(view: object, key: unknown, note: T, stands: Stands): void {
    entry(this.about(view), key, () => []).push([note, stands]);
  }

  /** Returns the notes of the calls that stand, oldest first. A call must ask before it adds any. */
  of(view: object, key: unknown): T[] {
    const standing =
      this.about(view)
        .get(key)
        ?.filter(([, stands]) => stands()) ?? [];
    this.about(view).set(key, standing);
    return standing.map(([note]) => note);
  }

  private about(view: object) {
    return entry(this.notes, view, () => new Map<unknown, [T, Stands][]>());
  }
}
