// What each version must read, as literal values. Each story is told twice, through HTTP and through
// devices, and the load's model must agree with it too.
import assert from "node:assert/strict";
import { test } from "node:test";
import { getPath, setPath, until } from "../harness/basics.js";
import { Model } from "../oracle/model.js";
import { MM_PER_CM, VERSIONS, worksAt } from "../oracle/museum.js";
import { Bench, MUSEUM, SPACE, assertShows, create, update } from "./bench.js";

// A step is a version, what it writes, and then what some versions read.
const STORIES = {
  "split by separator": [
    [
      1,
      { maker: "Ash / Upper / Lower / UK" },
      { 6: { studio: "Ash", town: "Upper / Lower", country: "UK" } },
    ],
    [4, { town: null }, { 1: { maker: "Ash /  / UK" }, 2: { town: null, country: "UK" } }],
    [1, { maker: "Ash" }, { 3: { studio: "Ash", town: null, country: null } }],
  ],
  "split by pattern": [
    [1, { accession: "GV-007" }, { 2: { fund: "GV", serial: "007" } }],
    [5, { serial: "8" }, { 1: { accession: "GV-8" } }],
    [1, { accession: "lost tag" }, { 6: { fund: null, serial: "lost tag" } }],
  ],
  merge: [
    [2, { given: "Ada", family: "King" }, { 3: { donor: "Ada King" } }],
    [6, { donor: "Mary Ann Lee" }, { 1: { given: "Mary Ann", family: "Lee" } }],
    [1, { family: "Ng" }, { 4: { donor: "Mary Ann Ng" } }],
  ],
  "text to an enum, to another": [
    [
      1,
      { condition: " SCUFFED" },
      { 2: { condition: " SCUFFED" }, 3: { condition: "worn" }, 4: { condition: "damaged" } },
    ],
    [2, { condition: "ask Sam" }, { 1: { condition: "ask Sam" }, 6: { condition: "unknown" } }],
    [4, { condition: "mint" }, { 3: { condition: "good" }, 5: { condition: "mint" } }],
    [3, { title: "again" }, { 6: { condition: "mint" } }],
    [6, { condition: "damaged" }, { 1: { condition: "a bit worn" } }],
  ],
  wrap: [
    [3, { curators: ["Al", "Bo", "Cy"] }, { 1: { curator: "Al" } }],
    [2, { curator: "Di" }, { 6: { curators: ["Di", "Bo", "Cy"] } }],
    [1, { curator: null }, { 2: { curator: null }, 4: { curators: ["Bo", "Cy"] } }],
  ],
  unwrap: [
    [1, { materials: ["oak", "tin"] }, { 4: { material: "oak" } }],
    [6, { material: "ash" }, { 3: { materials: ["ash", "tin"] } }],
  ],
  convert: [
    [6, { handling: "crate", year: 1850 }, { 1: { fragile: true, year: "1850" } }],
    [2, { year: "c. 1900" }, { 3: { year: "c. 1900" }, 4: { year: null, handling: "crate" } }],
  ],
  "a withdrawn version and its sibling": [
    [
      5,
      { height_cm: 12.5, valuation: 9 },
      { 1: { height_mm: 125 }, 6: { height_um: 125000, valuation: 9 } },
    ],
    [
      6,
      { height_um: 30999 },
      { 4: { height_mm: 30 }, 5: { height_cm: 3 }, 6: { height_um: 30999 } },
    ],
  ],
  "remove, restore, nest and hoist": [
    [
      1,
      { telex: "T1", "case.room": "R", weight: 1.5 },
      { 2: { room: "R", telex: undefined }, 4: { wire: "T1", "size.weight": 1.5 } },
    ],
    [3, { room: "S" }, { 1: { "case.room": "S", telex: "T1", wing: "east" } }],
  ],
};

test("every version reads what the migrations say", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM });
  const devices = {};
  for (const version of VERSIONS) devices[version] = await bench.device(`v${version}`, version);
  const works = async (version) => {
    await devices[version].synced();
    return devices[version].space(SPACE)[worksAt(version)];
  };

  async function writeEverywhere(model, name, version, set) {
    model.show({ version, tag: "", op: { op: "create", kind: "work", id: name, set } });
    await bench.write(version, update(worksAt(version), `${name} by HTTP`, set));
    const change = (draft) =>
      Object.entries(set).forEach(([path, value]) => setPath(draft, path, value));
    await (
      await (await works(version)).update(`${name} by SDK`, change)
    ).verdict;
  }

  for (const [name, steps] of Object.entries(STORIES)) {
    await t.test(name, async () => {
      const model = new Model(MM_PER_CM.right);
      const ids = [`${name} by HTTP`, `${name} by SDK`];
      await bench.write(1, ...ids.map((id) => create("exhibits", id, { title: name })));
      for (const [writer, set, readings] of steps) {
        await writeEverywhere(model, name, writer, set);
        for (const [version, fields] of Object.entries(readings)) {
          const seen = [model.view(Number(version))[worksAt(version)][0]];
          for (const id of ids) {
            seen.push(
              (await works(version)).get(id),
              await bench.read(version, worksAt(version), id),
            );
          }
          for (const [path, value] of Object.entries(fields)) {
            for (const record of seen)
              assert.deepEqual(getPath(record, path), value, `${record.id}: ${path}`);
          }
        }
      }
    });
  }
});

test("an old app that rewrites a list harms nothing that it cannot see", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM });
  const loan = (id, more) =>
    create("loans", id, { work_id: "w", borrower: id, insured: true, ...more });
  await bench.write(
    6,
    create("works", "w", { title: "Urn", valuation: 5 }),
    loan("a", { hours: 25 }),
    loan("b"),
  );
  const old = await bench.device("old", 1);
  await old.synced();
  old.disconnect();
  await bench.write(6, loan("unheard"));
  const { exhibits } = old.space(SPACE);
  await exhibits.update("w", (draft) => {
    draft.loans = draft.loans.map((item) => ({ ...item, borrower: `${item.borrower}!` })).reverse();
  });
  const { id, ...form } = exhibits.get("w");
  await exhibits.update(id, { ...form, title: "Vase" });
  old.connect();
  await old.synced();
  assertShows(await bench.read(6, "loans", "a"), { borrower: "a!", hours: 25, insured: true });
  assertShows(await bench.read(6, "works", "w"), { title: "Vase", valuation: 5 });
  const order = exhibits.get("w").loans.map((item) => item.id);
  assert.deepEqual(
    order.filter((each) => each !== "unheard"),
    ["b", "a"],
  );
  assert.equal(order.length, 3);
});

test("both devices learn of an overwrite, and the history keeps what was lost", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM });
  await bench.write(1, create("exhibits", "w", { title: "Urn" }));
  const [old, fresh] = [await bench.device("old", 1), await bench.device("fresh", 6)];
  await Promise.all([old.synced(), fresh.synced()]);
  old.disconnect();
  await old.space(SPACE).exhibits.update("w", { maker: "Ash / York / UK" });
  await (
    await fresh.space(SPACE).works.update("w", { town: "Hull" })
  ).verdict;
  await fresh.close();
  old.connect();
  await old.synced();
  const relaunched = await bench.device("fresh", 4);
  await relaunched.synced();
  const summary = ({ outcome, lost, won }) => [outcome, lost.value, won.value];
  assert.deepEqual(old.conflicts.map(summary), [["won", "Hull", "Ash / York / UK"]]);
  assert.deepEqual(relaunched.conflicts.map(summary), [["lost", "Hull", "Ash / York / UK"]]);
  const { history } = (await bench.get("records/works/w/history?version=6")).body;
  assertShows(history.at(-1).previous, { town: "Hull" });
});

test("a rejected edit is kept across an upgrade, until it is retried", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM });
  await bench.write(1, create("exhibits", "w", { title: "Urn" }));
  const old = await bench.device("tablet", 1);
  await old.synced();
  old.disconnect();
  await old.space(SPACE).exhibits.update("w", { curator: "Al" });
  await bench.publishRules(6, { name: "frozen", collection: "works", valid: "curators == null" });
  await bench.must("migrate", "retire", 1);
  old.connect();
  await until("it is refused", () => old.status === "upgrade-required");
  await old.close();

  const upgraded = await bench.device("tablet", 6);
  await upgraded.synced();
  assertShows(upgraded.rejected[0], { code: "rule_refused", version: 1 });
  assert.deepEqual(upgraded.rejected[0].translate()[0].set, { curators: ["Al"] });
  await bench.publishRules(6);
  assert.deepEqual(await (await upgraded.rejected[0].retry()).verdict, { status: "applied" });
  assert.deepEqual(upgraded.rejected, []);
  assertShows(await bench.read(4, "works", "w"), { title: "Urn", curators: ["Al"] });
});

test("an edit to a deleted record is kept across an upgrade, and its author can bring it back", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM });
  await bench.write(1, create("exhibits", "w", { title: "Urn" }));
  const old = await bench.device("tablet", 1);
  await old.synced();
  old.disconnect();
  await old.space(SPACE).exhibits.update("w", { curator: "Al" });
  await old.close();
  await bench.write(6, { op: "delete", collection: "works", id: "w" });

  const upgraded = await bench.device("tablet", 6);
  await upgraded.synced();
  assert.deepEqual([upgraded.rejected, upgraded.space(SPACE).works.list()], [[], []]);
  assertShows(upgraded.conflicts[0], { kind: "delete", outcome: "lost" });
  await upgraded.conflicts[0].keep("lost");
  await upgraded.synced();
  assertShows(await bench.read(4, "works", "w"), { title: "Urn", curators: ["Al"] });
});
