// Does ahead of time, a slice at a time, what the first query after a download or a launch would
// otherwise do all at once: it indexes new chunks, reads the columns that the app has used before,
// builds each table's hash index, and runs the live queries that have no limit. Nothing depends on it
// but the screen's smoothness.

import { Pace } from "../base/pace.js";
import { CHUNK_BYTES } from "../store/chunk.js";
import { bodies, indexes, QUERIED, SPACES, STAGED } from "../store/layout.js";
import type { Transaction } from "../store/rows.js";
import type { Store } from "../store/store.js";
import type { LiveQuery } from "./space-view.js";
import type { Views } from "./views.js";

/** So few records are left to the next query, and the index of so small a chunk is not saved. */
const NEGLIGIBLE_BYTES = CHUNK_BYTES / 4;
/** How many indexes one commit saves. */
const INDEXES_PER_COMMIT = 32;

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
  private readonly pace = new Pace();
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
    const installed = this.tasks().filter(({ staged }) => !staged);
    return size(installed) > CHUNK_BYTES || this.slowQueries().length > 0;
  }

  /** Resolves once the first query of a launch will be quick. */
  async start(): Promise<void> {
    this.update();
    await this.working;
    for (const space of this.store.rows.all(SPACES).keys()) {
      await this.inSlices(this.views.space(space).readEdited()).catch(this.onError);
    }
  }

  /** Follows a change to the records or the lenses. */
  update(): void {
    if (this.working) return;
    if (size(this.tasks()) <= NEGLIGIBLE_BYTES && this.slowQueries().length === 0) return;
    this.working = this.work()
      .catch(this.onError)
      .finally(() => {
        this.working = undefined;
        this.save();
        this.onDone();
      });
  }

  /** Asks the store to save what has been built. */
  stop(): void {
    this.stopped = true;
    this.save();
  }

  private async work(): Promise<void> {
    await undefined; // the commit that brought the chunks goes on first
    await this.index();
    // If records arrive so fast that this has to start again, the query is left to do it on the spot.
    for (const query of this.slowQueries()) {
      await this.inSlices(query.prepare()).catch(() => {}); // the app's filter throws again when it is read
      await this.index();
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
        await this.pace.spend(start);
      }
    }
  }

  private tasks(): Task[] {
    const { rows } = this.store;
    const tasks: Task[] = [];
    for (const space of rows.all(SPACES).keys()) {
      const [copy, from] = [rows.copy(space), rows.get(STAGED, space)?.from];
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
          tasks.push({ bytes: chunk.size, staged, run: () => columns.prepare(chunk) });
        }
      }
    }
    return tasks;
  }

  /** If this fails, as when the storage is full, the next launch builds the indexes again. */
  private save(): void {
    const commit = (step: (tx: Transaction) => void) => this.store.grow(step).catch(() => {});
    for (const space of this.store.rows.all(SPACES).keys()) {
      if (this.store.rows.copy(space).chunks.every((c) => c.size < NEGLIGIBLE_BYTES)) continue;
      const { signature } = this.views.space(space).lenses;
      for (const columns of this.views.space(space).allColumns()) {
        const unsaved = [...columns.unsaved];
        columns.unsaved.clear();
        while (unsaved.length > 0) {
          const batch = unsaved.splice(0, INDEXES_PER_COMMIT);
          void commit((tx) => saveIndexes(tx, space, signature, batch));
        }
        const paths = [...columns.queried];
        if (paths.length > 0) void commit((tx) => tx.put(QUERIED, columns.shape.name, { paths }));
      }
    }
  }
}

function size(tasks: Task[]): number {
  return tasks.reduce((sum, { bytes }) => sum + bytes, 0);
}

/** The indexes of other versions go, since an app seldom returns to one. */
function saveIndexes(
  tx: Transaction,
  space: string,
  signature: string,
  batch: [string, Uint8Array][],
) {
  for (const [key] of tx.all(indexes(space))) {
    if (key.split(" ")[1] !== signature) tx.delete(indexes(space), key);
  }
  for (const [key, index] of batch) {
    if (tx.get(bodies(space), key.split(" ")[0])) tx.put(indexes(space), key, index);
  }
}
