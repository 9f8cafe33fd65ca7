// Arrays that are shown as lists, lists that are shown as values, and saves of a whole record.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import type { Conflict, Database } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { doom, launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

/** Starts a node with two versions, each given as its steps, and an app of each. */
async function pair(first: string, second: string) {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-arrays-"));
  onTestFinished(() => rmSync(dir, { recursive: true, force: true }));
  [first, second].forEach((steps, i) => {
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`);
  });
  const cluster = await startCluster("--shards", "1", "--migrations", dir);
  onTestFinished(cluster.stop);
  const another = async (n: number) =>
    (await launch(n, { schema: generate(n, dir), url: cluster.url })).db;
  const [v1, v2] = await Promise.all([1, 2].map(another));
  const sync = async () => {
    for (const db of [v1, v2, v1]) await db.synced();
  };
  await sync();
  const amend = async (steps: string) => {
    const file = join(scratchDir(), "2.yaml");
    writeFileSync(file, `{version: 2, steps: [${steps}]}`);
    await cluster.migrate("amend", file);
    await sync();
  };
  return { v1, v2, old: v1.space(SPACE), now: v2.space(SPACE), sync, another, amend, cluster, dir };
}

test("a pending write to a field that starts from another reads as it was written", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {stock: int, name: string, note: string}}",
    "{add: jobs.left, type: int, from: stock, merge: sum}, {add: jobs.label, type: string, from: name, merge: text}",
  );
  await old.jobs.create({ id: "j", stock: 44, name: "Valve" });
  await sync();
  const written = { left: 51, label: "Valve north" };
  // Neither is awaited, so the second is made on top of the first.
  const saved = [now.jobs.update("j", { note: "Checked" }), now.jobs.update("j", written)];
  expect(now.jobs.get("j")).toMatchObject(written);
  await Promise.all(saved);
  await sync();
  expect(now.jobs.get("j")).toMatchObject(written);
});

test("a first item whose one field is null survives a change to another field", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {title: string, visits: {type: list, of: {who: string, notes: string}}}}",
    "{unwrap: jobs.visits, field: who, into: who}",
  );
  await old.jobs.create({ id: "j", visits: [{ notes: "Gas smell" }] });
  await sync();
  await now.jobs.update("j", (job) => void (job.title = "Pump"));
  await now.jobs.update("j", { ...now.jobs.get("j"), title: "Pump 7" });
  await sync();
  expect(old.jobs.get("j")).toMatchObject({ title: "Pump 7", visits: [{ notes: "Gas smell" }] });
});

test("a zero that stands in for a value is written only when the app asks for just that", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {title: string, hours: {type: int, required: true}}}",
    "{convert: jobs.hours, to: {hours: string}, up: string(hours), down: int(hours)}",
  );
  const ids = ["copy", "draft", "patch", "whole"];
  for (const id of ids) await now.jobs.create({ id, hours: "2 to 3" });
  await sync();
  await old.jobs.update("copy", { title: "Pump", hours: 0 });
  await old.jobs.update("draft", (job) => void (job.hours = 0));
  await old.jobs.update("patch", { hours: 0 });
  await old.jobs.update("whole", { ...old.jobs.get("whole") });
  await old.jobs.create({ ...old.jobs.get("whole") });
  await sync();
  expect(ids.map((id) => now.jobs.get(id)!.hours)).toEqual(["2 to 3", "0", "0", "2 to 3"]);
});

test("no item is written while the whole of its array is untranslated", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {parts: string}}",
    `{convert: jobs.parts, to: {parts: {type: array, of: {name: string}}}, up: parseJson(parts), down: toJson(parts)},
     {extract: jobs.parts, into: parts, parent: job}`,
  );
  await old.jobs.create({ id: "j", parts: "a seal and a bolt" });
  await sync();
  await expect(now.parts.create({ job: "j", name: "gasket" })).rejects.toThrow(/cannot show/);
  await sync();
  expect(old.jobs.get("j")!.parts).toBe("a seal and a bolt");
});

test("a create of a live record, or an update of an implied one, leaves other fields alone", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {title: string, site: string, priority: {type: int, default: 3}}}",
    `{alter: jobs.priority, default: 5}, {extract: jobs, key: [site], into: sites, reference: site_id},
     {add: sites.name, type: string}, {add: sites.risk, type: int, default: 3}, {alter: sites.risk, default: 5}`,
  );
  await old.jobs.create({ id: "j", site: "york", priority: 1 });
  await sync();
  await now.jobs.create({ id: "j", title: "Pump" });
  await now.jobs.create({ id: "k" });
  await now.sites.update("york", { name: "York" });
  await sync();
  expect(old.jobs.list({ orderBy: "id" })).toMatchObject([{ priority: 1 }, { priority: 5 }]);
  expect(now.sites.get("york")).toMatchObject({ name: "York", risk: 3 });
});

test("a create of a live record does not write the values that it leaves as they are", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {title: string, status: string, state: string}}",
    `{enum: jobs.status, values: {open: [open], other: [other]}, fallback: other},
     {convert: jobs, from: [state], to: {state: int}, up: int(state), down: string(state)}`,
  );
  await old.jobs.create({ id: "j", status: "Ask Sam", state: "unsure" });
  await sync();
  await now.jobs.create({ ...now.jobs.get("j"), title: "Valve" });
  await sync();
  expect(old.jobs.get("j")).toMatchObject({ title: "Valve", status: "Ask Sam", state: "unsure" });
  await now.jobs.create({ ...now.jobs.get("j"), status: "open" });
  await sync();
  expect(old.jobs.get("j")).toMatchObject({ status: "open", state: "unsure" });
});

test("nor does it undo a colleague's change to a field that has no lens", async () => {
  const { v2, old, now, sync, another } = await pair(
    "{create: jobs, fields: {title: string, site: string, due: date}}",
    "{add: jobs.note, type: string}",
  );
  await old.jobs.create({ id: "j", site: "Leeds" });
  await sync();
  v2.disconnect();
  await now.jobs.create({ ...now.jobs.get("j"), title: "Valve" });
  await (
    await old.jobs.update("j", { site: "York", due: "2027-03-01" })
  ).verdict;
  v2.connect();
  await sync();
  const fresh = await another(1);
  await fresh.synced();
  for (const { jobs } of [old, now, fresh.space(SPACE)])
    expect(jobs.get("j")).toMatchObject({ title: "Valve", site: "York", due: "2027-03-01" });
  expect(v2.conflicts).toEqual([]);
});

test("a deleted entity is back once a later write refers to it, and can be written", async () => {
  const { old, now, sync } = await pair(
    "{create: orders, fields: {customer: string, item: string}}",
    `{extract: orders, key: customer, into: customers, reference: customer_id},
     {add: customers.note, type: string}`,
  );
  await now.customers.create({ customer: "Wile", note: "Has a dog" });
  await now.customers.delete("Wile");
  await sync();
  await old.orders.create({ id: "a", customer: "Wile" });
  await sync();
  expect(now.customers.list()).toMatchObject([{ id: "Wile", note: "Has a dog" }]);
  await now.customers.delete("Wile");
  expect(now.customers.list()).toEqual([]);
  await sync();
  await old.orders.update("a", { item: "anvil" });
  await sync();
  expect(now.customers.list()).toEqual([]);
  await now.orders.create({ id: "b", customer_id: "Wile" });
  const { verdict } = await now.customers.update("Wile", { note: "Has two" });
  expect(await verdict).toMatchObject({ status: "applied" });
  expect(now.customers.list()).toMatchObject([{ id: "Wile", note: "Has two" }]);
});

test("a form saves to the item that it showed, whichever has its id now", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {lines: {type: array, of: {id: string, text: string}}}}",
    "{extract: jobs.lines, into: lines, parent: job}",
  );
  const texts = () => old.jobs.list({ orderBy: "id" }).map(({ lines }) => lines[0]?.text);
  await old.jobs.create({ id: "a", lines: [] });
  await old.jobs.create({ id: "b", lines: [{ id: "1", text: "Mine" }] });
  await sync();
  const shown = now.lines.get("1")!;
  await old.jobs.update("a", { lines: [{ id: "1", text: "Theirs" }] });
  await sync();
  await now.lines.update(shown, { ...shown, text: "Corrected" });
  await sync();
  expect(texts()).toEqual(["Theirs", "Corrected"]);

  await old.jobs.update("b", { lines: [] });
  await sync();
  await expect(now.lines.update(shown, { text: "Again" })).rejects.toMatchObject({
    code: "record_missing",
  });
});

test("an id that items of two records have reaches neither by itself", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {lines: {type: array, of: {id: string, text: string}}}}",
    "{extract: jobs.lines, into: lines, parent: job}",
  );
  await old.jobs.create({ id: "a", lines: [] });
  await old.jobs.create({ id: "b", lines: [{ id: "1", text: "Mine" }] });
  await old.jobs.update("a", { lines: [{ id: "1", text: "Theirs" }] });
  await sync();
  await expect(now.lines.delete("1")).rejects.toMatchObject({ code: "record_missing" });
  await now.lines.update("1@a", { text: "Updated" });
  await now.lines.create({ id: "1", job: "b", text: "Created again" });
  await sync();
  expect(old.jobs.list({ orderBy: "id" }).map(({ lines }) => lines)).toEqual([
    [{ id: "1", text: "Updated" }],
    [{ id: "1", text: "Created again" }],
  ]);
});

test("an item moves with the fields that only an older app has", async () => {
  const { old, now, sync } = await pair(
    "{create: jobs, fields: {parts: {type: array, of: {name: string, note: string}}}}",
    "{remove: jobs.parts.note}, {extract: jobs.parts, into: parts, parent: job}",
  );
  await old.jobs.create({ id: "a", parts: [{ name: "bolt" }, { name: "seal", note: "Ordered" }] });
  await old.jobs.create({ id: "b" });
  await sync();
  const [, seal] = now.parts.list({ orderBy: "name" });
  await now.parts.update(seal.id, { job: "b" });
  await sync();
  expect(old.jobs.get("b")!.parts).toEqual([{ name: "seal", note: "Ordered" }]);
});

test("a form follows an item that has moved to another record", async () => {
  const { now } = await pair(
    "{create: jobs, fields: {lines: {type: array, of: {text: string, note: string}}}}",
    "{extract: jobs.lines, into: lines, parent: job}",
  );
  for (const id of ["a", "b"]) await now.jobs.create({ id });
  await now.lines.create({ id: "x", job: "a", text: "Mine" });
  const shown = now.lines.get("x")!;
  await now.lines.update("x", { job: "b", note: "Moved" });
  await now.lines.update(shown, { ...shown, text: "Corrected" });
  expect(now.lines.list()).toEqual([{ id: "x", job: "b", text: "Corrected", note: "Moved" }]);
});

test("an item moves with the values that the app cannot show", async () => {
  const { old, now, sync } = await pair(
    `{create: jobs, fields: {parts: {type: array, of: {name: string, qty: string}}}},
     {extract: jobs.parts, into: parts, parent: job}`,
    `{add: parts.finding, type: string}, {add: parts.tested, type: bool, default: false},
     {convert: parts, from: [qty], to: {qty: int}, up: int(qty), down: string(qty)}`,
  );
  for (const id of ["a", "b"]) await old.jobs.create({ id });
  for (const id of ["found", "plain", "vague"]) await old.parts.create({ id, job: "a", qty: "1" });
  await old.parts.update("vague", { qty: "a few" });
  await sync();
  await now.parts.update("found", { finding: "Cracked weld" });
  await sync();
  expect(now.parts.untranslated("vague")).toMatchObject([
    { field: "qty", written: [{ value: "a few" }] },
  ]);
  await old.parts.update("found", { job: "b" });
  await now.parts.update("vague", { job: "b" });
  await sync();
  expect(now.parts.get("found")).toMatchObject({ job: "b", finding: "Cracked weld" });
  expect(old.parts.get("vague")).toMatchObject({ job: "b", qty: "a few" });
});

test("the loser of a race with a removal can bring back the item and its hidden field", async () => {
  const { v1, v2, old, now, sync } = await pair(
    "{create: jobs, fields: {photos: {type: array, of: {url: string}}}}",
    "{extract: jobs.photos, into: photos, parent: job, key: url}, {add: photos.finding, type: string}",
  );
  await now.jobs.create({ id: "j" });
  for (const id of ["a", "b"]) await now.photos.create({ id, job: "j", url: id });
  await sync();
  v1.disconnect();
  await now.photos.update("a", { finding: "Cracked weld" });
  await v2.synced();
  await old.jobs.update("j", { photos: [{ url: "b" }, { url: "c" }] });
  v1.connect();
  await sync();
  await v2.conflicts[0].keep("lost");
  await sync();
  expect(now.photos.list({ orderBy: "url" })).toMatchObject([
    { url: "a", finding: "Cracked weld" },
    { url: "b" },
    { url: "c" },
  ]);
});

test("an item that may be another is a conflict, whose lost side is the item as it was", async () => {
  const { v1, v2, old, now, sync } = await pair(
    "{create: jobs, fields: {parts: {type: array, of: {kind: string, size: int, note: string}}}}",
    "{add: jobs.parts.tested, type: bool, default: false}",
  );
  const parts = [{ kind: "elbow", size: 4, note: "worn", tested: true }];
  await now.jobs.create({ id: "j", parts });
  await sync();
  await old.jobs.update("j", { parts: [{ kind: "elbow bend", size: 9, note: "spare" }] });
  await sync();
  expect([v1.conflicts, v2.conflicts]).toMatchObject([[{ outcome: "won" }], [{ outcome: "lost" }]]);
  expect(v2.conflicts[0].lost.set).toEqual({ parts });
  expect(now.jobs.get("j")!.parts).toMatchObject([{ size: 9, tested: true }]);
  await v2.conflicts[0].keep("lost");
  await sync();
  expect(now.jobs.get("j")!.parts).toEqual(parts);
});

test.each([
  ["that stays an array", "{add: jobs.notes, type: string}"],
  ["that becomes a list", "{alter: jobs.parts, type: list, key: sku}"],
])("an addition to an array %s leaves out an item that was rejected", async (_, second) => {
  const { v1, old, sync } = await pair(
    "{create: jobs, fields: {title: string, parts: {type: array, of: {sku: string}}}}",
    second,
  );
  await old.jobs.create({ id: "j", parts: [{ sku: "seal" }] });
  await sync();
  v1.disconnect();
  await v1.transact(SPACE, ({ jobs }) => {
    doom(jobs);
    jobs.update("j", { parts: [{ sku: "seal" }, { sku: "rejected" }] });
  });
  await old.jobs.update("j", { parts: [...old.jobs.get("j")!.parts, { sku: "valve" }] });
  v1.connect();
  await sync();
  expect(v1.rejected).toHaveLength(1);
  expect(old.jobs.get("j")!.parts).toEqual([{ sku: "seal" }, { sku: "valve" }]);
});

test.each([true, false])("a tick on top of a guess, which is rejected: %s", async (isRejected) => {
  const { v1, old, sync } = await pair(
    "{create: jobs, fields: {steps: {type: array, of: {text: string, done: bool}}}}",
    "{add: jobs.title, type: string}",
  );
  const steps = (...texts: string[]) => texts.map((text) => ({ text, done: false }));
  await old.jobs.create({ id: "j", steps: steps("Valve", "Seal", "Meter") });
  await sync();
  v1.disconnect();
  await v1.transact(SPACE, ({ jobs }) => {
    if (isRejected) doom(jobs);
    jobs.update("j", { steps: steps("Valve", "Pump", "Meter") });
  });
  await old.jobs.update("j", (job) => void (job.steps[0].done = true));
  await old.jobs.update("j", (job) => void (job.steps[1].done = true));
  v1.connect();
  await sync();
  expect(v1.rejected).toHaveLength(Number(isRejected));
  expect(v1.conflicts).toHaveLength(Number(isRejected));
  await v1.conflicts[0]?.keep("lost");
  await sync();
  expect(old.jobs.get("j")!.steps.slice(0, 2)).toEqual([
    { text: "Valve", done: true },
    { text: isRejected ? "Seal" : "Pump", done: !isRejected },
  ]);
});

test("a move on top of a rejected guess takes no other item", async () => {
  const { old, sync, cluster, dir } = await pair(
    "{create: jobs, fields: {steps: {type: array, of: {text: string}}}}",
    "{extract: jobs.steps, into: steps, parent: job}",
  );
  await old.jobs.create({ id: "j", steps: [{ text: "Seal" }] });
  await old.jobs.create({ id: "k" });
  await sync();
  const storage = memory();
  const open = async (n: number) =>
    (await launch(n, { schema: generate(n, dir), url: cluster.url, storage })).db;
  const before = await open(1);
  const { jobs } = before.space(SPACE);
  await before.synced();
  before.disconnect();
  expect(jobs.list()).toHaveLength(2);
  await before.transact(SPACE, ({ jobs }) => {
    doom(jobs);
    jobs.update("j", { steps: [{ text: "Pump" }] });
  });
  await before.close();
  const after = await open(2);
  after.disconnect();
  const { steps } = after.space(SPACE);
  expect(steps.list()).toMatchObject([{ text: "Pump" }]);
  await steps.update(steps.list()[0].id, { job: "k" });
  after.connect();
  await after.synced();
  expect(steps.list()).toMatchObject([{ text: "Seal", job: "j" }]);
  expect(after.conflicts).toHaveLength(1);
});

/** Has two new apps and an old one go offline, with one part in the first of three jobs. */
async function depot() {
  const { v1, v2, old, now, another } = await pair(
    "{create: jobs, fields: {parts: {type: array, of: {name: string, size: int, note: string}}}}",
    "{extract: jobs.parts, into: parts, parent: job, key: name}",
  );
  const v3 = await another(2);
  const sync = async (...first: Database[]) => {
    for (const db of [...first, v1, v2, v3, v1, v2]) {
      db.connect();
      await db.synced();
      db.disconnect();
    }
  };
  for (const id of ["a", "b", "c"]) await now.jobs.create({ id });
  await now.parts.create({ id: "p", job: "a", name: "seal", size: 1 });
  await sync(v2);
  const parts = () => now.parts.list().map(({ id, job, size }) => [id, job, size]);
  return { ana: v2, bo: v3, cy: v1, old, sync, parts };
}

test("an item that two people move ends where the first put it, and the other can have it", async () => {
  const { ana, bo, sync, parts } = await depot();
  await ana.space(SPACE).parts.update("p", { job: "b" });
  await bo.space(SPACE).parts.update("p", { job: "c" });
  await sync(ana, bo);
  expect(parts()).toEqual([["p", "b", 1]]);
  expect([ana, bo].map((db) => db.conflicts.map((c) => c.outcome))).toEqual([[], ["lost"]]);
  await bo.conflicts[0].keep("lost");
  await sync(bo);
  expect(parts()).toEqual([["p", "c", 1]]);
});

test.each([true, false])(
  "an old app's change goes with a moved item, or is kept there (moved first: %s)",
  async (first) => {
    const { ana, cy, old, sync, parts } = await depot();
    await ana.space(SPACE).parts.update("p", { job: "b" });
    await old.jobs.update("a", { parts: [{ name: "seal", size: 2 }] });
    await sync(first ? ana : cy);
    expect(cy.conflicts).toHaveLength(Number(first));
    await cy.conflicts[0]?.keep("lost");
    await sync(cy);
    expect(parts()).toEqual([["p", "b", 2]]);
    expect([ana.conflicts, cy.conflicts]).toEqual([[], []]);
  },
);

test.each([true, false])(
  "the first of a move and a delete stands, and the other can be kept (moved first: %s)",
  async (first) => {
    const { ana, bo, sync, parts } = await depot();
    await ana.space(SPACE).parts.update("p", { job: "b" });
    await bo.space(SPACE).parts.delete("p");
    await sync(first ? ana : bo);
    expect(parts()).toEqual(first ? [["p", "b", 1]] : []);
    const later = first ? bo : ana;
    await later.conflicts[0].keep("lost");
    await sync(later);
    expect(parts()).toEqual(first ? [] : [["p", "b", 1]]);
  },
);

/** Ana, offline, moves a hose and changes it. Bo has changed it unseen, and the seal too. */
async function movedAndChanged() {
  const { v1, old, sync, cluster, dir } = await pair(
    "{create: jobs, fields: {parts: {type: array, of: {name: string, state: string}}}}",
    "{extract: jobs.parts, into: parts, parent: job, key: name}",
  );
  const parts = (seal: string, hose: string) =>
    Object.entries({ seal, hose }).map(([name, state]) => ({ name, state }));
  await old.jobs.create({ id: "a", parts: parts("new", "new") });
  await old.jobs.create({ id: "b", parts: [] });
  await sync();
  const options = { schema: generate(2, dir), storage: memory() };
  const { db: ana } = await launch(2, { ...options, url: cluster.url });
  await ana.synced();
  ana.disconnect();
  const rows = ana.space(SPACE).parts;
  const [seal, hose] = ["seal", "hose"].map((name) => rows.list().find((p) => p.name === name)!.id);
  await rows.update(hose, { job: "b" });
  await rows.update(hose, { state: "ana" });
  const { db: bo } = await launch(1, { schema: generate(1, dir), url: cluster.url });
  await bo.synced();
  v1.disconnect();
  await bo.space(SPACE).jobs.update("a", { parts: parts("bo", "bo") });
  await bo.synced();
  return { ana, cy: v1, seal, parts, cluster, options };
}

test.each(["a device", "a request with no base"])(
  "such an edit is no side of a clash over another item with %s",
  async (writer) => {
    const { ana, cy, parts, cluster } = await movedAndChanged();
    const [api, set] = [`${cluster.url}/v1/spaces/${SPACE}`, { parts: parts("cy", "new") }];
    ana.connect();
    await ana.synced();
    if (writer === "a device") {
      await cy.space(SPACE).jobs.update("a", { parts: [...set.parts].reverse() });
      cy.connect();
      await cy.synced();
    } else {
      const edits = [{ seq: 1, ops: [{ op: "update", collection: "jobs", id: "a", set }] }];
      const body = JSON.stringify({ version: 1, writer: "office", edits });
      await fetch(`${api}/edits`, { method: "POST", body });
    }
    await ana.synced();
    const listed: Conflict[] = (await (await fetch(`${api}/conflicts?version=1`)).json()).conflicts;
    const lostByAna = listed.filter(({ lost }) => lost.author === ana.author);
    expect([lostByAna, ana.conflicts.map(({ outcome }) => outcome)]).toEqual([[], ["won"]]);
  },
);

test("whoever made such an edit has no conflict with it after a relaunch", async () => {
  const { ana, seal, cluster, options } = await movedAndChanged();
  await ana.close();
  const { db: offline } = await launch(2, options);
  await offline.space(SPACE).parts.update(seal, { state: "ana" });
  await offline.close();
  const { db } = await launch(2, { ...options, url: cluster.url });
  await db.synced();
  expect(db.conflicts.map(({ lost, won }) => lost.author === won.author)).toEqual([false, false]);
});

const inCentimetres = (divisor: string) =>
  `{convert: jobs.parts, from: [mm], to: {cm: number}, up: double(mm) / ${divisor}, down: int(cm * ${divisor})}, {extract: jobs.parts, into: parts, parent: job}`;

/** An old app has measured a seal and a hose, and a wrong lens takes its millimetres for centimetres. */
async function mismeasured() {
  const apps = await pair(
    "{create: jobs, fields: {parts: {type: array, of: {name: string, mm: int}}}}",
    inCentimetres("1.0"),
  );
  const { old, now, sync } = apps;
  const parts = ["seal", "hose"].map((name) => ({ name, mm: 200 }));
  await old.jobs.create({ id: "a", parts });
  await old.jobs.create({ id: "b", parts: [{ name: "valve", mm: 50 }] });
  await sync();
  const [seal, hose] = parts.map(({ name }) => now.parts.list().find((p) => p.name === name)!.id);
  return { ...apps, seal, hose };
}

test("an amendment repairs a moved item, and spares one that the new app measured", async () => {
  const { v1, v2, old, now, sync, amend, seal, hose } = await mismeasured();
  await now.parts.update(hose, { cm: 30 });
  for (const id of [seal, hose]) await now.parts.update(id, { job: "b" });
  await sync();
  await amend(inCentimetres("10.0"));
  expect(old.jobs.get("b")!.parts).toEqual([
    { name: "valve", mm: 50 },
    { name: "seal", mm: 200 },
    { name: "hose", mm: 300 },
  ]);
  expect([seal, hose].map((id) => now.parts.get(id)!.cm)).toEqual([20, 30]);
  expect([v1.conflicts, v2.conflicts]).toEqual([[], []]);
});

test.each(["a", "b"])(
  "an item whose move was parted by job %s leaving stays, and an amendment leaves it as it was",
  async (gone) => {
    const { v2, old, now, sync, amend, seal, cluster } = await mismeasured();
    v2.disconnect();
    await now.parts.update(seal, { job: "b" });
    await old.jobs.move(gone, "other:crew");
    v2.connect();
    await sync();
    await amend(inCentimetres("10.0"));
    expect(v2.rejected).toMatchObject([{ code: "parted" }]);
    const space = gone === "a" ? "other:crew" : SPACE;
    const answer = await fetch(`${cluster.url}/v1/spaces/${space}/records/jobs?version=1`);
    const { records } = await answer.json();
    expect(records[0].parts).toContainEqual({ name: "seal", mm: 200 });
  },
);

test("an amendment repairs each of many items that a device moved offline", async () => {
  const { v1, v2, old, now, sync, amend } = await mismeasured();
  const parts = Array.from({ length: 42 }, (_, n) => ({ name: `part ${n}`, mm: 100 + n }));
  await old.jobs.create({ id: "c", parts });
  await sync();
  v2.disconnect();
  for (const { id, job } of now.parts.list().toSorted((a, b) => a.cm - b.cm)) {
    if (job === "c") await now.parts.update(id, { job: "b" });
  }
  v2.connect();
  await sync();
  await amend(inCentimetres("10.0"));
  expect(old.jobs.get("b")!.parts).toEqual([{ name: "valve", mm: 50 }, ...parts]);
  expect([v1.conflicts, v2.conflicts]).toEqual([[], []]);
});

test("a clash with an edit that moved a converted item is told once, and can be settled", async () => {
  const { v1, v2, old, now, sync, seal } = await mismeasured();
  v1.disconnect();
  const valve = now.parts.list().find((part) => part.name === "valve")!.id;
  await v2.transact(SPACE, ({ parts }) => {
    parts.update(seal, { job: "b" });
    parts.update(valve, { cm: 7 });
  });
  await v2.synced();
  await old.jobs.update("b", { parts: [{ name: "valve", mm: 60 }] });
  v1.connect();
  await sync();
  expect(v2.conflicts.filter(({ lost }) => lost.field === "parts")).toEqual([]);
  const { verdict } = await v2.conflicts.at(-1)!.keep("lost");
  expect(await verdict).toEqual({ status: "applied" });
  expect([seal, valve].map((id) => now.parts.get(id)!.cm)).toEqual([200, 7]);
});

test("an edit on top of a pending one shows the same before it is saved as after", async () => {
  const { v1, v2, old, now } = await pair(
    "{create: jobs, fields: {code: string}}",
    `{split: jobs.code, into: [fund, serial], pattern: "^(?P<fund>[A-Z]+)-(?P<serial>[0-9]+)$"}`,
  );
  await old.jobs.create({ id: "j" });
  await v1.synced();
  await v2.synced();
  const shown = old.jobs.get("j")!;
  await now.jobs.update("j", { fund: "ABC" });
  await v2.synced();
  await v1.synced();
  v1.disconnect();
  await old.jobs.update(shown, { code: "x" });
  const saved = old.jobs.update("j", { code: null });
  expect(old.jobs.get("j")!.code).toBe(null);
  await saved;
  expect(old.jobs.get("j")!.code).toBe(null);
});

test("a write that takes a colleague's word, and also overwrites her text, is listed with her text", async () => {
  const { v1, v2, old, now, sync, another, cluster } = await pair(
    "{create: jobs, fields: {address: string}}",
    `{split: jobs.address, into: [street, city], separator: ", ", rest: street}, {alter: jobs.street, merge: text}`,
  );
  await old.jobs.create({ id: "j", address: "Elm Road, York" });
  await sync();
  const bo = await another(2);
  await bo.synced();
  for (const db of [v1, v2, bo]) db.disconnect();
  const api = `${cluster.url}/v1/spaces/${SPACE}`;
  await v1.transact(SPACE, ({ jobs }) => {
    jobs.update("j", { address: "Gate" });
    doom(jobs);
  });
  await old.jobs.update("j", { address: "Oak Road Gate, Hull" });
  await now.jobs.update("j", { street: "Elm Lane Gate" });
  await bo.transact(SPACE, ({ jobs }) => {
    jobs.update("j", { street: "Elm Road Gate" });
    doom(jobs);
  });
  await bo.space(SPACE).jobs.update("j", { street: "Ash Way" });
  for (const db of [v1, v2, bo, v2]) {
    db.connect();
    await db.synced();
  }
  const reply = await fetch(`${api}/conflicts?version=2`);
  for (const conflicts of [v2.conflicts, (await reply.json()).conflicts as Conflict[]]) {
    const lostToBo = conflicts.filter(({ won }) => won.author === bo.author);
    expect(lostToBo.map(({ lost }) => lost.value).join()).toContain("Elm Lane Gate");
  }
});
