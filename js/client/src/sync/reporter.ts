// What one connection tells operators of the work that the device holds. It decides nothing.

import { QUEUE, REJECTED, UPLOADS } from "../store/layout.js";
import { isOwn, isPending } from "../store/queue.js";
import type { Rows } from "../store/rows.js";
import { TALLIES, type Tally, type WorkReport } from "../wire/frames.js";

/** The least time between two counts of the work of a device that is not synced. */
const RECOUNT_MS = 10_000;
const MAX_NUMBER = 2 ** 32 - 1;

export class Reporter {
  private last?: WorkReport;
  private countedAt = 0;
  private sizes = "";
  private hasSynced = false;

  constructor(
    private readonly rows: Rows,
    private readonly user: string,
  ) {}

  /** Returns the report that goes behind the Hello. */
  first(): WorkReport {
    return (this.last = this.count(false));
  }

  /** Returns a report if the device stands otherwise than it last said. `now` counts from dialling. */
  due(now: number, synced: boolean): WorkReport[] {
    const { rows, last } = this;
    const sizes = `${rows.all(REJECTED).size} ${rows.all(UPLOADS).size}`;
    const hasNews = synced && (!last?.synced || sizes !== this.sizes);
    if (!hasNews && now - this.countedAt < RECOUNT_MS) return [];
    this.countedAt = now;
    this.sizes = sizes;
    const report = (this.last = this.count(synced));
    if (synced && !this.hasSynced) report.took = Math.min(Math.floor(now) + 1, MAX_NUMBER);
    this.hasSynced ||= synced;
    const isSame =
      last?.synced === synced && TALLIES.every((name) => last[name].count === report[name].count);
    return isSame ? [] : [report];
  }

  private count(synced: boolean): WorkReport {
    const { rows, user } = this;
    const now = Date.now();
    const report = { kind: "report", synced, took: 0 } as WorkReport;
    for (const name of TALLIES) report[name] = { count: 0, age: 0 };
    const add = (tally: Tally, { time }: { time?: number }) => {
      const age = Math.floor((now - (time || now)) / 1000);
      tally.count++;
      tally.age = Math.min(Math.max(tally.age, age), MAX_NUMBER);
    };
    for (const edit of rows.all(QUEUE).values()) {
      const own = isOwn(edit, user, rows.tab);
      if (isPending(edit) && !edit.quiet) add(own ? report.pending : report.othersPending, edit);
      else if (edit.aside && own) add(report.rejected, edit);
    }
    for (const edit of rows.all(REJECTED).values())
      if (isOwn(edit, user) && !edit.reapplied) add(report.rejected, edit);
    for (const upload of rows.all(UPLOADS).values())
      if (!upload.repeats) add(isOwn(upload, user) ? report.files : report.othersFiles, upload);
    return report;
  }
}
