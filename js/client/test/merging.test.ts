// Two offline apps of different versions change one record, on a real node, through each kind of lens.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, onTestFinished, test } from "vitest";
import type { Database } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch, scratchDir } from "./support/device.js";
import { generate } from "./support/schemas.js";

const size = (width: number, height: number) => `
  - convert: parcels
    from: [size]
    to: { width: int, height: int }
    up: { width: 'int(size.split("x")[${width}])', height: 'int(size.split("x")[${height}])' }
    down: { size: 'string(${width ? "height" : "width"}) + "x" + string(${width ? "width" : "height"})' }`;

const VERSIONS = [
  `- create: parcels
    fields:
      { first: string, last: string, size: string, grams: int, pence: int, note: string,
        label: string, boxes: string, lines: { type: list, of: { sku: string, count: int } } }`,
  `- { merge: parcels, from: [first, last], into: contact, separator: " " }
  - { rename: parcels.note, to: info.memo }
  - { alter: parcels.lines.count, merge: sum }`,
  `- convert: parcels
    from: [grams]
    to: { kilos: { type: number, merge: sum } }
    up: { kilos: double(grams) / 1000.0 }
    down: { grams: int(kilos * 1000.0 + 0.5) }
  - convert: parcels
    from: [pence]
    to: { pounds: int, change: int }
    up: { pounds: pence / 100, change: pence % 100 }
    down: { pence: pounds * 100 + change }
  - convert: parcels
    from: [boxes]
    to: { boxes: { type: int, merge: sum } }
    up: { boxes: int(boxes) }
    down: { boxes: string(boxes) }
  - { wrap: parcels.label, into: labels }`,
  `- { split: parcels.contact, into: [given, family], separator: " " }
  - { alter: parcels.info.memo, merge: text }
  - { alter: parcels.labels, merge: set }
  - { extract: parcels.lines, into: lines, parent: parcel }`,
  `- { rename: parcels.info.memo, to: remarks }${size(1, 0)}`,
];

const FIRST = {
  first: "Ann",
  last: "Lee",
  size: "10x20",
  grams: 1000,
  pence: 1250,
  note: "Fragile.",
  label: "red",
  boxes: "3",
  lines: [{ id: "l", sku: "cup", count: 10 }],
};

const dir = mkdtempSync(join(tmpdir(), "shapeshift-merging-"));
let cluster: Cluster;
let spaces = 0;

const source = (version: number, steps: string) => `version: ${version}\nsteps:\n  ${steps}\n`;

beforeAll(async () => {
  VERSIONS.forEach((steps, i) => writeFileSync(join(dir, `00${i + 1}.yaml`), source(i + 1, steps)));
  cluster = await startCluster("--migrations", dir);
});

afterAll(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

/** Returns offline devices of these versions, which all hold the parcel "p". */
async function devices(...versions: number[]) {
  const space = `shop:${++spaces}`;
  const all = [];
  for (const version of [1, ...versions]) {
    const schema = generate(version, dir);
    const { db } = await launch(version, { schema, url: cluster.url, spaces: [space] });
    const { parcels, lines } = db.space(space);
    if (all.length === 0) await parcels.create({ id: "p", ...FIRST });
    await db.synced();
    db.disconnect();
    all.push({ db, parcels, lines });
  }
  return all.slice(1);
}

async function sync(...all: { db: Database }[]) {
  for (const { db } of [...all, ...all]) {
    db.connect();
    await db.synced();
    db.disconnect();
  }
}

async function served({ db }: { db: Database }, path: string) {
  return (await fetch(`${cluster.url}/v1/spaces/${db.spaces[0]}/${path}`)).json();
}

type Side = [version: number, ...edits: object[]];

const counting = (edit: (n: number) => object) => Array.from({ length: 60 }, (_, i) => edit(i + 1));
const typing = (start: string, keys: string, edit: (text: string) => object) =>
  [...keys].map((_, i) => edit(start + [...keys].slice(0, i + 1).join("")));

// Each row has what one app writes, what the other writes, and what version 1 then reads.
const CASES: [string, Side, Side, object][] = [
  ["a merge", [1, { first: "Bo" }], [2, { contact: "Ann Ng" }], { first: "Bo", last: "Ng" }],
  ["a merge and a split", [1, { last: "Ng" }], [5, { given: "Bo" }], { first: "Bo", last: "Ng" }],
  [
    "two old apps",
    [2, { contact: "Bo Lee" }],
    [3, { contact: "Ann Ng" }],
    { first: "Bo", last: "Ng" },
  ],
  ["a convert of text", [1, { size: "11x20" }], [5, { width: 21 }], { size: "11x21" }],
  ["a convert of a number", [2, { pence: 1350 }], [4, { change: 99 }], { pence: 1399 }],
  ["a sum in two units", [1, { grams: 1001 }], [3, { kilos: 1.1 }], { grams: 1101 }],
  ["a sum that was text", [1, { boxes: "5" }], [4, { boxes: 4 }], { boxes: "6" }],
  [
    "backlogs of a sum",
    [1, ...counting((n) => ({ grams: 1000 + 7 * n }))],
    [5, ...counting((n) => ({ kilos: 1 + n / 10 }))],
    { grams: 1000 + 420 + 6000 },
  ],
  [
    "a sum in a list",
    [1, { lines: [{ id: "l", sku: "cup", count: 12 }] }],
    [3, { lines: [{ id: "l", sku: "mug", count: 7 }] }],
    { lines: [{ id: "l", sku: "mug", count: 9 }] },
  ],
  [
    "keystrokes through two renames",
    [1, ...typing("Fragile.", " Keep dry 👩🏽‍🔧", (note) => ({ note }))],
    [5, ...typing("", "Très ", (start) => ({ remarks: `${start}Fragile.` }))],
    { note: "Très Fragile. Keep dry 👩🏽‍🔧" },
  ],
  ["a wrap", [1, { label: "blue" }], [3, { labels: ["red", "big"] }], { label: "blue" }],
];

describe.each(["old", "new"])("when the %s app syncs first, both changes stay", (first) => {
  test.each(CASES)("through %s", async (name, older, newer, want) => {
    const [reader, ...both] = await devices(1, older[0], newer[0]);
    for (const [i, [, ...edits]] of [older, newer].entries()) {
      for (const edit of edits) await both[i].parcels.update("p", edit);
    }
    await sync(...(first === "old" ? both : both.toReversed()), reader);
    expect(reader.parcels.get("p")).toEqual({ id: "p", ...FIRST, ...want });
    // Of two typed figures, the second is in doubt.
    const doubts = name.includes("a sum") ? 1 : 0;
    const second = first === "old" ? 1 : 0;
    for (const [i, [version]] of [older, newer].entries()) {
      const record = await served(reader, `records/parcels/p?version=${version}`);
      expect(both[i].parcels.get("p")).toEqual(record);
      expect(both[i].db.conflicts).toHaveLength(i === second ? doubts : 0);
    }
    expect((await served(reader, "conflicts?version=5")).conflicts).toHaveLength(doubts);
  });
});

test("both sides keep the same value of a sum, and it counts once", async () => {
  const [ana, bo] = await devices(1, 4);
  await ana.parcels.update("p", { boxes: "8" });
  await bo.parcels.update("p", { boxes: null });
  await sync(ana, bo);
  for (const { db } of [ana, bo]) await db.conflicts[0].keep("lost");
  await sync(ana, bo);
  expect(bo.parcels.get("p").boxes).toBe(8);
});

test("both sides bring back a rejected addition, and it counts once", async () => {
  const [ana, bo] = await devices(1, 4);
  await ana.parcels.update("p", { boxes: "8", grams: 1500, note: "Fragile. Keep dry" });
  await bo.parcels.delete("p");
  await sync(bo, ana);
  for (const { db } of [ana, bo]) await db.conflicts[0].keep("lost");
  await sync(ana, bo);
  expect(ana.parcels.get("p")).toMatchObject({
    boxes: "8",
    grams: 1500,
    note: "Fragile. Keep dry",
  });
});

// Version 5 has width and height the wrong way round, so this must be the last test.
/** Two old apps each change their own side of the size, always one edit behind the other. */
async function takeTurns(turns: number) {
  const [a, b] = await devices(1, 1);
  const change = ({ parcels }: typeof a, side: number, to: number) => {
    const sides = parcels.get("p").size.split("x");
    sides[side] = to;
    return parcels.update("p", { size: sides.join("x") });
  };
  for (let n = 1; n <= turns; n++) {
    await change(a, 0, 100 + n);
    await sync(b);
    await change(b, 1, 200 + n);
    await sync(a);
  }
  return { a, b, change };
}

test("any number of writes merge in a row, and only one that loses something is a conflict", async () => {
  const { a, b, change } = await takeTurns(50);
  await sync(b, a);
  const outcome = ({ db, parcels }: typeof a) => [parcels.get("p").size, db.conflicts.length];
  expect([a, b].map(outcome)).toEqual([a, b].map(() => ["150x250", 0]));

  await change(a, 0, 1);
  await change(b, 0, 2);
  await sync(a, b);
  expect([a, b].map(outcome)).toEqual([a, b].map(() => ["2x250", 1]));
});

test("after an amendment, writes merge as they would have under the right lens", async () => {
  const [[a, b], [c, d]] = [await devices(1, 5), await devices(1, 5)];
  for (const old of [a, c]) await old.parcels.update("p", { size: "11x20" });
  await b.parcels.update("p", { width: 21 });
  await d.parcels.update("p", { height: 21 });
  await sync(b, a, d, c);
  const outcome = ({ db, parcels }: typeof a) => [parcels.get("p").size, db.conflicts.length];
  expect([outcome(a), outcome(c)]).toEqual([
    ["11x21", 0],
    ["11x20", 1],
  ]);

  const amendment = join(scratchDir(), "005.yaml");
  writeFileSync(amendment, source(5, VERSIONS[4].replace(size(1, 0), size(0, 1))));
  await cluster.migrate("amend", amendment);
  await sync(a, c);
  expect([outcome(a), outcome(c)]).toEqual([
    ["11x20", 1],
    ["11x21", 0],
  ]);
  expect((await served(a, "conflicts?version=5")).conflicts).toHaveLength(1);
});

test("an amendment leaves a record on the side of a partition where it was created", async () => {
  const [space, dir, amendment] = ["shop:sides", scratchDir(), join(scratchDir(), "002.yaml")];
  const partition = (where: string) =>
    source(2, `- { partition: jobs, into: repairs, where: '${where}' }`);
  const jobs = "- { create: jobs, fields: { title: string, kind: string } }";
  writeFileSync(join(dir, "001.yaml"), source(1, jobs));
  writeFileSync(join(dir, "002.yaml"), partition('kind == "repiar"'));
  writeFileSync(amendment, partition('kind == "repair"'));
  const own = await startCluster("--migrations", dir);
  onTestFinished(() => own.stop());
  const { db } = await launch(2, { schema: generate(2, dir), url: own.url, spaces: [space] });
  const { repairs, jobs: others } = db.space(space);
  await repairs.create({ id: "chosen", title: "Pump" });
  await others.create({ id: "named", kind: "repair" });
  await db.synced();
  await own.migrate("amend", amendment);
  await repairs.update("chosen", { title: "Pump 7" });
  await db.synced();
  expect([repairs.get("chosen")?.title, repairs.get("named")?.kind]).toEqual(["Pump 7", "repair"]);
});

test("pending edits show as the server then merges them", async () => {
  const [space, storage, joined] = ["shop:pending", memory(), scratchDir()];
  const merge = `- { merge: parcels, from: [first, last], into: contact, separator: " ", rest: first }`;
  [VERSIONS[0], merge].forEach((steps, i) =>
    writeFileSync(join(joined, `00${i + 1}.yaml`), source(i + 1, steps)),
  );
  const { url, stop } = await startCluster("--migrations", joined);
  onTestFinished(stop);
  const as = async (user: string, more = {}) => {
    const options = { schema: generate(1, joined), url, spaces: [space], user, ...more };
    const { db } = await launch(1, options);
    return { db, parcels: db.space(space).parcels };
  };
  const office = await as("office");
  await office.parcels.create({ id: "p", ...FIRST });
  await office.db.synced();
  const ana = await as("ana", { storage });
  await sync(ana);
  for (const set of [{ last: "x / y896" }, { first: "" }, { first: "Ann" }, { last: "Oh" }])
    await ana.parcels.update("p", set);
  await ana.db.close();

  // The office leaves the last name as Ana saw it. Her tablet learns that while Bo is using it.
  for (const set of [{ first: "x / y" }, { last: "Lea" }, { last: "Lee" }])
    await office.parcels.update("p", set);
  await office.db.synced();
  const bo = await as("bo", { storage });
  await bo.db.synced();
  await bo.db.close();
  const again = await as("ana", { storage, connect: false });
  const shown = again.parcels.get("p");
  expect(again.db.pending).toHaveLength(4);
  await sync(again);
  expect(shown).toEqual(again.parcels.get("p"));
});

test("a delete tells everybody whose merged words it hid", async () => {
  const all = await devices(1, 1, 1, 1);
  for (const [i, words] of ["Gas.", "Rust.", "Leak."].entries())
    await all[i].parcels.update("p", { note: `Fragile. ${words}` });
  await all[3].parcels.delete("p");
  await sync(...all);
  expect(all.map(({ db }) => db.conflicts.length)).toEqual([1, 1, 1, 3]);
});

test("a word that two have added is not taken back in silence, whoever writes in between", async () => {
  const [ana, cy] = await devices(1, 1);
  await ana.parcels.update("p", { note: "Fragile. Gas." });
  await sync(ana);
  // Bo is an HTTP writer, who has seen only the create.
  const post = (seq: number, base: string, note: string) => {
    const op = {
      op: "update",
      collection: "parcels",
      id: "p",
      set: { note },
      base: { note: base },
    };
    const body = JSON.stringify({ version: 1, writer: "bo", edits: [{ seq, seen: 1, ops: [op] }] });
    return fetch(`${cluster.url}/v1/spaces/${ana.db.spaces[0]}/edits`, { method: "POST", body });
  };
  await post(1, "Fragile.", "Fragile. Gas.");
  await sync(cy);
  await cy.parcels.update("p", { note: "Urgent. Fragile. Gas." });
  await sync(cy, ana);
  await post(2, "Fragile. Gas.", "Fragile.");
  await sync(ana);
  expect(ana.db.conflicts.map(({ lost }) => lost.set)).toEqual([{ note: "Urgent. Fragile. Gas." }]);
  expect((await served(ana, "conflicts?version=1")).conflicts).toHaveLength(1);
});

// The empty studio makes the parts odd, so a whole that is on top of a pending edit is cut like them.
test.each([
  ["another field", {}, { studio: "Ash", town: "Upper / Lower", country: "York" }],
  [
    "a field that it writes too",
    { title: "Urn" },
    { studio: "Ash", town: "Upper / Lower", country: "York" },
  ],
])("a whole shows as it will be stored, after a pending edit to %s", async (_, more, parts) => {
  const dir = scratchDir();
  [
    "{create: jobs, fields: {maker: string, title: string}}",
    `{split: jobs.maker, into: [studio, town, country], separator: " / ", rest: town}`,
  ].forEach((step, i) =>
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`),
  );
  const { url, stop } = await startCluster("--migrations", dir);
  onTestFinished(stop);
  const [storage, newer] = [memory(), generate(2, dir)];
  const office = await launch(2, { url, schema: newer });
  await office.jobs.create({ id: "j", studio: "", town: "York" });
  await office.db.synced();
  const old = await launch(1, { url, storage, schema: generate(1, dir) });
  await old.db.synced();
  old.db.disconnect();
  await old.jobs.update("j", { title: "Vase" });
  await old.jobs.update("j", { ...more, maker: "Ash / Upper / Lower / York" });
  await old.db.close();

  const { db, jobs } = await launch(2, { url, storage, schema: newer, connect: false });
  expect(jobs.get("j")).toMatchObject(parts);
  db.connect();
  await db.synced();
  expect(jobs.get("j")).toMatchObject(parts);
});
