// Fetching files. Downloads take turns on one connection, a few round trips each, so a large file does not
// hold up a small one.

import { FILES, UPLOADS } from "../store/layout.js";
import { isOwn } from "../store/queue.js";
import { PART_BYTES, type Copies, type File } from "./copies.js";
import { Failure, Pipe } from "./pipe.js";
import type { Host } from "./types.js";

const WINDOWS_PER_TURN = 8;

export class Downloads {
  readonly pipe: Pipe;
  /** By hash, how many bytes have come in the turn that is under way. */
  readonly progress = new Map<string, number>();
  /** How many pieces of any file have come. */
  pieces = 0;

  /** How many have a turn, or wait for one. */
  private turns = 0;
  private lastTurn: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly host: Host,
    private readonly copies: Copies,
    private readonly onProgress: () => void,
  ) {
    this.pipe = new Pipe(host);
  }

  /** Returns the first of the spaces that has a file. It asks them all at once. */
  async locate({ hash }: File, spaces: readonly string[]): Promise<string> {
    let failure = new Failure("not_arrived", "the file has not reached the server");
    const answers = spaces.map((space) => this.pipe.ask(this.requestFor(hash, space)));
    for (const [i, answer] of answers.entries()) {
      const refusal = await answer.then(
        () => undefined,
        (error: Failure) => error,
      );
      if (!refusal) return spaces[i];
      if (refusal.code !== "not_arrived" && (refusal.code !== "forbidden" || spaces.length === 1))
        failure = refusal;
    }
    throw failure;
  }

  /** If the user has copied a file's reference, a request for it says what she had then, since its record may have left her part. */
  private requestFor(hash: string, space: string): object {
    const { store, credentials } = this.host;
    const [epoch, position = 0] =
      [...store.rows.all(UPLOADS).values()].find(
        (upload) =>
          upload.seen?.[space] && upload.ref.includes(hash) && isOwn(upload, credentials.user),
      )?.seen![space] ?? [];
    return { get: hash, space, ...(position > 0 && { seen: { epoch, position } }) };
  }

  /** Returns the id of the copy to download into, which may have been begun before. */
  begin(file: File, space: string): Promise<string> {
    return this.inTurn(async () => {
      const [begun] = this.copies.of(file).filter(([, copy]) => copy.user === undefined);
      const { hash, size } = file;
      return begun?.[0] ?? this.copies.create({ hash, size, have: 0, spaces: [space] });
    });
  }

  /** Downloads some more of a file. What has come is saved even if it fails, or is no longer wanted. */
  step(file: File, space: string, id: string, wanted: () => boolean): Promise<void> {
    return this.inTurn(async () => {
      const { pipe, copies } = this;
      const have = this.host.store.rows.get(FILES, id)?.have ?? file.size;
      if (have >= file.size || !wanted()) return;
      let [at, start] = [have, have - (have % PART_BYTES)];
      const newPart = () => new Uint8Array(Math.min(PART_BYTES, file.size - start));
      let part = newPart();
      const request = this.requestFor(file.hash, space);
      if (at > start) part.set((await copies.read(id, start)).subarray(0, at - start));
      try {
        await pipe.pump(
          [at, file.size],
          async (at, length) => [{ ...request, at, length }],
          async ({ data }) => {
            part.set(data, at - start);
            if (at + data.length === start + part.length) {
              await copies.write(id, start, part);
              start += part.length;
              part = newPart();
              await copies.change(id, { have: start });
            }
            this.progress.set(file.hash, (at += data.length));
            this.pieces++;
            this.onProgress();
          },
          (asked) =>
            !wanted() || (this.turns > 1 && asked - have >= WINDOWS_PER_TURN * pipe.window.size),
        );
      } finally {
        this.progress.delete(file.hash);
        if (at > Math.max(start, have)) await copies.write(id, start, part.slice(0, at - start));
        await copies.change(id, { have: at });
      }
    });
  }

  private inTurn<T>(work: () => Promise<T>): Promise<T> {
    this.turns++;
    const result = this.lastTurn.then(work).finally(() => this.turns--);
    this.lastTurn = result.catch(() => {});
    return result;
  }
}
