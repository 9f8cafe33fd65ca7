// What `db.files` does. copies.ts keeps files, and upload.ts and download.ts move them.

import { equal } from "../base/data.js";
import { closedError, isFull, messageOf, ShapeshiftError } from "../base/errors.js";
import { Listeners } from "../base/listeners.js";
import { COUNTERS, device, FILES, SENT, SPACES, UPLOADS } from "../store/layout.js";
import { Copies, parse, type File } from "./copies.js";
import { Downloads } from "./download.js";
import { Failure } from "./pipe.js";
import type { FetchOptions, Files, FileStatus, FileUpload, Host } from "./types.js";
import { Uploads } from "./upload.js";

const DEFAULT_CACHE_BYTES = 256 << 20;
const QUIET_TICK_MS = 1000;
const DEFAULT_TIMEOUT_MS = 30_000;
/** A file that has not arrived is asked for again after a quarter of the wait so far, within these limits. */
const MIN_POLL_MS = 200;
const MAX_POLL_MS = 15_000;

export class FileService implements Files {
  private readonly copies: Copies;
  private readonly sending: Uploads;
  private readonly fetching: Downloads;
  private readonly listeners: Listeners;
  /** By hash, what each call that is fetching a file has last found. */
  private readonly fetches = new Set<{ hash: string; state: FileStatus["state"] }>();
  private readonly sleepers = new Set<() => void>();
  private lastTidy: Promise<unknown> = Promise.resolve();
  private lastLink = "";
  private lastStore: unknown[] = [];

  constructor(private readonly host: Host) {
    const onProgress = () => this.listeners.notify();
    this.listeners = new Listeners(host.options.onError);
    this.copies = new Copies(host.store, () => host.credentials.user);
    this.fetching = new Downloads(host, this.copies, onProgress);
    this.sending = new Uploads(host, this.copies, {
      onProgress,
      sleep: (ms) => this.sleep(ms),
      borrow: (file, lacking) => this.borrow(file, lacking),
    });
    this.update();
  }

  /** Follows a change to the store, the user or the link. */
  update(): void {
    const { link, store, closed } = this.host;
    this.fetching.pipe.update();
    this.sending.update();
    // A link that has come back, or has been stopped, ends every wait.
    const state = link.isRunning ? link.report.state : "stopped";
    if (closed() || (state !== this.lastLink && (state === "online" || state === "stopped")))
      for (const wake of this.sleepers) wake();
    this.lastLink = state;
    this.listeners.notify();
    if (closed()) return this.sending.wake();
    const sizes = [SPACES, UPLOADS].map((bucket) => store.rows.all<object>(bucket).size);
    const now = [
      ...sizes,
      device(store.rows).restores,
      !!store.failure,
      store.rows.get(COUNTERS, "erasures"),
    ];
    if (!equal(now, this.lastStore)) this.tidy().catch(() => {}); // the next change tries again
    this.lastStore = now;
  }

  /** A storage that is full gives up its whole cache, so that edits and new files fit. */
  tidy(full = !!this.host.store.failure && isFull(this.host.store.failure)): Promise<void> {
    const { fileCacheBytes = DEFAULT_CACHE_BYTES } = this.host.options;
    const done = this.lastTidy.then(async () => {
      await this.copies.offerAgain().catch(() => {}); // those files stay, and the next tidy tries again
      await this.copies.tidy(full ? 0 : fileCacheBytes);
    });
    this.lastTidy = done.catch(() => {});
    return done;
  }

  add(file: Blob | Uint8Array, { type = (file as Blob)?.type ?? "" } = {}): Promise<string> {
    return this.copies.add(file, type, this.host.credentials.user);
  }

  async get(ref: string, options?: FetchOptions): Promise<Blob> {
    // A browser may move each of these to its disk, so a large file need not be in memory at once.
    const parts = await this.read(ref, options, (part) => new Blob([part as BlobPart]));
    return new Blob(parts, { type: parse(ref).type });
  }

  async bytes(ref: string, options?: FetchOptions): Promise<Uint8Array> {
    const parts = await this.read(ref, options, (part) => part);
    const whole = new Uint8Array(parse(ref).size);
    parts.reduce((at, part) => (whole.set(part, at), at + part.length), 0);
    return whole;
  }

  /** Files that have not arrived go to the back, so that they hold up no other. */
  async prefetch(refs: Iterable<string | null | undefined>, options?: FetchOptions): Promise<void> {
    const began = performance.now();
    for (let left = [...refs].filter((ref) => !!ref) as string[]; left.length > 0;) {
      let missing: string[] = [];
      for (const [i, ref] of left.entries()) {
        try {
          (await this.fetch(parse(ref), { ...options, timeoutMs: 0 })).release();
          await this.tidy();
        } catch (error) {
          const { code, cause } = error as ShapeshiftError;
          const late = performance.now() - began > (options?.timeoutMs ?? Infinity);
          if (code !== "file_unavailable" || late) throw error;
          if ((cause as Failure)?.passing) {
            missing = [...left.slice(i), ...missing]; // the others would fare no better
            break;
          }
          if (!isFinal(cause)) missing.push(ref);
        }
      }
      if ((left = missing).length > 0) await this.sleep(pollMs(began), options?.signal);
    }
  }

  watch(ref: string, listener: (status: FileStatus) => void): () => void {
    const file = parse(ref);
    let last: FileStatus | undefined;
    const read = () => {
      const status = this.status(file);
      return equal(status, last) ? last! : (last = status);
    };
    return this.listeners.watch(read, listener);
  }

  async uploads(): Promise<FileUpload[]> {
    return this.sending.own.map(([, { ref, space, error }]) => ({
      ref,
      space,
      ...(error && { error }),
    }));
  }

  async uploaded(): Promise<void> {
    const { sending, host } = this;
    let { user } = host.credentials; // if they sign out, it waits until they are back and their files have gone
    await host.saved();
    await host.store.refresh(); // another process may have queued a file
    await sending.tryAgain(user);
    return new Promise((resolve, reject) => {
      const read = () => {
        const left = sending.of((user ||= host.credentials.user));
        // Until a new token has named its user, there is no telling whose uploads count.
        const known = user !== "" || !host.credentials.identifying;
        if (left.length === 0 && known) return true;
        if (host.closed()) return closedError();
        const errors = left.map(([key, { error }]) => error ?? sending.unrecorded(key));
        if (!known || errors.includes(undefined)) return false;
        return new ShapeshiftError("upload_failed", errors[0]!.message, { cause: errors[0] });
      };
      const stop = this.listeners.watch(read, (outcome) => {
        if (!outcome) return;
        queueMicrotask(() => stop());
        if (outcome === true) resolve();
        else reject(outcome);
      });
    });
  }

  async discard(ref: string): Promise<void> {
    const file = parse(ref);
    await this.host.store.transact((tx) => {
      for (const [key, upload] of this.sending.own)
        if (parse(upload.ref).hash === file.hash) tx.delete(UPLOADS, key);
    });
    for (const [id, { user }] of this.copies.of(file))
      if (!user || user === this.host.credentials.user) await this.copies.remove(id);
  }

  private status(file: File): FileStatus {
    const { hash, size, type } = file;
    if (this.copies.whole(file)) {
      const uploads = this.sending.own.filter(([key]) => key.includes(hash));
      const error = uploads.find(([, upload]) => upload.error)?.[1].error;
      if (uploads.length === 0) return { state: "ready", done: size, size, type };
      if (error) return { state: "failed", done: 0, size, type, error };
      const done = Math.max(...uploads.map(([key]) => this.sending.underWay.get(key)?.done ?? 0));
      return { state: "uploading", done, size, type };
    }
    const state = [...this.fetches].find((each) => each.hash === hash)?.state ?? "remote";
    const done = this.fetching.progress.get(hash) ?? this.copies.of(file)[0]?.[1].have ?? 0;
    return { state, done, size, type };
  }

  /** Every read checks the hash. A damaged copy is fetched again, unless the server may lack the file. */
  private async read<T>(
    ref: string,
    options: FetchOptions | undefined,
    keep: (part: Uint8Array) => T,
  ): Promise<T[]> {
    const file = parse(ref);
    for (;;) {
      const { id, release, downloaded } = await this.fetch(file, options);
      try {
        const parts: T[] = [];
        if (await this.copies.check(id, file, (part) => parts.push(keep(part)))) return parts;
        if (this.host.store.rows.get(FILES, id)?.spaces.length === 0)
          throw new ShapeshiftError("storage", "the device's copy of the file is damaged");
        await this.copies.remove(id);
        if (downloaded)
          throw new ShapeshiftError(
            "file_unavailable",
            "the download does not have the file's hash",
          );
      } finally {
        release();
        if (downloaded) await this.tidy().catch(() => {}); // the caller has its file all the same
      }
    }
  }

  /** Returns a whole copy, which is held until the caller releases it. */
  private async fetch(file: File, options: FetchOptions = {}) {
    const { host, copies, fetching } = this;
    const { timeoutMs = DEFAULT_TIMEOUT_MS, signal } = options;
    const found = { hash: file.hash, state: "downloading" as FileStatus["state"] };
    let [quietSince, release] = [performance.now(), () => {}];
    let source: { space: string; id: string; user: string } | undefined;
    const wait = <T>(work: Promise<T>) => this.patiently(work, timeoutMs, signal);
    this.fetches.add(found);
    try {
      for (;;) {
        if (host.closed()) throw closedError();
        if (signal?.aborted) throw signal.reason ?? new Error("aborted");
        const id = copies.whole(file);
        if (id) return { id, release: copies.hold(id), downloaded: id === source?.id };
        const before = this.status(file).done;
        try {
          if (!host.link.isRunning) throw new Failure("lost", "the device is offline");
          const { user } = host.credentials;
          if (source?.user !== user || !host.store.rows.get(FILES, source.id)) {
            const space = await wait(
              fetching.locate(file, options.space ? [options.space] : host.spaces()),
            );
            source = { space, user, id: await wait(fetching.begin(file, space)) };
            release();
            release = copies.hold(source.id);
          }
          found.state = "downloading";
          // The step may outlive this call, so it holds the copy too.
          const step = fetching.step(file, source.space, source.id, () => this.fetches.has(found));
          await wait(step.finally(copies.hold(source.id)));
          quietSince = performance.now();
        } catch (cause) {
          if (!(cause instanceof Failure)) throw cause;
          if (this.status(file).done > before) quietSince = performance.now();
          found.state = cause.passing ? "offline" : "not-arrived";
          this.listeners.notify();
          const waitMs = cause.passing ? fetching.pipe.fail(cause) : pollMs(quietSince);
          const leftMs = timeoutMs - (performance.now() - quietSince);
          if (isFinal(cause) || leftMs <= 0 || (!host.link.isRunning && leftMs < Infinity))
            throw new ShapeshiftError("file_unavailable", messageOf(cause), { cause });
          await this.sleep(Math.min(host.link.isRunning ? waitMs : MAX_POLL_MS, leftMs), signal);
        }
      }
    } finally {
      release();
      this.fetches.delete(found);
      this.listeners.notify();
    }
  }

  /**
   * Waits for a step of a download, unless the signal aborts or no download gets anything for the timeout. A node that is
   * waiting for its store keeps the connection alive. This counts ticks, so a time in which the device slept is no silence.
   */
  private patiently<T>(work: Promise<T>, timeoutMs: number, signal?: AbortSignal): Promise<T> {
    let [timer, abort]: [ReturnType<typeof setInterval>?, (() => void)?] = [];
    let [pieces, quietMs] = [this.fetching.pieces, 0];
    return new Promise<T>((resolve, reject) => {
      abort = () => reject(signal!.reason ?? new Error("aborted"));
      signal?.addEventListener("abort", abort);
      timer = setInterval(() => {
        quietMs = pieces === this.fetching.pieces ? quietMs + QUIET_TICK_MS : 0;
        pieces = this.fetching.pieces;
        if (timeoutMs === 0 || quietMs < timeoutMs) return; // 0 asks for one try
        const cause = new Failure("lost", "nothing has come from the server");
        reject(new ShapeshiftError("file_unavailable", cause.message, { cause }));
      }, QUIET_TICK_MS);
      work.then(resolve, reject);
    }).finally(() => {
      clearInterval(timer);
      signal?.removeEventListener("abort", abort!);
    });
  }

  private async borrow(file: File, lacking: string): Promise<string | undefined> {
    try {
      const sentTo = this.host.store.rows.get(SENT, file.hash)?.space ?? lacking;
      const space = await this.fetching.locate(file, [
        ...new Set([lacking, sentTo, ...this.host.spaces()]),
      ]);
      if (space === lacking) return undefined;
      const { id, release } = await this.fetch(file, { space });
      release(); // its upload keeps it
      return id;
    } catch (error) {
      const failure = (error as Error).cause ?? error;
      if (!(failure instanceof Failure)) throw error;
      if (failure.passing) this.fetching.pipe.fail(failure);
      throw failure;
    }
  }

  private sleep(ms: number, signal?: AbortSignal): Promise<void> {
    if (this.host.closed()) return Promise.resolve();
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.sleepers.delete(wake);
        signal?.removeEventListener("abort", wake);
        resolve();
      };
      const timer = setTimeout(wake, ms);
      this.sleepers.add(wake);
      signal?.addEventListener("abort", wake);
    });
  }
}

const isFinal = (cause: unknown) =>
  cause instanceof Failure && !cause.passing && cause.code !== "not_arrived";

const pollMs = (since: number) =>
  Math.min(Math.max((performance.now() - since) / 4, MIN_POLL_MS), MAX_POLL_MS);
