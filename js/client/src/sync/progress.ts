// How far a long download has got, for an app that shows it. It outlives a connection.

import { cursorOf, SPACES } from "../store/layout.js";
import type { Readable } from "../store/buckets.js";

/** How far a long transfer has got. The totals are estimates, and may change. */
export interface Transfer {
  /** A record of a snapshot counts as one edit. */
  readonly edits: { readonly done: number; readonly total: number };
  /** As they cross the link, which is compressed. */
  readonly bytes: { readonly done: number; readonly total: number };
}

export class Download {
  /** The spaces that are far behind: where each log ends, and how much was left at the last look. */
  private readonly behind = new Map<string, { head: number; left: number; paged: boolean }>();
  private edits = 0;
  private bytes = 0;

  /** The server has said how far a space's log has reached. */
  expect(space: string, head: number): void {
    this.behind.set(space, { left: 0, paged: false, ...this.behind.get(space), head });
  }

  received(bytes: number): void {
    if (this.behind.size > 0) this.bytes += bytes;
  }

  /** `lacking` is the rest of a frame that is coming in parts. */
  progress(
    rows: Readable,
    isDone: (space: string) => boolean,
    lacking: number,
  ): Transfer | undefined {
    let left = 0;
    for (const [space, was] of this.behind) {
      const cursor = cursorOf(rows, space);
      const download = rows.get(SPACES, space)?.download;
      const paged = download !== undefined;
      const done = isDone(space);
      const ahead = download ? download.total - download.received : cursor && was.head - cursor;
      const now = { head: was.head, left: done ? 0 : Math.max(ahead, 0), paged };
      // Until its first page has come, nobody knows that a space will be sent as records.
      this.edits += download && !was.paged ? download.received : Math.max(was.left - now.left, 0);
      left += now.left;
      if (done) this.behind.delete(space);
      else this.behind.set(space, now);
    }
    if (this.behind.size === 0) {
      this.edits = this.bytes = 0;
      return undefined;
    }
    const { edits, bytes } = this;
    const more = Math.max(lacking, edits && Math.round((bytes * left) / edits));
    return {
      edits: { done: edits, total: edits + left },
      bytes: { done: bytes, total: bytes + more },
    };
  }
}
