// Erasures in the spaces of which a device keeps a copy that no tab follows.
//
// With each barrier the device asks where each had its last erasure. If that is past its copy, it follows the space
// until it has got there. `synced()` waits for that.

import type { Readable } from "../store/buckets.js";
import { SPACES } from "../store/layout.js";
import { mayRead } from "../store/readers.js";
import type { Erased } from "../wire/frames.js";

export class Visits {
  private readonly unasked = new Set<string>();
  /** Those that have been asked about since the last barrier was sent. */
  private readonly asked = new Set<string>();
  /** By space, the position that its copy must reach. */
  private readonly due = new Map<string, number>();

  constructor(
    private readonly rows: Readable,
    private readonly user: string,
  ) {}

  get areOver(): boolean {
    return this.unasked.size + this.due.size === 0;
  }

  /** Forgets what has been asked, since a new barrier needs new answers. */
  renew(): void {
    this.asked.clear();
  }

  /** Has each space asked about that has not been since then. */
  complete(): void {
    for (const [space] of this.rows.all(SPACES))
      if (!this.asked.has(space)) this.unasked.add(space);
  }

  question(hasFeed: (space: string) => boolean): Erased | undefined {
    for (const space of this.unasked) {
      this.unasked.delete(space);
      if (hasFeed(space) || !mayRead(this.rows, space, this.user)) continue;
      this.asked.add(space);
      return { kind: "erased", id: 0, space, records: [] };
    }
    return undefined;
  }

  hear({ space, last }: Erased): void {
    if (last) this.due.set(space, last);
  }

  /** Returns the spaces to follow now: as many as there is room for, and at least one. */
  next(isDenied: (space: string) => boolean, room: number): string[] {
    for (const [space, last] of this.due) {
      const isBehind = (this.rows.get(SPACES, space)?.cursor ?? Infinity) < last;
      if (!isBehind || isDenied(space)) this.due.delete(space);
    }
    return [...this.due.keys()].slice(0, Math.max(room, 1));
  }
}
