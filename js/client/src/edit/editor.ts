// From a call to the queue.
//
// An edit shows at once, so that the next call builds on it, and the call resolves when it is on
// disk. Edits made while one commit is under way share the next. If a commit fails, every edit that
// is not yet saved fails with it, since any of them may have been built on one that failed.

import { ShapeshiftError } from "../errors.js";
import { afterRestore, decide, MAX_OPS, repeated, withCursor } from "../lens/index.js";
import { disputes, disputing, readBefore, SEQ_SPAN, type Op, type Slot } from "../lens/index.js";
import { randomNumber } from "../random.js";
import {
  cursorOf,
  device,
  FORMER,
  FORMER_CURSOR,
  QUEUE,
  type QueuedEdit,
  type WrittenEdit,
} from "../store/layout.js";
import { fromBefore } from "../store/meant.js";
import { asWritten, dismiss, enqueue } from "../store/queue.js";
import { withAllRoom } from "../store/repair.js";
import type { Readable, Transaction } from "../store/rows.js";
import type { Store } from "../store/store.js";
import {
  hasParentMovedIn,
  heldRecords,
  noteLateEdit,
  showAgain,
  type Held,
} from "../sync/arrivals.js";
import type { Edit, Verdict } from "../types.js";
import { writesSeenBy } from "../view/sight.js";
import type { Shown, Views } from "../view/views.js";
import { fitsWhole } from "../wire/bodies.js";
import { MAX_EDIT_BYTES } from "../wire/frames.js";
import { lessBrought } from "./brought.js";
import { coveredWrites } from "./covered.js";
import {
  afterOwn,
  following,
  PendingWrites,
  shownSince,
  type Followed,
  type Sight,
} from "./follows.js";
import { stillHeard, withHeard } from "./heard.js";
import { withMeant } from "./meant.js";
import type { Form } from "./form.js";

/** Adds ops to the edit that is being made. `form` is given if they rest on an older view, or if their records have gone. */
export type Write = (
  ops: readonly Op[],
  form?: Partial<Pick<Form, "seen" | "mayShowLost" | keyof Sight> & Pick<WrittenEdit, "gone">>,
) => void;

/** An edit that is about to be queued, and the queued edits that it followed when it was made. */
interface Made {
  edit: WrittenEdit;
  followed?: Followed;
  /** The records that it needs and that its space then held. One may move while it is being saved. It is unset if the edit is made again. */
  held?: Held[];
}

interface Unsaved extends Made {
  shown: Shown;
  /** Of the device when the edit was made. Its `seen` means nothing after another. */
  restores: number;
  resolve(edit: Edit): void;
  reject(error: unknown): void;
}

/** How this launch numbers its edits. It is replaced, never reset. */
interface Numbering {
  launch: number;
  user: string;
  restores: number;
  last: Map<string, number>;
}

/** An op does not if it is from before a restore, or may say that it rests on a create whose id was taken. */
const goesById = (op: Op) =>
  readBefore(op) === undefined && !op.follows?.some(([, seq]) => seq >= SEQ_SPAN);

export interface EditorOptions {
  store: Store;
  views: Views;
  user(): string;
  /** Reports whether this tab's edits belong to whoever signs in next. */
  awaitsUser(): boolean;
  verdict(key: string): Promise<Verdict>;
  /** The views have changed, and the store has not. */
  onChange(): void;
}

export class Editor {
  private unsaved: Unsaved[] = [];
  private saving = false;
  private lastSave: Promise<unknown> = Promise.resolve();
  private numbering?: Numbering;
  private pendingWrites?: PendingWrites;
  private building = false;
  private closed = false;
  /** How many calls of `steady` have not ended. */
  private steadying = 0;

  constructor(private readonly options: EditorOptions) {}

  /** Reports whether any edit has yet to reach the store. */
  get busy(): boolean {
    return this.unsaved.length > 0;
  }

  /** Makes one edit of all that `build` writes. If it throws, the edit leaves no trace. */
  async edit(
    space: string,
    build: (write: Write) => void,
    version = this.options.views.lenses.version,
  ): Promise<Edit> {
    const { store, views, onChange } = this.options;
    if (this.closed) throw new ShapeshiftError("closed", "the database is closed");
    const sight = { missed: new Set<number>(), covered: new Set<number>(), cursor: 0 };
    const shown = this.build(space, build, version, sight);
    const { seen } = shown.layer;
    let ops: readonly Op[] = shown.layer.ops;
    // A record that is held steady or withheld may not be the one that the device has heard of since.
    if (Math.min(sight.cursor, views.seenBy(space, ops)) === cursorOf(store.rows, space))
      ops = withHeard(shown.view, ops);
    if (seen < sight.cursor) ops = ops.map((op) => withCursor(op, sight.cursor));
    if (ops.length === 0) return { verdict: Promise.resolve({ status: "applied" }) };

    const user = this.options.user();
    const fingerprint = views.lenses.fingerprintOf(version);
    const edit: WrittenEdit = { space, user, version, fingerprint, seen, ops, time: Date.now() };
    if (this.options.awaitsUser()) edit.unnamed = store.rows.tab;
    if (shown.layer.gone) edit.gone = shown.layer.gone;
    if (hasParentMovedIn(store.rows, edit, views.lenses.reader)) edit.parentMovedIn = true;
    const fitted = fitsWhole(edit);
    if (!fitted) edit.ops = views.lenses.reader.lighten(ops);
    if (!fitted && !fitsWhole(edit)) {
      views.discard(shown);
      throw new ShapeshiftError("too_large", `one edit can take at most ${MAX_EDIT_BYTES} bytes`);
    }
    if (store.rows.get(FORMER, space)) {
      const read = store.rows.get(FORMER_CURSOR, space);
      edit.ops = fromBefore(edit, device(store.rows).adopted, read?.epoch, read?.cursor);
    }
    const saw = writesSeenBy(shown.view, edit);
    if (saw.length > 0) edit.saw = saw;
    const { restores } = device(store.rows);
    if (store.rows.all(QUEUE).size === 0 && !this.saving) this.pendingWrites = undefined; // frees it
    const isStale =
      sight.missed.size + sight.covered.size > 0 && views.seenBy(space, ops) === Infinity;
    const logged = isStale ? shownSince(shown.view, edit, sight) : undefined;
    const followed = this.followed(store.rows, { edit, followed: logged });
    const held = (shown.held = heldRecords(store.rows, edit, views.lenses.reader));
    const saved = new Promise<Edit>((resolve, reject) => {
      this.unsaved.push({ edit, followed, held, shown, restores, resolve, reject });
    });
    if (this.steadying > 0) views.pin(shown);
    this.lastSave = saved.catch(() => {});
    if (!this.saving) void this.saveAll();
    onChange();
    return saved;
  }

  /** Until the result is called, a record that is updated shows no changes but this tab's. */
  steady(): () => void {
    let ended = false;
    this.steadying++;
    return () => {
      if (ended) return;
      ended = true;
      if (--this.steadying > 0) return;
      this.options.views.unpin();
      this.options.onChange();
    };
  }

  /** Builds an edit, and takes it back before anything else can see it. */
  rehearse(space: string, build: (write: Write) => void): Shown {
    const { views } = this.options;
    const shown = this.build(space, build, views.lenses.version);
    if (shown.layer.ops.length > 0) views.discard(shown);
    return shown;
  }

  /** Moves a rejected edit to the back of the queue. */
  async retry(key: string): Promise<Edit> {
    await this.saved();
    let verdict!: Promise<Verdict>;
    const take = (tx: Transaction) => {
      const rejected = dismiss(tx, key);
      if (!rejected) throw new ShapeshiftError("invalid", "it has been dismissed or retried");
      const { views } = this.options;
      const { space, version, ticket, number } = rejected;
      const edit = lessBrought(tx, views.space(space), asWritten(rejected));
      const again = views.lenses.reader
        .again(edit.ops, version, ticket)
        .map((op, i) => stillHeard(space, edit.ops[i], op));
      const ops = afterOwn(views.space(space), { ...edit, ops: again }, number);
      const loose = rejected.code === "record_missing" && ops.every(goesById) && { loose: true };
      const retried = rejected.awaitsAccess && { retried: true };
      // With a new time, the server can tell it from any edit that it has had and forgotten.
      return [{ edit: { ...edit, ...loose, ...retried, ops, time: Date.now() } }];
    };
    await this.commit(take, ([fresh]) => (verdict = this.options.verdict(fresh)));
    return { verdict };
  }

  /** Makes edits that were set aside pending again. Those that a restore lost go to the back. */
  async resend(keys: readonly string[]): Promise<Edit[]> {
    await this.saved();
    let edits: Edit[] = [];
    let lost: string[] = [];
    const take = (tx: Transaction) => {
      const ahead: WrittenEdit[] = [];
      lost = [];
      return keys.flatMap((key) => {
        const { aside, ...edit } = tx.get(QUEUE, key) ?? ({} as QueuedEdit);
        if (!aside) throw new ShapeshiftError("invalid", "it has been dismissed or sent again");
        tx.put(QUEUE, key, aside === "restored" ? undefined : { ...edit, resent: true });
        if (aside !== "restored") return [];
        lost.push(key);
        // The edits that it followed are gone, or have new numbers.
        const again = lessBrought(tx, this.options.views.space(edit.space), asWritten(edit), ahead);
        ahead.push(again);
        const ops = again.ops.map((op) => {
          const follows = [...repeated(op), ...disputes(op)];
          return afterRestore(stillHeard(edit.space, op, { ...op, follows }));
        });
        return { edit: { ...again, ops } };
      });
    };
    await this.commit(take, (fresh) => {
      const renamed = new Map(lost.map((key, i) => [key, fresh[i]]));
      edits = keys.map((key) => ({ verdict: this.options.verdict(renamed.get(key) ?? key) }));
    });
    return edits;
  }

  /** Resolves once each edit made so far is in the queue, or has failed. */
  async saved(): Promise<void> {
    await this.lastSave;
  }

  close(): Promise<void> {
    this.closed = true;
    return this.saved();
  }

  /** It adds to `sight` what its forms had not shown, and the cursor by which its ids go. */
  private build(
    space: string,
    build: (write: Write) => void,
    version: number,
    sight?: Sight & { cursor: number },
  ): Shown {
    if (this.building) throw new ShapeshiftError("invalid", "an edit cannot start inside another");
    const { views } = this.options;
    const shown = views.begin(space, version);
    if (sight) sight.cursor = shown.layer.seen;
    let open = (this.building = true);
    try {
      build((ops, form) => {
        if (!open) throw new ShapeshiftError("invalid", "the edit is over; it cannot be async");
        if (form?.gone) shown.layer.gone = form.gone;
        if (ops.length > 0) check(shown, ops);
        ops = withMeant(shown, ops);
        if (form?.mayShowLost || shown.view.rows.get(FORMER, space)) ops = ops.map(afterRestore);
        for (const position of form?.missed ?? []) sight?.missed.add(position);
        for (const position of form?.covered ?? []) sight?.covered.add(position);
        ops = ops.map((op) => {
          const [{ view, layer }, user] = [shown, this.options.user()];
          const dispute = (slot: Slot) => void (op = disputing(op, slot));
          for (const position of coveredWrites(view, layer, op, user, dispute)) {
            sight?.missed.add(position);
            layer.seen = Math.min(layer.seen, position - 1);
          }
          return op;
        });
        // An edit that is made again is as old as it says. A form is for the record that is on show now.
        const age = form?.seen ?? Infinity;
        if (sight && !form?.missed) sight.cursor = Math.min(sight.cursor, age);
        shown.layer.seen = Math.min(shown.layer.seen, age, views.seenBy(space, ops));
        shown.view.extend(shown.layer, ops);
        shown.view.refresh();
      });
      if (sight) sight.cursor = Math.min(sight.cursor, views.reachedBy(space, shown.layer.ops));
      if (shown.layer.ops.length === 0) views.discard(shown);
      return shown;
    } catch (error) {
      views.discard(shown);
      throw error;
    } finally {
      open = this.building = false;
    }
  }

  private async saveAll(): Promise<void> {
    const { views, verdict, onChange } = this.options;
    let batch: Unsaved[] = [];
    const take = (tx: Transaction) => {
      const [{ restores, adopted }, user] = [device(tx), this.options.user()];
      batch = [...this.unsaved];
      return batch.map(({ edit, followed, held, restores: then }) => {
        if (then !== restores)
          edit = { ...edit, seen: 0, ops: fromBefore(edit, adopted).map(afterRestore) };
        return { edit: { ...edit, user: edit.user || user }, followed, held };
      });
    };
    const committed = (keys: string[]) => {
      this.unsaved = this.unsaved.slice(batch.length);
      batch.forEach(({ shown, resolve }, i) => {
        views.saved(shown, keys[i]);
        resolve({ verdict: verdict(keys[i]) });
      });
    };
    this.saving = true;
    try {
      while (this.unsaved.length > 0) await this.commit(take, committed);
      this.saving = false;
    } catch (error) {
      views.unpin();
      for (const { shown, reject } of this.unsaved.splice(0)) {
        views.discard(shown);
        reject(error);
      }
      this.saving = false;
      onChange();
    }
  }

  private followed(rows: Readable, { edit, followed }: Made): Followed {
    this.pendingWrites ??= new PendingWrites(rows, this.options.views.late);
    return this.pendingWrites.find(rows, this.options.views.lenses.reader, edit, followed);
  }

  /** Numbers edits and queues them. A number is spent only by a commit. */
  private commit(take: (tx: Transaction) => Made[], committed: (keys: string[]) => void) {
    const { store, views } = this.options;
    let before: Numbering | undefined;
    const step = (tx: Transaction) => {
      // A commit that reports failure may still have happened. So the launch is given up now, and
      // taken back on success: a number used twice would make the server skip an edit as a repeat.
      before ??= this.numbering;
      if (!this.numbering) this.pendingWrites = undefined; // it may hold what was never committed
      this.numbering = undefined;
      let numbering = before && { ...before, last: new Map(before.last) };
      views.lenses.keepBundle(tx); // `open` may have found no room for it
      const keys = take(tx).map((made) => {
        const { edit } = made;
        const [{ user, space }, { restores }] = [edit, device(tx)];
        if (numbering?.user !== user || numbering.restores !== restores) {
          numbering = { launch: randomNumber(), user, restores, last: new Map() };
        }
        const seq = (numbering.last.get(space) ?? 0) + 1;
        numbering.last.set(space, seq);
        // Another tab, or this same commit, may have queued more since the edit was made.
        const ops = following(edit, numbering.launch, this.followed(tx, made));
        const left = edit.parentMovedIn && !made.held && { left: true };
        const key = enqueue(tx, { ...edit, ...left, ops, launch: numbering.launch, seq });
        if (made.held) noteLateEdit(tx, key, made.held, views.lenses.reader);
        else showAgain(tx, key, views.lenses.reader);
        return key;
      });
      return { keys, numbering };
    };
    return withAllRoom(store, () => {
      before = undefined;
      return store.grow(step, ({ keys, numbering }) => {
        this.numbering = numbering;
        committed(keys);
      });
    });
  }
}

/** Refuses on the device what the server is sure to reject. It may know records that we do not. */
function check({ view, layer }: Shown, ops: readonly Op[]): void {
  if (layer.ops.length + ops.length > MAX_OPS) {
    throw new ShapeshiftError("too_large", `one edit can change at most ${MAX_OPS} records`);
  }
  const problem = view.lenses.reader.validate(layer.version, ops);
  if (problem) throw new ShapeshiftError("invalid", problem);
  const rejection = decide(view.lenses.reader, layer.version, ops, view);
  if (rejection?.code === "record_deleted" && !layer.gone) {
    throw new ShapeshiftError(rejection.code, rejection.reason);
  }
}
