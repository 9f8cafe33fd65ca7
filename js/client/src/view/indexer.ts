// Does ahead of time, a slice at a time, what the first query after a download or a launch would
// otherwise do all at once: it indexes new chunks, builds each table's hash index, and runs the live
// queries that have no limit. Once the app is running, it also looks for damage, and replaces the
// indexes that other versions have built.

import { nextTask, Pace } from "../base/pace.js";
import { CHUNK_BYTES, SMALL_CHUNK_BYTES, type Chunk } from "../store/chunk.js";
import {
  bodies,
  chunks,
  FRONTS,
  indexes,
  QUERIED,
  ranges,
  SPACES,
  STAGED,
} from "../store/layout.js";
import type { Transaction } from "../store/rows.js";
import type { Store } from "../store/store.js";
import type { Columns } from "./columns.js";
import { readEdited } from "./scan.js";
import type { LiveQuery } from "./space-view.js";
import type { Views } from "./views.js";

/** So few records are left to the next query, and the index of so small a chunk is not saved. */
const NEGLIGIBLE_BYTES = SMALL_CHUNK_BYTES;
/** A launch does not wait for so many. They are those of small chunks, which the front of a first query has seen already. */
const LAUNCH_BYTES = 4 * CHUNK_BYTES;
/** How many indexes one commit saves. */
const INDEXES_PER_COMMIT = 32;
/** The app draws its first screen before every record is read to look for damage. */
const INSPECTION_DELAY_MS = 500;

interface Task {
  /** Of the records that it goes through. */
  bytes: number;
  /** They are of a download that is not installed yet. */
  staged: boolean;
  run(): unknown;
}

export class Indexer {
  /** Set while it has work. */
  private working?: Promise<void>;
  /** Of the installed records, as last counted. */
  private bytesLeft?: number;
  private readonly pace = new Pace();
  private inspection?: ReturnType<typeof setTimeout>;
  private later?: ReturnType<typeof setTimeout>;
  private stopped = false;

  constructor(
    private readonly store: Store,
    private readonly views: Views,
    private readonly onDone: () => void,
    /** A record that cannot be indexed must not keep the app from its other records, or its pending edits. */
    private readonly onError: (error: unknown) => void = console.error,
  ) {}

  /** Reports whether a query would now have much to do that this is about to. */
  get behind(): boolean {
    if (!this.working) return false;
    this.bytesLeft ??= size(this.tasks().filter(({ staged }) => !staged));
    return this.bytesLeft > CHUNK_BYTES || this.slowQueries().length > 0;
  }

  /** Resolves once the first query of a launch will be quick. */
  async start(): Promise<void> {
    const isLittle = !this.store.rows.isEmpty(FRONTS) && size(this.tasks()) <= LAUNCH_BYTES;
    if (!isLittle) this.update();
    await this.working;
    if (isLittle) this.later = setTimeout(() => this.update());
    await this.readEdited();
    // A return begins once the queue has been read, and an inspection would only hold it up.
    const { unread, deferred } = this.store.rows;
    void Promise.resolve(unread && deferred.idle?.then(() => this.readEdited())).then(() =>
      this.inspectLater(),
    );
  }

  /** Makes the documents that the app's usual queries cannot find in the index. */
  async readEdited(): Promise<void> {
    for (const space of this.store.rows.all(SPACES).keys())
      await this.inSlices(readEdited(this.views.space(space))).catch(this.onError);
  }

  /** Follows a change to the records or the lenses. */
  update(): void {
    this.bytesLeft = undefined;
    if (this.working) return;
    if (size(this.tasks()) <= NEGLIGIBLE_BYTES && this.slowQueries().length === 0) return;
    this.working = this.work()
      .catch(this.onError)
      .finally(() => {
        this.working = undefined;
        this.save(INDEXES_PER_COMMIT);
        this.inspectLater();
        this.onDone();
      });
  }

  /** Asks the store to save what has been built. */
  stop(): void {
    this.stopped = true;
    clearTimeout(this.inspection);
    clearTimeout(this.later);
    this.save();
  }

  private async work(): Promise<void> {
    await nextTask(); // the commit that brought the chunks has had this one
    if (this.stopped) return;
    await this.index();
    // If records arrive so fast that this has to start again, the query is left to do it on the spot.
    for (const query of this.slowQueries()) {
      await this.inSlices(query.prepare()).catch(() => {}); // the app's filter throws again when it is read
      await this.index();
    }
  }

  /** An inspection gives way to other work, and begins again after it. */
  private inspectLater(): void {
    const isBusy = () => this.stopped || !!this.working;
    // A query that needs the part which failed meets the error again.
    const inspect = () => this.pace.run(this.inspect(), isBusy).catch(() => {});
    clearTimeout(this.inspection);
    if (!this.stopped) this.inspection = setTimeout(inspect, INSPECTION_DELAY_MS);
  }

  private *inspect(): Iterator<void> {
    const { rows } = this.store;
    for (const space of rows.all(SPACES).keys()) {
      for (const chunk of rows.copy(space).chunks) {
        if (!rows.get(chunks(space), chunk.key)) continue;
        // Damage is best found while the device may still be online, and not when the record is wanted.
        if (!chunk.isSound()) rows.reportDamage(space);
        for (const columns of this.views.space(space).allColumns()) {
          if (columns.shape.slot === chunk.table) columns.prepare(chunk, true);
          if (columns.unsaved.size >= INDEXES_PER_COMMIT) this.save(0, [space]);
        }
        yield;
      }
      this.save(0, [space]);
    }
  }

  private inSlices(steps: Iterator<void>): Promise<void> {
    return this.pace.run(steps, () => this.stopped);
  }

  private slowQueries(): LiveQuery[] {
    const spaces = [...this.store.rows.all(SPACES).keys()];
    return spaces.flatMap((space) => [...this.views.space(space).live].filter(({ slow }) => slow));
  }

  private async index(): Promise<void> {
    for (let tasks; size((tasks = this.tasks())) > NEGLIGIBLE_BYTES;) {
      for (const task of tasks) {
        if (this.stopped) return;
        const start = performance.now();
        task.run();
        this.bytesLeft = undefined;
        await this.pace.spend(start);
      }
    }
  }

  private tasks(): Task[] {
    const { rows } = this.store;
    const tasks: Task[] = [];
    for (const space of rows.all(SPACES).keys()) {
      const copy = rows.copy(space);
      const from = rows.get(STAGED, space)?.from;
      for (const { size, table } of copy.unloaded()) {
        tasks.push({ bytes: size, staged: false, run: () => copy.load(table) });
      }
      // The end of a download applies the log to the staged records, and has to look them up.
      const download = from === undefined ? undefined : rows.staged(space).copy;
      for (const { size, table } of download?.unloaded() ?? []) {
        tasks.push({ bytes: size, staged: true, run: () => download!.load(table) });
      }
      for (const columns of this.views.space(space).allColumns()) {
        const { slot } = columns.shape;
        for (const chunk of copy.chunks) {
          if (chunk.table !== slot || columns.isReady(chunk)) continue;
          const staged = from !== undefined && chunk.key >= from;
          // By its turn the chunk may have been compacted away, and its records with it.
          const run = () => rows.get(chunks(space), chunk.key) && columns.prepare(chunk, staged);
          tasks.push({ bytes: chunk.size, staged, run });
        }
      }
    }
    return tasks;
  }

  /** If this fails, as when the storage is full, the next launch builds the indexes again. Fewer than `least` can wait. */
  private save(least = 0, spaces: Iterable<string> = this.store.rows.all(SPACES).keys()): void {
    const { store } = this;
    for (const space of spaces) {
      const all = this.views.space(space).allColumns();
      for (const columns of all) {
        if (columns.unsaved.size < least) continue;
        const unsaved = [...columns.unsaved].filter(({ size }) => size >= NEGLIGIBLE_BYTES);
        columns.unsaved.clear();
        while (unsaved.length > 0) {
          const batch = unsaved.splice(0, INDEXES_PER_COMMIT);
          const release = () => batch.forEach((chunk) => (columns.state(chunk).built = undefined));
          store.grow((tx) => saveIndexes(tx, space, all, columns, batch), release).catch(() => {});
        }
        const paths = columns.used;
        if (paths.length > 0 && store.rows.all(bodies(space)).size > 0)
          store.grow((tx) => tx.put(QUERIED, columns.shape.name, { paths })).catch(() => {});
      }
    }
  }
}

function size(tasks: Task[]): number {
  return tasks.reduce((sum, { bytes }) => sum + bytes, 0);
}

/** The indexes that are of no use to this version go, since an app seldom returns to another. */
function saveIndexes(
  tx: Transaction,
  space: string,
  all: Columns[],
  columns: Columns,
  batch: Chunk[],
) {
  [indexes(space), ranges(space)].forEach((bucket, part) => {
    for (const [key] of tx.all(bucket))
      if (!all.some(({ suffix }) => key.endsWith(suffix))) tx.delete(bucket, key);
    for (const chunk of batch) {
      const row = columns.state(chunk).built?.[part];
      if (row && tx.get(chunks(space), chunk.key)) tx.put(bucket, chunk.key + columns.suffix, row);
    }
  });
}
