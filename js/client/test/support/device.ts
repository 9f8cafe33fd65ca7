// Devices that are closed when their test ends.

import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { onTestFinished } from "vitest";
import { open, type Database, type Options, type Storage, type Untyped } from "../../src/index.js";
import { memory } from "../../src/storage/memory.js";
import { fernhollow } from "./schemas.js";

export const SPACE = "north:crew-12";

/** Unless told otherwise: Fernhollow at this version, in new memory, following SPACE. */
export async function launch(version: number, options: Partial<Options<Untyped>> = {}) {
  const schema = options.schema ?? fernhollow(version);
  const db = await open({ storage: memory(), spaces: [SPACE], ...options, schema });
  onTestFinished(() => db.close());
  const { inspections, photos, jobs } = db.space(options.spaces?.[0] ?? SPACE);
  return { db, inspections, photos, jobs };
}

/** Resolves once something holds of a database. The test's own limit ends the wait. */
export function until(db: Database, holds: () => unknown): Promise<void> {
  return new Promise((resolve) => {
    const check = () => {
      if (!holds()) return;
      stop();
      resolve();
    };
    const stop = db.subscribe(check);
    check();
  });
}

/** Has the server reject the transaction that this is called in, for as long as no record has this id. */
export function doom(collection: { delete(id: string): unknown }, id = "missing"): void {
  collection.delete(id);
}

export function scratchDir(): string {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
  onTestFinished(() => rmSync(dir, { recursive: true, force: true }));
  return dir;
}

/** Returns a copy of all that a storage holds, as a backup of the device would. */
export async function backUp(storage: Storage): Promise<Storage> {
  const copy = memory();
  const [from, to] = [await storage.open(), await copy.open()];
  await to.commit(0, (await from.load()).rows);
  await Promise.all([from.close(), to.close()]);
  return copy;
}

/** A token as far as a device looks at it. */
export const tokenFor = (sub: string, claims = {}) =>
  `e30.${Buffer.from(JSON.stringify({ sub, ...claims })).toString("base64url")}.x`;

type Commit = Awaited<ReturnType<Storage["open"]>>["commit"];

/** Returns a storage whose commits go through `around`, and which tells other tabs nothing. */
export function intercept(
  storage: Storage,
  around: (commit: () => Promise<number>, writes: Parameters<Commit>[1]) => Promise<number>,
): Storage {
  return {
    async open() {
      const inner = await storage.open();
      return {
        load: () => inner.load(),
        commit: (expected, writes) => around(() => inner.commit(expected, writes), writes),
        close: () => inner.close(),
      };
    },
  };
}
