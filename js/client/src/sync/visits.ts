// Erasures in the spaces of which a device keeps a copy that no tab follows.
//
// After each barrier the device asks where each had its last erasure. If that is past its copy, it follows the space
// until it has got there. `synced()` waits for that.

import type { Readable } from "../store/buckets.js";
import { SPACES } from "../store/layout.js";
import { mayRead } from "../store/readers.js";
import type { Erased } from "../wire/frames.js";

export class Visits {
  private readonly unasked = new Set<string>();
  /** By space, the position that its copy must reach. */
  private readonly due = new Map<string, number>();

  constructor(
    private readonly rows: Readable,
    private readonly user: string,
  ) {}

  get areOver(): boolean {
    return this.unasked.size + this.due.size === 0;
  }

  /** Has each space asked about again. */
  renew(): void {
    for (const [space] of this.rows.all(SPACES)) this.unasked.add(space);
  }

  question(hasFeed: (space: string) => boolean): Erased | undefined {
    for (const space of this.unasked) {
      this.unasked.delete(space);
      if (!hasFeed(space) && mayRead(this.rows, space, this.user))
        return { kind: "erased", id: 0, space, records: [] };
    }
    return undefined;
  }

  hear({ space, last }: Erased): void {
    if (last) this.due.set(space, last);
  }

  /** Returns the space to follow now, if there is one. */
  next(isDenied: (space: string) => boolean): string[] {
    for (const [space, last] of this.due) {
      const isBehind = (this.rows.get(SPACES, space)?.cursor ?? Infinity) < last;
      if (isBehind && !isDenied(space)) return [space];
      this.due.delete(space);
    }
    return [];
  }
}
