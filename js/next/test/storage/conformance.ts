// What every storage must do. To check a new adapter, call `conformance` with it.

import { expect, onTestFinished, test } from "vitest";
import type { OpenStorage, Row, Storage } from "../../src/index.js";
import { launch } from "../support/device.js";

async function use(storage: Storage): Promise<OpenStorage> {
  const opened = await storage.open();
  onTestFinished(() => opened.close());
  return opened;
}

/** Bytes may come back as any kind of Uint8Array, and buckets in any order. */
async function contents(storage: OpenStorage) {
  const { revision, rows } = await storage.load();
  const plain = rows.map(([bucket, key, value]): Row => {
    return [bucket, key, ArrayBuffer.isView(value) ? new Uint8Array(value as Uint8Array) : value];
  });
  return { revision, rows: plain.sort((a, b) => a[0].localeCompare(b[0])) };
}

/** `make` returns a new, empty storage. */
export function conformance(make: () => Storage): void {
  test("starts empty, at revision 0", async () => {
    expect(await contents(await use(make()))).toEqual({ revision: 0, rows: [] });
  });

  test("keeps bytes and objects, under any key, after it is closed", async () => {
    const rows: Row[] = [
      ["a", "", { text: "🔧\0", list: [null, 1.5, 2 ** 53 - 1] }],
      ["b", "it's \0 🔧", Uint8Array.of(0, 255, 1)],
      ["c", "007", Uint8Array.of(123, 125)],
    ];
    const storage = make();
    const first = await storage.open();
    expect(await first.commit(0, rows)).toBe(0);
    await first.close();
    expect(await contents(await use(storage))).toEqual({ revision: 1, rows });
  });

  test("replaces and deletes within one bucket", async () => {
    const storage = await use(make());
    await storage.commit(
      0,
      ["a", "b", "c"].map((bucket) => [bucket, "k", { n: 1 }]),
    );
    await storage.commit(1, [
      ["a", "k", { n: 2 }],
      ["b", "k", undefined],
      ["d", "k", undefined],
    ]);
    const rows = [
      ["a", "k", { n: 2 }],
      ["c", "k", { n: 1 }],
    ];
    expect(await contents(storage)).toEqual({ revision: 2, rows });
  });

  test("returns many numbered keys in order", async () => {
    const keys = Array.from({ length: 1000 }, (_, i) => String(i).padStart(4, "0"));
    const storage = await use(make());
    await storage.commit(
      0,
      keys.toReversed().map((key) => ["queue", key, {}]),
    );
    expect((await storage.load()).rows.map(([, key]) => key)).toEqual(keys);
  });

  test("lets exactly one of two racing commits through", async () => {
    const storage = make();
    const both = [await use(storage), await use(storage)];
    const found = await Promise.all(both.map((each, i) => each.commit(0, [["a", `${i}`, {}]])));
    expect(found.toSorted()).toEqual([0, 1]);
    const rows = [["a", `${found.indexOf(0)}`, {}]];
    for (const each of both) expect(await contents(each)).toEqual({ revision: 1, rows });
  });

  test("refuses a commit from any earlier revision", async () => {
    const storage = await use(make());
    for (let revision = 0; revision < 300; revision++)
      await storage.commit(revision, [["a", "k", {}]]);
    for (const stale of [0, 1, 254, 255, 256, 299])
      expect(await storage.commit(stale, [["b", "k", {}]])).toBe(300);
    expect(await contents(storage)).toEqual({ revision: 300, rows: [["a", "k", {}]] });
  });

  test("discards rows only at the revision that is expected, if it can at all", async () => {
    const storage = await use(make());
    if (!storage.discard) return;
    const row: Row = ["a", "k", {}];
    expect(await storage.discard([["a", "k", undefined]], 0)).toBe(0);
    await storage.commit(0, [row]);
    expect(await storage.discard([["a", "k", undefined]], 0)).toBe(1);
    expect(await contents(storage)).toEqual({ revision: 1, rows: [row] });
    expect(await storage.discard([["a", "k", undefined]], 1)).toBe(1);
    expect(await contents(storage)).toEqual({ revision: 1, rows: [] });
  });

  test("holds a device's pending edits through an upgrade", async () => {
    const storage = make();
    const old = await launch(1, { storage });
    const { id } = await old.inspections.create({
      title: "Valve",
      address: "1 High St, Leeds, LS1",
    });
    await old.db.close();
    const { db, inspections } = await launch(5, { storage });
    expect(inspections.get(id).site.city).toBe("Leeds");
    expect(db.pending).toMatchObject([{ version: 1 }]);
  });
}

/** For a storage that can fail: a write that it cannot serialize stands for any failure. */
export function atomicity(make: () => Storage): void {
  test("makes none of the writes of a commit that fails", async () => {
    const storage = await use(make());
    await storage.commit(0, [["a", "k", {}]]);
    const unwritable = { big: 1n, run() {} };
    const failing = storage.commit(1, [
      ["a", "k", undefined],
      ["b", "k", {}],
      ["c", "k", unwritable],
    ]);
    await expect(failing).rejects.toThrow();
    expect(await contents(storage)).toEqual({ revision: 1, rows: [["a", "k", {}]] });
    expect(await storage.commit(1, [["b", "k", {}]])).toBe(1);
  });
}
