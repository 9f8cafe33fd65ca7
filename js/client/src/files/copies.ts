// The files that a device holds: its users' own, and a bounded cache of the rest.
//
// A copy has a row in the store, and its bytes lie beside the store in parts, since all rows are kept in
// memory. The row is written before the first part and deleted after the last, so a kill leaves no bytes that
// nobody knows of. Each copy has an id of its own, so deleting one never harms another of the same file.

import { sha256 } from "@noble/hashes/sha2.js";
import { bytesToHex } from "@noble/hashes/utils.js";
import { invalid, ShapeshiftError } from "../base/errors.js";
import { Pace } from "../base/pace.js";
import { randomName } from "../base/random.js";
import type { FileParts } from "../storage/storage.js";
import { device, FILES, REJECTED, SPACES, UPLOADS, type StoredFile } from "../store/layout.js";
import { filesIn } from "../store/queue.js";
import { mayRead } from "../store/readers.js";
import { withAllRoom, withRoom } from "../store/room.js";
import type { Bucket } from "../store/buckets.js";
import type { Transaction } from "../store/rows.js";
import { guard, type Store } from "../store/store.js";

export const PART_BYTES = 1 << 20;
/** WebCrypto is many times quicker, but cannot hash a piece at a time. */
const HASH_AT_ONCE_BYTES = 32 << 20;
const HASH_STEP_BYTES = 64 << 10;
/** On how many days of use a file that no edit has named is kept for a form that is still open, before it joins the cache. */
const UNATTACHED_DAYS = 90;
const DAY_MS = 86_400_000;
/** Over how many hours of use another tab may still be adding a file. */
const ADDING_HOURS = 3;
/** How long after its last use a copy is taken to be at rest. */
const BUSY_MS = 3_600_000;

/** The parts, for a storage that has no place of its own for them. */
const PARTS: Bucket<Uint8Array> = "file parts";

export interface File {
  ref: string;
  hash: string;
  size: number;
  type: string;
}

export function parse(ref: string): File {
  const [, hash, size, type] = /^sha256:([0-9a-f]{64}):(\d+):(.*)$/.exec(ref) ?? [];
  if (!hash) throw invalid(`${JSON.stringify(ref)} is not the reference of a file`);
  return { ref, hash, size: Number(size), type };
}

export class Copies {
  private readonly parts: FileParts;
  /** When this launch last used each copy. The rows are told only now and then. */
  private readonly used = new Map<string, number>();
  private lastUse = 0;
  /** The copies that are being read or written, with how many are at it. */
  private readonly busy = new Map<string, number>();

  constructor(
    private readonly store: Store,
    private readonly user: () => string,
  ) {
    this.parts = store.files ?? {
      get: async (key) => store.rows.get(PARTS, key),
      put: (key, bytes) => store.transact((tx) => tx.put(PARTS, key, bytes)),
    };
  }

  /** Returns the copies of a file, whole or not: those that the user may see, or else everybody's. */
  of({ hash, size }: File, everybodys = false): [string, StoredFile][] {
    const [{ rows }, user] = [this.store, this.user()];
    return [...rows.all(FILES)].filter(
      ([id, copy]) =>
        copy.hash === hash &&
        copy.size === size &&
        (everybodys ||
          copy.user === user ||
          copy.user === "" ||
          copy.spaces.some((space) => mayRead(rows, space, user)) ||
          this.busy.has(`${id} ${user}`)),
    );
  }

  /** Returns the id of the newest whole copy. */
  whole(file: File, everybodys = false): string | undefined {
    const copies = this.of(file, everybodys).filter(([, copy]) => copy.have === file.size);
    return copies.sort((a, b) => b[1].used - a[1].used)[0]?.[0];
  }

  async add(source: Blob | Uint8Array, type: string, user: string): Promise<string> {
    if (!/^[ -~]{0,255}$/.test(type)) throw invalid("a media type is up to 255 ASCII characters");
    const isBytes = ArrayBuffer.isView(source);
    if (isBytes ? source.BYTES_PER_ELEMENT !== 1 : !source?.arrayBuffer)
      throw invalid("a file is a Blob or a Uint8Array");
    const size = isBytes ? source.length : source.size;
    const id = await this.create({ hash: "", size, have: -1, spaces: [], user });
    const release = this.hold(id);
    try {
      const hash = await hashOf(size, async (at) => {
        const part = isBytes
          ? new Uint8Array(source.subarray(at, at + PART_BYTES))
          : new Uint8Array(await source.slice(at, at + PART_BYTES).arrayBuffer());
        await this.write(id, at, part);
        return part;
      });
      if (!hash) throw invalid("the file changed while it was being read");
      await this.change(id, { hash, have: size });
      if (!this.store.rows.get(FILES, id)) throw new ShapeshiftError("storage", "it was removed");
      return `sha256:${hash}:${size}:${type}`;
    } catch (error) {
      await this.remove(id).catch(() => {}); // or else it goes with the cache
      throw error;
    } finally {
      release();
    }
  }

  async create(copy: Omit<StoredFile, "used">): Promise<string> {
    const id = randomName();
    const put = (tx: Transaction) => tx.put(FILES, id, { ...copy, used: Date.now() });
    await withRoom(this.store, () => this.store.grow(put));
    return id;
  }

  change(id: string, change: Partial<StoredFile>): Promise<void> {
    return withRoom(this.store, () => this.store.grow(changing(id, change)));
  }

  /** Keeps a copy out of the way of `tidy`, and in the user's sight, until the result is called. */
  hold(id: string): () => void {
    const count = (key: string, by: number) => {
      const holders = (this.busy.get(key) ?? 0) + by;
      if (holders > 0) this.busy.set(key, holders);
      else this.busy.delete(key);
    };
    const keys = [id, `${id} ${this.user()}`];
    for (const key of keys) count(key, 1);
    this.used.set(id, (this.lastUse = Math.max(Date.now(), this.lastUse + 0.001)));
    if (Date.now() - (this.store.rows.get(FILES, id)?.used ?? Infinity) > BUSY_MS)
      this.store.grow(changing(id, { used: Date.now(), age: 0 })).catch(() => {}); // it only orders the cache
    return () => keys.forEach((key) => count(key, -1));
  }

  /** Returns the part that begins at an offset. It is empty if the storage has lost it. */
  async read(id: string, at: number): Promise<Uint8Array> {
    return (await guard(() => this.parts.get(`${id} ${at}`))) ?? new Uint8Array();
  }

  write(id: string, at: number, part: Uint8Array | undefined): Promise<void> {
    const [{ store }, key] = [this, `${id} ${at}`];
    const put = () => guard(() => this.parts.put(key, part));
    const putBesideReserve = () =>
      store.noteFailure(guard(() => store.besideReserve(() => store.files!.put(key, part))));
    const isBeingAdded = store.rows.get(FILES, id)?.have === -1;
    return part
      ? (isBeingAdded ? withAllRoom : withRoom)(store, store.files ? putBesideReserve : put)
      : put();
  }

  /** Gives each part of a copy to `take`, and reports whether they make up the file. */
  async check(id: string, file: File, take: (part: Uint8Array) => void): Promise<boolean> {
    const hash = await hashOf(file.size, async (at) => {
      const part = await this.read(id, at);
      take(part);
      return part;
    });
    return hash === file.hash;
  }

  async remove(id: string): Promise<void> {
    // The size of a download is only another writer's word, so it goes by what has come. A kill, or a
    // failure to note that, can have left the next part too.
    const { size = 0, have = 0 } = this.store.rows.get(FILES, id) ?? {};
    const end = have < 0 ? size : Math.min(size, have + 2 * PART_BYTES);
    for (let at = 0; at < end; at += PART_BYTES) await this.write(id, at, undefined);
    await this.store.transact((tx) => tx.delete(FILES, id));
    this.used.delete(id);
  }

  /**
   * Deletes the copies whose spaces have left the device, and then the least recently used, until the
   * cache fits. It never deletes one that the server may lack.
   */
  async tidy(cacheBytes: number): Promise<void> {
    const { rows } = this.store;
    const lastUse = ([id, copy]: [string, StoredFile]) => this.used.get(id) ?? copy.used;
    let needed: Set<string> | undefined;
    const isNeeded = (hash: string) =>
      (needed ??= new Set([
        ...[...rows.all(UPLOADS).values()].map(({ ref }) => parse(ref).hash),
        ...[...rows.all(REJECTED).values()].flatMap(({ ops }) => [...filesIn(ops).keys()]),
      ])).has(hash);
    let room = cacheBytes;
    const stuck: string[] = [];
    for (const [id, copy] of [...rows.all(FILES)].sort((a, b) => lastUse(b) - lastUse(a))) {
      const now = rows.get(FILES, id) ?? copy;
      const { spaces, have, size } = now;
      if (this.busy.has(id) || isNeeded(copy.hash) || this.isInDoubt(now)) continue;
      if (spaces.length === 0 && this.mayYetBeNamed(id, now)) continue;
      const hasLeft = spaces.length > 0 && !spaces.some((space) => rows.get(SPACES, space));
      if (!hasLeft && have >= 0 && size <= room) room -= size;
      else {
        await this.remove(id).catch(() => stuck.push(id));
        needed = undefined; // an edit may have been made meanwhile
      }
    }
    // A browser deletes no row until the parts that have gone bring it under its quota.
    for (const id of stuck) await this.remove(id);
  }

  /** A copy ages by one step however far the clock has moved, so a clock that is put right costs it only one. */
  private mayYetBeNamed(id: string, { have, used, age = 0 }: StoredFile): boolean {
    const [stepMs, limit] = have < 0 ? [BUSY_MS, ADDING_HOURS] : [DAY_MS, UNATTACHED_DAYS];
    if (age >= limit) return false;
    if (Math.abs(Date.now() - used) >= stepMs)
      this.store.grow(changing(id, { used: Date.now(), age: age + 1 })).catch(() => {}); // or it is kept longer
    return true;
  }

  /** Reports whether the cluster has been restored since it confirmed a copy's upload. */
  private isInDoubt({ restores }: StoredFile): boolean {
    return restores !== undefined && restores !== device(this.store.rows).restores;
  }

  /** After the cluster has been restored from a backup, it may lack files that it had confirmed. */
  async offerAgain(): Promise<void> {
    const stale = (copy: StoredFile) => this.isInDoubt(copy);
    if (![...this.store.rows.all(FILES).values()].some(stale)) return;
    await this.store.transact((tx) => {
      for (const [id, copy] of tx.all(FILES)) {
        if (!stale(copy)) continue;
        const { restores: _, ...rest } = copy;
        const [ref, user] = [`sha256:${copy.hash}:${copy.size}:`, copy.user!];
        for (const space of copy.spaces)
          tx.put(UPLOADS, `${space} ${copy.hash} ${user}`, { ref, space, user, edit: "" });
        tx.put(FILES, id, rest);
      }
    });
  }
}

const changing = (id: string, change: Partial<StoredFile>) => (tx: Transaction) => {
  const copy = tx.get(FILES, id);
  if (copy) tx.put(FILES, id, { ...copy, ...change });
};

/** Hashes a file, whose parts `read` gives in order. */
async function hashOf(size: number, read: (at: number) => Promise<Uint8Array>): Promise<string> {
  const subtle = size <= HASH_AT_ONCE_BYTES && globalThis.crypto?.subtle;
  const [whole, hash, pace] = [new Uint8Array(subtle ? size : 0), sha256.create(), new Pace()];
  for (let at = 0; at < size; at += PART_BYTES) {
    const part = await read(at);
    if (part.length !== Math.min(PART_BYTES, size - at)) return "";
    if (subtle) whole.set(part, at);
    for (let i = 0; !subtle && i < part.length; i += HASH_STEP_BYTES) {
      const start = performance.now();
      hash.update(part.subarray(i, i + HASH_STEP_BYTES));
      await pace.spend(start);
    }
  }
  return bytesToHex(subtle ? new Uint8Array(await subtle.digest("SHA-256", whole)) : hash.digest());
}
