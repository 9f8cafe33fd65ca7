// From a call to ops: what is written, what is left alone, and what is refused.

import fc from "fast-check";
import { describe, expect, test } from "vitest";
import type { Database, Storage } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { backUp, intercept, launch, SPACE } from "./support/device.js";
import { jobs as jobsSchema } from "./support/schemas.js";
import { CREATE, UPDATE, change, op, scripted } from "./support/script.js";

const lastOps = (db: Database) => db.pending.at(-1)!.ops;

/** Has the server apply all that is pending, so that it is no longer. */
async function confirmed(version: number, storage: Storage) {
  const server = scripted();
  const device = await launch(version, { storage, ...server.options });
  const line = await server.accept();
  await line.welcome();
  await line.say(line.echo(line.runs[0], 1));
  device.db.disconnect();
  return device;
}

describe("fields", () => {
  test("a write shows before it is saved, and the next builds on it", async () => {
    const { db, inspections } = await launch(2);
    const calls = [inspections.create({ id: "a", title: "Valve" })];
    for (let i = 0; i < 3; i++) calls.push(inspections.update("a", (d) => void d.priority++));
    expect(inspections.get("a")).toMatchObject({ priority: 6, city: null, photos: [] });
    await Promise.all(calls);
    expect(db.pending.map(({ ops }) => ops[0].set!.priority)).toEqual([undefined, 4, 5, 6]);
  });

  test("saving a form again does not flatten what a newer version wrote", async () => {
    const storage = memory();
    const newer = await launch(5, { storage });
    await newer.inspections.create({ id: "a", title: "Valve", status: "escalated" });
    const { db, inspections } = await confirmed(3, storage);
    const form = { ...inspections.get("a"), notes: "Checked" };
    await inspections.update("a", (draft) => void Object.assign(draft, form));
    expect(lastOps(db)).toMatchObject([{ op: "update", set: { notes: "Checked" } }]);
    expect(Object.keys(lastOps(db)[0].set!)).toEqual(["notes"]);
    expect(newer.inspections.get("a").status).toBe("escalated");
  });

  test("the value on show is not written again, even over a pending write", async () => {
    const { db, inspections } = await launch(1);
    await inspections.create({ id: "a", title: "Valve", notes: "Loose" });
    await inspections.update("a", (draft) => void (draft.notes = "Loose"));
    await inspections.update("a", (draft) => void (draft.fax = null));
    expect(db.pending).toHaveLength(1);
  });

  test("a stand-in zero is written when assigned; a failed lens shows what was written", async () => {
    const storage = memory();
    const old = await launch(1, { schema: jobsSchema(1), storage });
    await old.jobs.create({ id: "a", name: "Dig", size: "unknown" });
    const { db, jobs } = await launch(2, { schema: jobsSchema(2), storage });
    expect(jobs.get("a")).toMatchObject({ owner: "", metres: null });
    const written = [{ version: 1, field: "size", value: "unknown" }];
    expect(jobs.untranslated("a")).toMatchObject([{ field: "metres", written }]);
    await jobs.update("a", { owner: "", metres: null });
    expect(lastOps(db)[0].set).toEqual({ owner: "" });
  });

  test("a patch merges objects, and a draft clears what it deletes", async () => {
    const { inspections } = await launch(5);
    const site = { street: "1 High St", city: "Leeds", postcode: "LS1" };
    await inspections.create({ id: "a", title: "Valve", site, notes: "x", priority: 1 });
    await inspections.update("a", { site: { city: "York" } });
    await inspections.update("a", (draft) => void (delete draft.notes, delete draft.priority));
    const expected = { site: { ...site, city: "York" }, notes: null, priority: 3 };
    expect(inspections.get("a")).toMatchObject(expected);
  });

  test("records are frozen, and share nothing with what the app passed in", async () => {
    const { jobs } = await launch(1, { schema: jobsSchema(1) });
    const extra = { depths: [1] };
    await jobs.create({ id: "a", name: "Dig", extra });
    extra.depths.push(2);
    expect(jobs.get("a").extra).toEqual({ depths: [1] });
    expect(() => jobs.get("a").extra.depths.push(3)).toThrow(TypeError);
    await jobs.update("a", (draft) => void draft.extra.depths.push(4));
    expect(jobs.get("a").extra).toEqual({ depths: [1, 4] });
  });

  test.each([
    ["an unknown field", { titel: "x" }, /no field "titel"/],
    ["an unknown inner field", { site: { town: "x" } }, /no field "site.town"/],
    ["a wrong enum value", { status: "closed" }, /one of open/],
    ["a null title", { title: null }, /cannot be null/],
    ["NaN", { depth_cm: NaN }, /finite/],
    ["half an emoji", { notes: "🔧".slice(1) }, /well-formed/],
    ["another id", { id: "b" }, /cannot change/],
    ["an async function", async () => {}, /cannot be async/],
    ["a changed copy of the draft", (d: object) => ({ ...d, title: "x" }), /change the draft/],
    ["a patch that is returned", () => ({ title: "x" }), /change the draft/],
  ])("%s is refused at the call", async (_, patch, message) => {
    const { db, inspections } = await launch(5);
    await inspections.create({ id: "a", title: "Valve" });
    const refusal = { code: "invalid", message: expect.stringMatching(message) };
    await expect(inspections.update("a", patch)).rejects.toMatchObject(refusal);
    expect(db.pending).toHaveLength(1);
  });

  test("a function that changes nothing may return what it assigned", async () => {
    const { db, inspections } = await launch(5);
    await inspections.create({ id: "a", title: "Valve" });
    await inspections.update("a", (d) => Object.assign(d, { notes: null }));
    await inspections.update("a", (d) => (d.site = { ...d.site }));
    expect(db.pending).toHaveLength(1);
  });
});

describe("lists", () => {
  const urls = (list: { url: string }[]) => list.map(({ url }) => url);

  test("rewriting a whole list keeps the fields that this version cannot see", async () => {
    const storage = memory();
    const newer = await launch(4, { storage });
    const taken_at = "2027-01-01T10:00:00Z";
    await newer.db.transact(SPACE, ({ inspections, photos }) => {
      inspections.create({ id: "a", title: "Valve" });
      for (const url of ["1", "2", "3"])
        photos.create({ id: url, inspection_id: "a", url, taken_at });
    });
    const { db, inspections } = await confirmed(1, storage);
    await inspections.update("a", { photos: [{ url: "3" }, { url: "1" }, { url: "4" }] });
    expect(urls(inspections.get("a").photos)).toEqual(["3", "1", "4"]);
    expect(lastOps(db).map((each) => each.op)).toEqual(["update", "create", "delete"]);
    const kept = newer.photos.list({ parent: "a", where: { taken_at } });
    expect(kept.map((photo) => photo.id)).toEqual(["1", "3"]);
  });

  test("an append is one op", async () => {
    const { db, inspections } = await launch(1);
    await inspections.create({ id: "a", title: "Valve", photos: [{ url: "1" }] });
    await inspections.update("a", (draft) => void draft.photos.push({ url: "2" }));
    const collection = "inspections.photos";
    const created = { op: "create", collection, parent: "a", set: { url: "2" } };
    const minted = { id: expect.any(String), position: expect.any(String) };
    expect(lastOps(db)).toEqual([{ ...created, ...minted }]);
  });

  test("an append does not take the position of an item whose removal may be rejected", async () => {
    const { db, inspections } = await launch(1);
    await inspections.create({ id: "a", title: "Valve", photos: [{ url: "a" }, { url: "b" }] });
    const removed = lastOps(db).at(-1)!.position;
    await inspections.update("a", (draft) => void draft.photos.pop());
    await inspections.update("a", (draft) => void draft.photos.push({ url: "c" }));
    expect(lastOps(db)).toMatchObject([{ op: "create", position: expect.any(String) }]);
    expect(lastOps(db)[0].position).not.toBe(removed);
  });

  test("an insertion between pending appends moves neither, however many there are", async () => {
    const { db, inspections } = await launch(1);
    await inspections.create({ id: "a", title: "Valve", photos: [{ url: "first" }] });
    const first = db.pending[0].ops[1].position!;
    for (let i = 0; i < 100; i++) {
      await inspections.update("a", (draft) => void draft.photos.push({ url: `${i}` }));
    }
    expect(lastOps(db)[0].position).toHaveLength(first.length);
    await inspections.update("a", (draft) => void draft.photos.splice(50, 0, { url: "between" }));
    expect(lastOps(db).map((each) => each.op)).toEqual(["create"]);
    expect(urls(inspections.get("a").photos).slice(49, 52)).toEqual(["48", "between", "49"]);
  });

  test("an order made offline is the same once the server has confirmed it", async () => {
    const storage = memory();
    const { inspections } = await launch(1, { storage });
    await inspections.create({ id: "a", title: "Valve", photos: [{ url: "1" }, { url: "3" }] });
    await inspections.update("a", (draft) => void draft.photos.splice(1, 0, { url: "2" }));
    await inspections.update("a", (draft) => void draft.photos.unshift({ url: "0" }));
    await inspections.update("a", (draft) => void draft.photos.push({ url: "4" }));
    const after = await confirmed(1, storage);
    expect(after.db.pending).toEqual([]);
    expect(urls(after.inspections.get("a").photos)).toEqual(["0", "1", "2", "3", "4"]);
  });

  test("copying a record copies its items, and putting an item back restores it", async () => {
    const { db, inspections } = await launch(1);
    await inspections.create({ id: "a", title: "Valve", photos: [{ url: "1" }, { url: "2" }] });
    const original = inspections.get("a");
    await inspections.create({ ...original, id: "b" });
    expect(inspections.get("a")).toBe(original);
    expect(urls(inspections.get("b").photos)).toEqual(["1", "2"]);

    await inspections.update("a", (draft) => void draft.photos.pop());
    await inspections.update("a", (draft) => void draft.photos.unshift(original.photos[1]));
    expect(lastOps(db)[0].op).toBe("restore");
    expect(inspections.get("a").photos).toEqual(original.photos.toReversed());
  });

  test("an item moved to an earlier list keeps its hidden fields", async () => {
    const storage = memory();
    const newer = await launch(2, { schema: jobsSchema(2), storage });
    const stages = [{ name: "first" }, { name: "second", steps: [{ text: "dig", done: true }] }];
    await newer.jobs.create({ id: "a", name: "Dig", owner: "Ana", stages });
    const { jobs } = await launch(1, { schema: jobsSchema(1), storage });
    await jobs.update("a", (draft) => void draft.stages[0].steps.push(draft.stages.pop().steps[0]));
    expect(newer.jobs.get("a").stages).toMatchObject([{ name: "first", steps: stages[1].steps }]);
  });

  test("removing one of two equal scalars is one op", async () => {
    const { db, jobs } = await launch(1, { schema: jobsSchema(1) });
    await jobs.create({ id: "a", name: "Dig", tags: ["x", "y", "x"] });
    await jobs.update("a", (draft) => void draft.tags.shift());
    expect(lastOps(db)).toMatchObject([{ op: "delete" }]);
  });

  test("a writer reads whatever list it wrote, pending or confirmed", async () => {
    const lists = fc.array(fc.array(fc.constantFrom(..."abcdef"), { maxLength: 7 }), {
      minLength: 2,
    });
    const rewrites = async ([first, ...later]: string[][]) => {
      const storage = memory();
      const asPhotos = (list: string[]) => list.map((url) => ({ url }));
      const creator = await launch(1, { storage });
      await creator.inspections.create({ id: "a", title: "Valve", photos: asPhotos(first) });
      const { inspections } = await confirmed(1, storage);
      for (const list of later) {
        await inspections.update("a", { photos: asPhotos(list) });
        expect(urls(inspections.get("a").photos)).toEqual(list);
      }
      const server = scripted();
      const after = await launch(1, { storage, ...server.options });
      const line = await server.accept();
      await line.welcome();
      await line.say(...line.runs.map((run) => line.echo(run, 2)));
      expect(urls(after.inspections.get("a").photos)).toEqual(later.at(-1));
      await after.db.close();
    };
    await fc.assert(fc.asyncProperty(lists, rewrites), { seed: 1, numRuns: 60 });
  });
});

describe("records", () => {
  test("a delete hides the children, and a restore brings them back", async () => {
    const { inspections, photos } = await launch(4);
    await inspections.create({ id: "a", title: "Valve" });
    await photos.create({ id: "p", inspection_id: "a" });
    await inspections.delete("a");
    expect(photos.list()).toEqual([]);
    await expect(photos.update("p", {})).rejects.toMatchObject({ code: "record_deleted" });
    await expect(photos.update("q", {})).rejects.toMatchObject({ code: "record_missing" });
    await inspections.restore("a");
    expect(photos.list()).toHaveLength(1);
  });

  test("a transaction is one edit, and leaves nothing if it throws", async () => {
    const { db, inspections } = await launch(4);
    const failing = db.transact(SPACE, (tx) => {
      tx.inspections.create({ id: "a", title: "Valve" });
      expect(tx.inspections.get("a").title).toBe("Valve");
      tx.photos.create({ inspection_id: "a", url: 7 });
    });
    await expect(failing).rejects.toMatchObject({ code: "invalid" });
    expect(inspections.list()).toEqual([]);
    await db.transact(SPACE, (tx) => {
      tx.photos.create({ inspection_id: tx.inspections.create({ title: "Valve" }) });
    });
    expect(db.pending).toMatchObject([{ ops: [{ op: "create" }, { op: "create" }] }]);
  });

  test("a pending edit lies over what others have written since", async () => {
    const server = scripted();
    const { inspections } = await launch(5, server.options);
    const line = await server.accept();
    await line.welcome();
    await line.say(change(1, [op(CREATE, "a", { title: "Valve" })]));
    await inspections.update("a", { site: { city: "York" } });
    await line.say(change(2, [op(UPDATE, "a", { address: "1 High St, Leeds, LS1" })]));
    expect(inspections.get("a").site).toEqual({
      street: "1 High St",
      city: "York",
      postcode: "LS1",
    });
  });
});

test("an upgrade and a downgrade add one row each, and touch no other", async () => {
  const inner = memory();
  const first = await launch(3, { storage: inner });
  await first.inspections.create({ id: "a", title: "Valve", inspector: "Ana" });
  const written: string[] = [];
  const storage = intercept(await backUp(inner), (commit, writes) => {
    written.push(...writes.map(([bucket]) => bucket));
    return commit();
  });
  const newer = await launch(5, { storage });
  expect(written.splice(0)).toEqual(["bundles"]);
  await newer.inspections.update("a", { inspectors: ["Bo", "Ana"] });
  written.length = 0;
  const older = await launch(1, { storage });
  expect(written).toEqual(["bundles"]);
  expect(older.inspections.get("a").inspector).toBe("Bo");
  expect(older.db.pending[1].ops[0].set).toEqual({ inspectors: ["Bo", "Ana"] });
  expect(older.db.pending[1].translate()[0].set).toEqual({ inspector: "Bo" });
});
