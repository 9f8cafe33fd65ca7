// Stores what makes the next launch quick, whatever the size of the store: each large space's outline, the fronts of the app's first
// queries, and an index of a long queue. All three are caches that stay right as they age. A launch only has more to do beside them.

import { entry } from "../base/data.js";
import { Pace } from "../base/pace.js";
import { randomName } from "../base/random.js";
import { belowTopic, recordsOf, recordTopic, slotsOf, slotTopic } from "../replica/pending.js";
import { bodies, DAMAGED, FRONTS, OUTLINES, QUEUE, QUEUE_INDEX, SPACES } from "../store/layout.js";
import { VERDICTS, type OwnOp } from "../store/layout.js";
import { encodeOutline, Outline } from "./outline.js";
import type { Transaction } from "../store/rows.js";
import type { Store } from "../store/store.js";
import { encodeQueueIndex, entryFor, lastIndexed, OWNERLESS } from "./unread.js";
import { MAX_SPAN } from "../store/unread.js";
import { frontsOf, MAX_FRONTS, type Front } from "./front.js";
import { editedIn, findEdited, stampOf } from "./edited.js";
import type { Columns } from "../view/columns.js";
import type { SpaceView } from "../view/space-view.js";
import type { Views } from "../view/views.js";

/** A space with fewer large chunks is quick to open without notes. */
const MIN_CHUNKS = 8;
/** A launch takes about 3 ms for so many records or edits that are newer than its notes. */
const MIN_NEWS = 64;
/** A shorter queue has no index. */
const MIN_EDITS = 256;
/** Notes are made once there has been no commit for so long, and otherwise at most this often. */
const [LULL_MS, INTERVAL_MS] = [1000, 30_000];
/** Of all spaces and collections. */
const MAX_STORED_FRONTS = 4 * MAX_FRONTS;

type Note = (tx: Transaction) => void;

export class LaunchNotes {
  private timer?: ReturnType<typeof setTimeout>;
  private lastMade = -Infinity;
  private waitingSince?: number;
  /** By collection, whether a query with no front had needed its edited records when notes were first made. */
  private readonly neededEdited = new WeakMap<Columns, boolean>();
  private stopped = false;

  constructor(
    private readonly store: Store,
    private readonly views: Views,
  ) {}

  update(): void {
    if (this.stopped) return;
    const now = performance.now();
    const latest = (this.waitingSince ??= now) + INTERVAL_MS;
    const due = Math.min(Math.max(now + LULL_MS, this.lastMade + INTERVAL_MS), latest);
    clearTimeout(this.timer);
    this.timer = setTimeout(() => void this.make(() => this.stopped), due - now);
    (this.timer as { unref?(): void }).unref?.();
  }

  stop(): Promise<void> {
    this.stopped = true;
    clearTimeout(this.timer);
    return this.make();
  }

  /** It never fails, since a launch can do without. Notes are not worth the last of a storage's room. */
  private async make(stopped = () => false): Promise<void> {
    const notes: Note[] = [];
    this.waitingSince = undefined;
    try {
      await new Pace().run(this.gather(notes), stopped);
      if (notes.length === 0 || stopped() || this.store.failure) return;
      this.lastMade = performance.now();
      await this.store.offer((tx) => notes.forEach((note) => note(tx)));
    } catch {
      // The next commit has it try again.
    }
  }

  private *gather(notes: Note[]): Generator<void> {
    const { rows } = this.store;
    const index = yield* this.indexQueue(notes);
    for (const space of rows.all(SPACES).keys()) {
      if (rows.all(bodies(space)).size < MIN_CHUNKS) continue;
      const isSound = (tx: Transaction) => !rows.damaged.has(space) && !tx.get(DAMAGED, space);
      const add = (note?: Note) => note && notes.push((tx) => isSound(tx) && note(tx));
      const outline = Outline.of(rows.get(OUTLINES, space));
      const news = rows.copy(space).installed.filter(({ key }) => !outline?.has(key));
      const isOld = news.reduce((sum, { count }) => sum + count, 0) >= MIN_NEWS;
      if (isOld) add((tx) => tx.put(OUTLINES, space, encodeOutline(rows.copy(space))));
      const view = this.views.space(space);
      for (const columns of view.allColumns())
        for (const front of frontsOf(columns).values())
          add(yield* this.noteOn(front, view, columns, isOld, index));
    }
  }

  /** Returns the note that stores a front, unless the stored one will do. `index` is the key of the queue's, if it has one. */
  private *noteOn(
    front: Front,
    view: SpaceView,
    columns: Columns,
    isOld: boolean,
    index?: string,
  ): Generator<void, Note | undefined> {
    const { rows, revision } = this.store;
    const { shape } = columns;
    const stored = rows.get(FRONTS, front.key);
    const stamp = stampOf(view, shape, index);
    // A launch must make the edited records' documents anyway if another of its first queries needs them.
    const wantsEdited = !!index && !entry(this.neededEdited, columns, () => columns.needsEdited);
    const isFresh = !isOld && stored && !front.isRemade;
    const hasEdited = !!editedIn(stored, stamp);
    if (isFresh && wantsEdited === hasEdited) return undefined;
    view.refresh();
    for (const _ of front.advance()) {
      yield;
      if (this.store.revision !== revision) return undefined; // that commit calls for notes again
    }
    const { horizon, entries, result } = front;
    const found = { rows: entries.map(([row]) => row), horizon };
    const edited = wantsEdited ? yield* findEdited(view, result, found, shape, index) : undefined;
    if (isFresh && !edited && !hasEdited) return undefined;
    return (tx) => {
      const isRight = front.horizon === horizon && stamp === stampOf(view, shape, index);
      const table = rows.copy(view.name).table(shape.slot);
      putFront(tx, front.key, front.encode(table, isRight ? edited : undefined));
    };
  }

  /** Returns the key of the index that the queue has, or is about to have. */
  private *indexQueue(notes: Note[]): Generator<void, string | undefined> {
    const { rows, storage } = this.store;
    const [present] = rows.all(QUEUE_INDEX).keys();
    // Only some storages can leave the edits on the disk.
    if (!storage.launch || rows.loaded(QUEUE).size < MIN_NEWS) return present;
    const edits = [...rows.all(QUEUE)];
    const [[first], [last]] = [edits[0], edits.at(-1)!];
    const isRecent = +last - +lastIndexed(present ?? "") < MIN_NEWS;
    if (edits.length < MIN_EDITS || isRecent || +last - +first >= MAX_SPAN) return present;
    const entries: number[] = [];
    for (const [key, edit] of edits) {
      if (edit.applied) return undefined; // the queue is on its way out
      for (const topic of [...topicsOf(edit.ops), ...(edit.user ? [] : [OWNERLESS])])
        entries.push(entryFor(topic, +last - +key));
      yield;
    }
    const [index, bytes] = [`${last} ${randomName()}`, encodeQueueIndex(entries)];
    notes.push((tx) => {
      const covered = [...rows.all(QUEUE)].filter(([key]) => key <= last);
      const isSame = covered.every(([, edit], i) => edit === edits[i]?.[1]);
      // A launch looks for shared verdicts only on the edits that it loads.
      if (!isSame || covered.length < edits.length || !tx.isEmpty(VERDICTS)) return;
      tx.clear(QUEUE_INDEX);
      tx.put(QUEUE_INDEX, index, bytes);
    });
    return index;
  }
}

/** If there are too many, some of the others go. */
function putFront(tx: Transaction, name: string, row?: Uint8Array): void {
  tx.put(FRONTS, name, row);
  const others = [...tx.all(FRONTS)].filter(([key]) => !tx.changed(FRONTS).includes(key));
  for (const [key] of others.slice(0, -MAX_STORED_FRONTS)) tx.delete(FRONTS, key);
}

/** Returns the topics under which `Pending` may ask for an edit. */
function topicsOf(ops: readonly OwnOp[]): Set<string> {
  const topics = new Set<string>();
  for (const op of ops) {
    for (const record of recordsOf(op)) {
      topics.add(recordTopic(record));
      for (const slot of slotsOf(op)) topics.add(slotTopic(record.table, slot));
    }
    if (op.under) topics.add(belowTopic(op.under));
  }
  return topics;
}
