// Sending files. An edit that names a file adds a row to the uploads, in the transaction that queues the edit.
// The row goes only when the server says that the file is stored, and until then the device keeps its copy.
// The tab that holds the connection for edits does the sending. If it has no code for files, the others do.

import { entry, equal } from "../base/data.js";
import { isFull, messageOf } from "../base/errors.js";
import { eraseFiles } from "../store/erase.js";
import {
  COUNTERS,
  device,
  FILES,
  noteErasure,
  numbered,
  QUEUE,
  REJECTED,
  SENT,
  SPACES,
  UPLOADS,
} from "../store/layout.js";
import type { Upload } from "../store/layout.js";
import { filesIn, isOwn, isPending, undecided } from "../store/queue.js";
import type { Transaction } from "../store/rows.js";
import { parse, type Copies, type File } from "./copies.js";
import { Line } from "./line.js";
import { Failure, Pipe } from "./pipe.js";
import type { Host, UploadError } from "./types.js";

/** A file that was refused is tried again after a wait that doubles, within these limits. */
const FIRST_RETRY_MS = 5000;
const MAX_RETRY_MS = 600_000;
/** How many files are remembered that went to a space which the device does not keep. */
const MAX_SENT = 10_000;
/** While other files are under way, the note that one is stored waits this long to share their commit. */
const GATHER_MS = 20;
/** A link that is online so soon can open the connection for files beside its backlog. */
const QUICK_LINK_MS = 500;

/** An upload that has been refused, while it waits to be tried again. */
interface Rest {
  timer: ReturnType<typeof setTimeout>;
  /** Why, if the storage could not record that. */
  unrecorded?: UploadError;
}

export interface Neighbours {
  onProgress(): void;
  sleep(ms: number): Promise<void>;
  /** Downloads a file that a space lacks from one that has it. It returns nothing if there is no need. */
  borrow(file: File, lacking: string): Promise<string | undefined>;
}

export class Uploads {
  readonly pipe: Pipe;
  /** By key, the uploads that are under way, and how much of each the server has. */
  readonly underWay = new Map<string, { done: number; ended?: Promise<void> }>();

  private readonly resting = new Map<string, Rest>();
  private readonly refusals = new Map<string, number>();
  /** By upload, the key of the device's last edit when it was first online with that upload. */
  private readonly backlogs = new Map<string, string>();
  /** For each upload that the server has stored, the step that records that, while there is no room for it. */
  private readonly unnoted = new Map<string, (tx: Transaction) => void>();
  private readonly line: Line;
  /** The steps that will share the next commit. */
  private gathered?: { steps: ((tx: Transaction) => void)[]; committed: Promise<void> };
  /** When the link last began to connect, until it is online. */
  private connectingSince?: number;
  private running = false;

  constructor(
    private readonly host: Host,
    private readonly copies: Copies,
    private readonly neighbours: Neighbours,
  ) {
    this.pipe = new Pipe(host);
    this.line = new Line(host, copies, this.pipe);
  }

  /** The present user's, oldest first. */
  get own(): [string, Upload][] {
    return this.of(this.host.credentials.user);
  }

  of(user: string): [string, Upload][] {
    return [...this.host.store.rows.all(UPLOADS)].filter(([, upload]) => isOwn(upload, user));
  }

  unrecorded(key: string): UploadError | undefined {
    return this.resting.get(key)?.unrecorded;
  }

  /** Has a user's refused uploads tried again now. The tab that sends them sees that their errors have gone. */
  async tryAgain(user: string): Promise<void> {
    const clear = (tx: Transaction) => {
      for (const [key, { error, ...upload }] of tx.all(UPLOADS))
        if (error && isOwn(upload, user)) tx.put(UPLOADS, key, upload);
    };
    await this.host.store.transact(clear).catch(() => {}); // the last errors then stand
    this.wake();
    this.update();
  }

  update(): void {
    this.pipe.update();
    const { state } = this.host.link.report;
    if (state === "connecting") this.connectingSince ??= performance.now();
    if (state === "online") this.connectEarly();
    if (state !== "connecting") this.connectingSince = undefined;
    if (!this.running && (this.line.trouble || state === "online")) void this.run();
  }

  private connectEarly(): void {
    const isQuick = performance.now() - this.connectingSince! < QUICK_LINK_MS;
    const mayGo = isQuick && this.host.link.isLeading && !this.host.holdsUploads();
    if (mayGo && this.own.some(([, { error }]) => !error)) this.pipe.canOverlap().catch(() => {}); // the first upload tries again
  }

  /** Ends the waits of those that were refused. */
  wake(): void {
    for (const { timer } of this.resting.values()) clearTimeout(timer);
    this.resting.clear();
  }

  private get isFull(): boolean {
    const { failure } = this.host.store;
    return !!failure && isFull(failure);
  }

  /**
   * A file waits for the verdict on its edit, and for any backlog behind that, but not for ever more edits. In a full storage it does
   * not, since there may be no room for a verdict until a file has gone.
   */
  private due(): [string, Upload] | undefined {
    const { store, link } = this.host;
    const full = this.isFull;
    const isSender = link.isLeading || (link.isRunning && link.report.noFiles);
    if (!isSender || (this.host.holdsUploads() && !full)) return undefined;
    const [{ user }, last] = [this.host.credentials, numbered(device(store.rows).edits)];
    let first: string | undefined;
    const front = () =>
      (first ??= undecided(store.rows, user)[Symbol.iterator]().next().value?.[0] ?? "");
    for (const [key, upload] of store.rows.all(UPLOADS)) {
      if (!isOwn(upload, user) || this.underWay.has(key)) continue;
      const backlog = entry(this.backlogs, key, () => last);
      if (this.resting.has(key) && (upload.error || this.unrecorded(key) || this.unnoted.has(key)))
        continue;
      const queued = store.rows.get(QUEUE, upload.edit);
      const waits = link.report.sending || (queued && isPending(queued));
      if (full || !waits || front() > backlog) return [key, upload];
    }
    return undefined;
  }

  private async run(): Promise<void> {
    this.running = true;
    for (;;) {
      if (this.line.trouble) await this.recover(this.line.trouble);
      const next = this.due();
      if (!next) break;
      await new Promise<void>((makeWay) => this.start(...next, makeWay));
    }
    this.running = false;
  }

  /** `makeWay` is called once the next upload may start. */
  private start(key: string, upload: Upload, makeWay: () => void): void {
    const state: { done: number; ended?: Promise<void> } = { done: 0 };
    const attempt = async () => {
      try {
        await (this.unnoted.has(key) ? this.note(key) : this.send(key, upload, makeWay));
      } catch (error) {
        if (!(error instanceof Failure && error.passing)) await this.refuse(key, error);
        else this.line.trouble ??= error;
      }
      this.underWay.delete(key);
      makeWay();
      this.update();
    };
    clearTimeout(this.resting.get(key)?.timer);
    this.resting.delete(key);
    this.underWay.set(key, state);
    state.ended = attempt();
  }

  /** Drops the connection, with all the uploads that are under way, and waits before the next. */
  private async recover(trouble: Failure): Promise<void> {
    const waitMs = this.pipe.fail(trouble);
    await Promise.all([...this.underWay.values()].map(({ ended }) => ended));
    await this.neighbours.sleep(waitMs);
    this.line.resume();
  }

  /** Resolves once a step has been committed, with any that come soon after it. */
  private commitSoon(step: (tx: Transaction) => void): Promise<void> {
    const { store } = this.host;
    if (this.underWay.size === 1) return store.transact(step);
    if (!this.gathered) {
      const steps: (typeof step)[] = [];
      const committed = new Promise((resume) => setTimeout(resume, GATHER_MS)).then(() => {
        this.gathered = undefined;
        return store.transact((tx) => steps.forEach((each) => each(tx)));
      });
      this.gathered = { steps, committed };
    }
    this.gathered.steps.push(step);
    return this.gathered.committed;
  }

  private async send(key: string, upload: Upload, makeWay: () => void): Promise<void> {
    const { ref, space, repeats } = upload;
    const { copies, neighbours } = this;
    const [file, { user }] = [parse(ref), this.host.credentials];
    const { restores } = device(this.host.store.rows);
    const erasures = this.host.store.rows.get(COUNTERS, "erasures");
    // One user may save a form that another began. And an edit may only repeat a reference, or bring one over from another space.
    const unlessNeedless = (error: Failure) => {
      if (error.code !== "not_arrived" || !repeats) throw error;
    };
    const id =
      copies.whole(file, true) ?? (await neighbours.borrow(file, space).catch(unlessNeedless));
    if (user !== this.host.credentials.user) return;
    const onProgress = (done: number) => {
      const state = this.underWay.get(key);
      if (state) state.done = done;
      neighbours.onProgress();
    };
    const sending = id && { key, user, space, file, id, onProgress };
    if (sending && !(await this.line.send(sending, this.isFull ? () => {} : makeWay))) return;
    this.refusals.delete(key);
    this.backlogs.delete(key);
    const done = (tx: Transaction) => {
      // If it has been erased meanwhile, only a new answer can say whether that was in this space.
      const isErased = id && tx.get(FILES, id)?.spaces.includes("");
      if (isErased && !equal(erasures, tx.get(COUNTERS, "erasures"))) return;
      tx.delete(UPLOADS, key);
      if (id && !tx.get(SPACES, space)) noteSent(tx, file.hash, space, user);
      for (const [id, { user: adder }] of copies.of(file, true)) {
        const copy = tx.get(FILES, id);
        if (!copy) continue;
        const spaces = [...new Set([...copy.spaces, space])].filter(Boolean);
        tx.put(FILES, id, { ...copy, spaces, ...(adder !== undefined && { restores }) });
      }
    };
    await this.commitSoon(done).catch(async (error) => {
      if (!isFull(error)) throw error;
      // This frees its bytes before it writes anything.
      if (id && !this.isNeededBeyond(key, file.hash)) await copies.remove(id).catch(() => {});
      this.unnoted.set(key, done);
      await this.note(key);
    });
  }

  /** If there is still no room, the upload has not failed. It rests, while the others go and free theirs. */
  private async note(key: string): Promise<void> {
    try {
      await this.host.store.transact(this.unnoted.get(key)!);
    } catch (error) {
      if (isFull(error)) return this.rest(key, FIRST_RETRY_MS);
    }
    this.unnoted.delete(key);
  }

  private rest(key: string, ms: number, unrecorded?: UploadError): void {
    if (this.host.closed()) return;
    const retry = () => (this.resting.delete(key), this.update());
    this.resting.set(key, { timer: setTimeout(retry, ms), unrecorded });
    this.neighbours.onProgress();
  }

  private isNeededBeyond(key: string, hash: string): boolean {
    const { rows } = this.host.store;
    return (
      [...rows.all(UPLOADS).keys()].some((other) => other !== key && other.includes(hash)) ||
      [...rows.all(REJECTED).values()].some(({ ops }) => filesIn(ops).has(hash))
    );
  }

  /** The device keeps the file, whatever the reason, unless that is an erasure. */
  private async refuse(key: string, cause: unknown): Promise<void> {
    const { store } = this.host;
    const [{ code = "failed" }, upload] = [cause as Failure, store.rows.get(UPLOADS, key)];
    if (!upload || this.host.closed()) return;
    const refusals = this.refusals.get(key) ?? 0;
    this.refusals.set(key, refusals + 1);
    const error = { code, message: messageOf(cause) };
    let unrecorded: UploadError | undefined;
    try {
      await store.transact((tx) => {
        const now = tx.get(UPLOADS, key);
        tx.put(UPLOADS, key, now && code !== "erased" ? { ...now, error } : undefined);
        if (code !== "erased") return;
        eraseFiles(tx, [parse(upload.ref).hash]); // it stays while another upload needs it
        noteErasure(tx);
      });
    } catch {
      // The storage has failed, which the app is told of. The upload is still there to be tried again.
      unrecorded = error;
    }
    this.rest(key, Math.min(FIRST_RETRY_MS * 2 ** refusals, MAX_RETRY_MS), unrecorded);
  }
}

function noteSent(tx: Transaction, hash: string, space: string, user: string): void {
  const [oldest] = tx.before.all(SENT).keys();
  if (tx.before.all(SENT).size >= MAX_SENT) tx.delete(SENT, oldest);
  tx.put(SENT, hash, { space, user });
}
