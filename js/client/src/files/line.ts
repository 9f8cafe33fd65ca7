// The files that wait for the connection, and how the bytes of one are sent.
//
// They follow directly on those of the last, and the server says later what became of each file. One of which the server may have a
// part, and the first after a connection has failed, goes alone: the device asks where to continue.

import { FILES, UPLOADS } from "../store/layout.js";
import { PART_BYTES, type Copies, type File } from "./copies.js";
import { Failure, type Answer, type Pipe } from "./pipe.js";
import type { Host } from "./types.js";

/** One upload, with the id of the copy that it is read from. */
export interface Sending {
  key: string;
  user: string;
  space: string;
  file: File;
  id: string;
  onProgress(done: number): void;
}

/** Gives some bytes of a copy, or nothing if it is damaged. */
type Read = (at: number, length: number) => Promise<Uint8Array | undefined>;

export class Line {
  /** Why the connection must be replaced. Nothing is sent until `resume`. */
  trouble?: Failure;

  /** The keys of the uploads of which the server may have a part. */
  private readonly begun = new Set<string>();
  /** No file has been stored since a connection failed. */
  private isWary = false;
  private lastTurn: Promise<unknown> = Promise.resolve();
  /** Of the files that have a turn, or wait for one. */
  private bytes = 0;

  constructor(
    private readonly host: Host,
    private readonly copies: Copies,
    private readonly pipe: Pipe,
  ) {}

  resume(): void {
    [this.trouble, this.isWary] = [undefined, true];
  }

  /**
   * Reports whether the server has stored the file. If not, it should be sent again. `makeWay` is called once another may join the line,
   * which holds about a window, so that small files are read from the storage while others are sent.
   */
  async send(sending: Sending, makeWay: () => void): Promise<boolean> {
    const { key, file } = sending;
    const read = this.readerOf(sending.id);
    this.bytes += file.size;
    if (!this.isWary && this.bytes < this.pipe.window.size) {
      read(0, 0).catch(() => {}); // its turn meets that
      makeWay();
    }
    const turn = this.lastTurn.then(() => this.takeTurn(sending, read));
    this.lastTurn = turn.catch((error) => {
      if (error instanceof Failure && error.passing) this.trouble ??= error;
    });
    const { outcome } = await turn.finally(() => (this.bytes -= file.size));
    makeWay();
    const { stored = false, received = 0 } = (await outcome) ?? {};
    sending.onProgress(received);
    if (stored) this.begun.delete(key);
    else this.begun.add(key);
    return stored;
  }

  private readerOf(id: string): Read {
    let [start, part] = [-1, Promise.resolve<Uint8Array>(new Uint8Array())];
    return async (at, length) => {
      const offset = at % PART_BYTES;
      if (start !== at - offset) part = this.copies.read(id, (start = at - offset));
      const bytes = (await part).subarray(offset, offset + length);
      return bytes.length === length ? bytes : undefined;
    };
  }

  private async takeTurn(sending: Sending, read: Read): ReturnType<Pipe["stream"]> {
    const { key, user, space, file } = sending;
    const { pipe, host } = this;
    if (this.trouble) throw this.trouble;
    if (user !== host.credentials.user || !host.store.rows.get(UPLOADS, key)) return {};
    const put = { put: file.ref, space };
    const take = ({ received = 0 }: Answer) => sending.onProgress(received);
    if (!this.isWary && !this.begun.has(key) && (await pipe.canOverlap()))
      return pipe.stream(put, file.size, read, take);

    let last = await pipe.ask(put);
    take(last);
    const next = async (at: number, length: number): Promise<[object, Uint8Array]> => [
      {},
      (await read(at, length)) ?? (await this.giveUp(sending.id)),
    ];
    if (!last.stored)
      await pipe.pump([last.received ?? 0, file.size], next, (answer) => take((last = answer)));
    if (!last.stored) throw new Failure("unavailable", "the server has not stored the file");
    this.isWary = false;
    return { outcome: Promise.resolve(last) };
  }

  /** If another space has the file, the next try fetches it from there. */
  private async giveUp(id: string): Promise<never> {
    if (this.host.store.rows.get(FILES, id)?.spaces.length) await this.copies.remove(id);
    throw new Failure("damaged", "the device's copy of the file is damaged");
  }
}
