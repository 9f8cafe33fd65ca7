// Conflicts over the items of an extracted array, and pending changes to items that move.
//
// Version 1 has an order's lines as an array, and version 2 as a collection.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import type { Database } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { launch, scratchDir, SPACE } from "./support/device.js";
import { generate } from "./support/schemas.js";

interface Line {
  sku: string;
  qty: number;
  order: string;
}

/** Does the same things to lines at either version. */
class Clerk {
  constructor(readonly db: Database) {}

  get space() {
    return this.db.space(SPACE);
  }

  lines(): Line[] {
    const { orders, lines } = this.space;
    const all =
      this.db.version === 1
        ? orders.list().flatMap((o) => (o.lines ?? []).map((l: Line) => ({ ...l, order: o.id })))
        : lines.list();
    return all
      .map(({ sku, qty, order }) => ({ sku, qty, order }))
      .sort((a, b) => a.sku.localeCompare(b.sku));
  }

  shown(): string {
    return this.lines()
      .map(({ sku, qty, order }) => `${qty} ${sku} in ${order}`)
      .join(", ");
  }

  add(sku: string, qty = 1, id?: string) {
    if (this.db.version > 1) return this.space.lines.create({ order: "a", sku, qty });
    const line = { sku, qty, ...(id && { id }) };
    return this.space.orders.update("a", (order) => void order.lines.push(line));
  }

  /** With no change, it removes the line. */
  change(sku: string, change?: Partial<Line>) {
    const isIt = (line: { sku?: string }) => line.sku === sku;
    if (this.db.version > 1) {
      const [{ id }] = this.space.lines.list({ where: { sku } });
      return change ? this.space.lines.update(id, change) : this.space.lines.delete(id);
    }
    return this.space.orders.update(this.lines().find(isIt)!.order, ({ lines }) => {
      if (change) Object.assign(lines.find(isIt), change);
      else lines.splice(lines.findIndex(isIt), 1);
    });
  }
}

async function sync(...clerks: Clerk[]) {
  for (const { db } of clerks) {
    db.connect();
    await db.synced();
    db.disconnect();
  }
}

/** Starts a node with a bun in the first of three orders, and a clerk of each version, who is offline. */
const shop = (...versions: number[]) => openShop("key", versions);

/**
 * Lines are told apart by their sku, by nothing, or by the ids "1", "2" and so on that an old app gives those of each order.
 * `later` has the steps of further versions.
 */
async function openShop(by: "key" | "nothing" | "number", versions: number[], ...later: string[]) {
  const [dir, isNumbered] = [scratchDir(), by === "number"];
  const [id, key] = [isNumbered ? "id: string, " : "", by === "key" ? ", key: sku" : ""];
  [
    `{create: orders, fields: {lines: {type: array, of: {${id}sku: string, qty: int}}}}`,
    `{extract: orders.lines, into: lines, parent: order${key}}`,
    ...later,
  ].forEach((steps, i) => {
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`);
  });
  const cluster = await startCluster("--shards", "1", "--migrations", dir);
  onTestFinished(cluster.stop);
  const hire = async (n: number, storage = memory(), connect = true) => {
    const { db } = await launch(n, { schema: generate(n, dir), url: cluster.url, storage });
    if (!connect) db.disconnect();
    return new Clerk(db);
  };
  const [office, ...clerks] = await Promise.all([1, ...versions].map((n) => hire(n)));
  for (const id of ["a", "b", "c"]) await office.space.orders.create({ id, lines: [] });
  if (isNumbered) {
    const numbered = (...skus: string[]) => skus.map((sku, i) => ({ id: `${i + 1}`, sku, qty: 1 }));
    await office.space.orders.update("a", { lines: numbered("bun", "tea") });
    await office.space.orders.update("b", { lines: numbered("jam") });
  } else await office.add("bun");
  await sync(office, ...clerks);
  const settle = () => sync(...clerks, ...clerks, office);
  /** Returns the lines as they are once a clerk has kept a side of a conflict. */
  const keep = async ({ db }: Clerk, side: "lost" | "won", index = -1) => {
    await settle();
    await db.conflicts.at(index)!.keep(side);
    await settle();
    return office.shown();
  };
  /** Holds up a clerk's later edits until the result is called. */
  const block = async ({ db }: Clerk) => {
    const quarantine = (quarantined: boolean) =>
      fetch(`${cluster.url}/v1/admin/spaces/other:slow/quarantine`, {
        method: "POST",
        body: JSON.stringify({ quarantined }),
      });
    await office.db.space("other:slow").orders.create({});
    await sync(office);
    await quarantine(true);
    await db.space("other:slow").orders.create({});
    return () => quarantine(false);
  };
  return { office, clerks, settle, keep, block, hire };
}

test.each([
  ["won", 2],
  ["lost", 4],
] as const)("to keep the side that %s leaves the items of a colleague", async (side, qty) => {
  const { clerks, keep } = await shop(1, 1, 2);
  const [ana, bo, cy] = clerks;
  await cy.add("tea");
  await sync(cy, bo);
  await bo.change("bun", { qty: 4 });
  await ana.change("bun", { qty: 2 });
  await cy.add("jam");
  await sync(bo, ana, cy);
  expect(await keep(ana, side)).toBe(`${qty} bun in a, 1 jam in a, 1 tea in a`);
});

test("a move of an item that has been away and back is no conflict, and changes no other", async () => {
  const { office, clerks, settle } = await shop(2, 2, 1);
  const [ana, bo, cy] = clerks;
  await bo.add("egg");
  await sync(bo, ana, cy);
  for (const order of ["b", "a"]) await bo.change("bun", { order });
  await cy.add("tea");
  await cy.change("egg");
  await ana.change("bun", { order: "b" });
  await sync(bo, cy, ana);
  await settle();
  expect([office.shown(), ana.db.conflicts]).toEqual(["1 bun in b, 1 tea in a", []]);
});

test.each([
  [1, "lost", 2],
  [1, "won", 3],
  [2, "lost", 2],
  [2, "won", 3],
] as const)("version %d keeps the side that %s where the item has gone", async (n, side, qty) => {
  const { clerks, keep } = await shop(n, 2);
  const [ana, bo] = clerks;
  await ana.change("bun", { qty: 2 });
  await bo.change("bun", { qty: 3 });
  await sync(ana, bo);
  await bo.change("bun", { order: "b" });
  expect(await keep(ana, side)).toBe(`${qty} bun in b`);
});

async function keepsAtRandom(seed: number) {
  const random = (n: number) => (seed = (seed * 48271 + 11) % (2 ** 31 - 1)) % n;
  const { office, clerks, settle, keep } = await shop(1, 2, 1 + random(2));
  const writers = new Map<string, Set<Clerk>>();
  for (let step = 0; step < 20; step++) {
    const [clerk, kind] = [clerks[random(3)], random(10)];
    const lines = clerk.lines();
    if (kind < 2) await sync(clerk);
    else if (kind < 4 || lines.length === 0) await clerk.add(`sku${step}`, step);
    else {
      const { sku } = lines[random(lines.length)];
      const move = clerk.db.version > 1 ? { order: "abc"[random(3)] } : undefined;
      await clerk.change(sku, kind < 8 ? { qty: 100 + step } : move);
      writers.set(sku, (writers.get(sku) ?? new Set()).add(clerk));
    }
  }
  await settle();
  const bystanders = () => office.lines().filter(({ sku }) => (writers.get(sku)?.size ?? 0) < 2);
  const before = bystanders();
  for (const clerk of clerks) {
    if (clerk.db.conflicts.length === 0) continue;
    await keep(clerk, random(3) ? "lost" : "won", random(clerk.db.conflicts.length));
    const skus = office.lines().map(({ sku }) => sku);
    expect([bystanders(), skus]).toEqual([before, [...new Set(skus)]]);
  }
}

test.each([1, 2, 3, 5, 6])(
  "to keep a side changes only lines that two people wrote (seed %d)",
  keepsAtRandom,
);

test("an item that two people bring back is there once", () => keepsAtRandom(4));

test.each([
  [1, "bun", { qty: 2 }, "1 tea in a, 3 bun in b", "1 tea in a, 2 bun in b"],
  [1, "tea", { qty: 2 }, "1 bun in a, 3 tea in b", "1 bun in a, 2 tea in b"],
  [1, "bun", undefined, "1 bun in b, 1 tea in a", "1 tea in a"],
  [2, "bun", { qty: 2 }, "1 tea in a, 3 bun in b", "1 tea in a, 2 bun in b"],
  [2, "tea", { order: "c" }, "1 bun in a, 1 tea in b", "1 bun in a, 1 tea in c"],
  [2, "bun", undefined, "1 bun in b, 1 tea in a", "1 tea in a"],
])(
  "version %d shows a moved %s without its change, %j, until that is kept",
  async (n, sku, change, want, kept) => {
    const { office, clerks, settle, keep, block } = await shop(n, 2);
    const [ana, bo] = clerks;
    const shown = (clerk: Clerk) => clerk.shown().split(", ").sort().join(", ");
    await bo.add("tea");
    await settle();
    const release = await block(ana);
    await ana.change(sku, change);
    await bo.change(sku, { order: "b", ...(change && "qty" in change && { qty: 3 }) });
    await bo.space.orders.create({ id: "after" });
    await sync(bo);
    ana.db.connect();
    await new Promise((resolve) => ana.space.orders.watchOne("after", (it) => it && resolve(it)));
    expect(shown(ana)).toBe(want);
    await release();
    await settle();
    expect([shown(ana), shown(office)]).toEqual([want, want]);
    await keep(ana, "lost");
    expect([shown(ana), shown(office)]).toEqual([kept, kept]);
  },
);

test.each([1, 2])(
  "version %d can go on changing a moved item while its first change waits",
  async (n) => {
    const { office, clerks, settle, block } = await shop(n, 2);
    const [ana, bo] = clerks;
    const release = await block(ana);
    await ana.change("bun", { qty: 2 });
    await bo.change("bun", { order: "b" });
    await bo.space.orders.create({ id: "after" });
    await sync(bo);
    ana.db.connect();
    await new Promise((resolve) => ana.space.orders.watchOne("after", (it) => it && resolve(it)));
    await ana.change("bun", { qty: 5 });
    await ana.add("tea");
    const want = "5 bun in b, 1 tea in a";
    expect(ana.shown()).toBe(want);
    await release();
    await settle();
    expect([office.shown(), ana.db.conflicts]).toMatchObject([want, [{ outcome: "lost" }]]);
  },
);

test("to keep a change that lost to a move with a change leaves the move, and settles it for both", async () => {
  const { clerks, keep } = await shop(2, 2);
  const [ana, bo] = clerks;
  await ana.change("bun", { qty: 2 });
  await bo.change("bun", { qty: 3, order: "b" });
  await sync(ana, bo);
  expect(await keep(ana, "lost")).toBe("2 bun in b");
  expect(bo.db.conflicts).toEqual([]);
});

test("a pending change to an item that has moved away and back shows once", async () => {
  const { clerks, block } = await shop(2, 2);
  const [ana, bo] = clerks;
  await block(ana);
  await ana.change("bun", { qty: 2 });
  for (const order of ["b", "a"]) await bo.change("bun", { order });
  await bo.space.orders.create({ id: "after" });
  await sync(bo);
  ana.db.connect();
  await new Promise((resolve) => ana.space.orders.watchOne("after", (it) => it && resolve(it)));
  expect(ana.shown()).toBe("2 bun in a");
});

test.each([
  [1, { qty: 3 }, "1 jam in b, 1 tea in b"],
  [2, { qty: 3 }, "1 jam in b, 1 tea in b"],
  [1, undefined, "2 bun in a, 1 jam in b, 1 tea in b"],
  [2, undefined, "2 bun in a, 1 jam in b, 1 tea in b"],
])(
  "version %d keeps what lost to %j, and spares another record's item with that id",
  async (n, change, want) => {
    const { clerks, keep } = await openShop("number", [n, 2]);
    const [ana, bo] = clerks;
    await ana.change("bun", { qty: 2 });
    await bo.change("bun", change);
    if (change) await bo.change("bun");
    await bo.change("tea", { order: "b" });
    await sync(ana, bo);
    expect(await keep(ana, "lost", 0)).toBe(want);
  },
);

test.each([
  [1, "b", "2 bun in b"],
  [2, "b", "2 bun in b"],
  [1, "c", "2 bun in c"],
  [2, "c", "2 bun in c"],
])(
  "version %d keeps a side where an item with a chosen id has gone: %s",
  async (n, order, want) => {
    const { clerks, keep } = await openShop("number", [n, 2]);
    const [ana, bo] = clerks;
    await ana.change("bun", { qty: 2 });
    await bo.change("bun", { qty: 3 });
    await sync(ana, bo);
    await bo.change("bun", { order });
    expect(await keep(ana, "lost")).toBe(`${want}, 1 jam in b, 1 tea in a`);
  },
);

test.each([1, 2])(
  "version %d shows no pending change on another record's item with that id",
  async (n) => {
    const { clerks, block } = await openShop("number", [n, 2]);
    const [ana, bo] = clerks;
    await block(ana);
    await ana.change("bun", { qty: 2 });
    await bo.change("bun");
    await bo.change("tea", { order: "b" });
    await bo.space.orders.create({ id: "after" });
    await sync(bo);
    ana.db.connect();
    await new Promise((resolve) => ana.space.orders.watchOne("after", (it) => it && resolve(it)));
    expect(ana.shown()).toBe("1 jam in b, 1 tea in b");
  },
);

test.each([
  [1, { qty: 3 }, "2 bun in a, 1 tea in a"],
  [2, { qty: 3 }, "2 bun in a, 1 tea in a"],
  [2, { qty: 3, order: "b" }, "2 bun in b, 1 tea in a"],
  [2, undefined, "2 bun in a, 1 tea in a"],
])(
  "an old app keeps its change to an item with no key, over version %d's %j",
  async (n, change, want) => {
    const { office, clerks, settle, keep } = await openShop("nothing", [1, n]);
    const [ana, bo] = clerks;
    await office.add("tea");
    await sync(office);
    await settle();
    await ana.change("bun", { qty: 2 });
    await bo.change("bun", change);
    await sync(ana, bo);
    expect(await keep(ana, "lost")).toBe(want);
  },
);

test("to keep a removal over an old app's change to an item with no key changes no other", async () => {
  const { office, clerks, settle, keep } = await openShop("nothing", [1, 1, 1]);
  const [ana, bo, cy] = clerks;
  await office.add("tea", 5);
  await sync(office);
  await settle();
  await cy.add("egg");
  await ana.add("jam");
  await ana.change("bun");
  await bo.change("tea", { qty: 6 });
  await bo.change("bun", { qty: 2 });
  await sync(cy, ana, bo);
  expect(await keep(ana, "won")).toBe("1 egg in a, 1 jam in a, 6 tea in a");
});

test("to keep the lost side leaves what the winner's earlier edits have done", async () => {
  const { office, clerks, settle, keep } = await shop(2, 1);
  const [ana, bo] = clerks;
  await office.add("tea");
  await sync(office);
  await settle();
  await ana.change("bun", { qty: 2 });
  await bo.add("jam");
  await bo.change("tea", { qty: 5 });
  await bo.space.orders.update("a", ({ lines }) => lines.forEach((line: Line) => (line.qty = 7)));
  await sync(ana, bo, ana);
  while (ana.db.conflicts[0]) await keep(ana, "lost");
  expect(ana.shown()).toBe("2 bun in a, 7 jam in a, 7 tea in a");
});

test("to keep the changes that lost to a mover leaves the item that was moved", async () => {
  const { clerks, settle, keep } = await shop(2, 1);
  const [ana, bo] = clerks;
  await bo.space.orders.update("b", { lines: [{ sku: "tea", qty: 1 }] });
  await settle();
  await ana.change("tea", { order: "a" });
  await ana.change("tea", { qty: 3 });
  for (const sku of ["tea", "bun"]) await bo.change(sku, { qty: 2 });
  await sync(bo, ana, bo);
  while (bo.db.conflicts[0]) await keep(bo, "lost", 0);
  expect(bo.shown()).toMatch(/^2 bun in a, 2 tea in [ab]$/);
});

test("an old app's change to what its device's move has brought is a conflict", async () => {
  const { clerks, keep, hire } = await shop(1);
  const [[bo], storage] = [clerks, memory()];
  const newApp = await hire(2, storage);
  await sync(newApp);
  await newApp.change("bun", { order: "b" });
  await newApp.db.close();
  await bo.change("bun", { qty: 2 });
  await sync(bo);
  const oldApp = await hire(1, storage, false);
  await oldApp.change("bun", { qty: 3 });
  await sync(oldApp, bo);
  expect([bo.shown(), bo.db.conflicts.length]).toEqual(["3 bun in b", 1]);
  expect(await keep(bo, "lost")).toBe("2 bun in b");
});

test("to keep a change to a removed item spares one that had its number before", async () => {
  const { clerks, settle, keep } = await openShop("number", [1, 2]);
  const [ana, bo] = clerks;
  await bo.change("bun", { order: "b" });
  await settle();
  await ana.add("egg", 1, "1");
  await settle();
  await ana.change("egg", { qty: 2 });
  await bo.change("egg");
  await bo.change("tea", { order: "b" });
  await sync(ana, bo);
  expect(await keep(ana, "lost")).toBe("1 bun in b, 2 egg in a, 1 jam in b, 1 tea in b");
});

test("to keep a change to a removed item spares one that had its key before", async () => {
  const { clerks, settle, keep } = await shop(1, 2);
  const [ana, bo] = clerks;
  await bo.change("bun", { qty: 70, order: "b" });
  await settle();
  await ana.add("bun");
  await settle();
  const idIn = (order: string) => bo.space.lines.list({ where: { order } })[0].id;
  await ana.space.orders.update("a", ({ lines }) => void (lines[0].qty = 2));
  await bo.space.lines.delete(idIn("a"));
  await bo.space.lines.update(idIn("b"), { qty: 71 });
  await sync(ana, bo);
  expect((await keep(ana, "lost")).split(", ").sort()).toEqual(["2 bun in a", "71 bun in b"]);
});

test("version 1 keeps a side over an item with a chosen id that has been changed and moved", async () => {
  const { clerks, keep } = await openShop("number", [1, 2]);
  const [ana, bo] = clerks;
  await ana.change("bun", { qty: 2 });
  await bo.change("bun", { qty: 3, order: "b" });
  await sync(ana, bo);
  expect(await keep(ana, "lost")).toBe("2 bun in b, 1 jam in b, 1 tea in a");
});

test.each(["a", "c"])(
  "`keep` brings back a removed line, and spares one in %s that has taken its number",
  async (order) => {
    const { clerks, settle, keep } = await openShop("number", [1, 2]);
    const [ana, bo] = clerks;
    await ana.change("bun", { qty: 2 });
    await bo.change("bun");
    await settle();
    await ana.add("egg", 1, "1");
    await settle();
    await bo.change("egg", { order });
    await settle();
    expect(await keep(ana, "lost", 0)).toBe(
      `2 bun in a, 1 egg in ${order}, 1 jam in b, 1 tea in a`,
    );
  },
);

test("to keep the winner is rejected once the loser has been kept", async () => {
  const { office, clerks, settle, keep } = await shop(2, 2);
  const [ana, bo] = clerks;
  await ana.change("bun", { qty: 2 });
  await bo.change("bun", { qty: 3, order: "b" });
  await sync(ana, bo);
  const [offered] = bo.db.conflicts;
  await keep(ana, "lost");
  const { verdict } = await offered.keep("won");
  await settle();
  expect([await verdict, office.shown()]).toMatchObject([
    { code: "conflict_closed" },
    "2 bun in b",
  ]);
});

test("to keep a change to an item with no key does not remove it, if a later version converts the items", async () => {
  const convert = `{convert: lines, from: [qty], to: {milli: int}, up: qty * 1000, down: milli / 1000}`;
  const { clerks, keep } = await openShop("nothing", [1, 2, 1], convert);
  const [ana, bo, cy] = clerks;
  await ana.change("bun", { qty: 2 });
  await bo.change("bun", { qty: 3 });
  await cy.add("tea", 5);
  await sync(ana, cy, bo);
  expect(await keep(ana, "lost")).toBe("2 bun in a, 5 tea in a");
});

test("a side is kept where a version that has added a field has moved the item", async () => {
  const { clerks, settle, keep } = await openShop(
    "key",
    [1, 1, 3],
    "{add: lines.note, type: string}",
  );
  const [ana, bo, cy] = clerks;
  await cy.space.lines.create({ order: "b", sku: "jam", qty: 1 });
  await sync(cy);
  await ana.change("bun", { qty: 2 });
  await bo.change("bun", { qty: 3 });
  await settle();
  await cy.change("bun", { order: "b" });
  expect(await keep(ana, "lost")).toBe("2 bun in b, 1 jam in b");
});

test("a change does not go to the line that an old app has added before it removed the changed one", async () => {
  const { office, clerks, settle } = await openShop("nothing", [2, 1]);
  const [ana, bo] = clerks;
  await ana.change("bun", { qty: 15 });
  await bo.add("egg");
  await bo.change("bun");
  await settle();
  expect([office.shown(), ana.db.conflicts.length]).toEqual(["1 egg in a", 1]);
});

/** Lets a clerk whose edits are held up hear of what another has done. */
async function overhear(listener: Clerk, writer: Clerk) {
  await writer.space.orders.create({ id: "after" });
  await sync(writer);
  listener.db.connect();
  await new Promise((resolve) =>
    listener.space.orders.watchOne("after", (it) => it && resolve(it)),
  );
}

test.each(["key", "nothing", "number"] as const)(
  "an old app shows once, without its change, an item that has been moved and then changed, and is known by %s",
  async (by) => {
    const { clerks, settle, block } = await openShop(by, [1, 2]);
    const [ana, bo] = clerks;
    await bo.add("egg", 4);
    await settle();
    await block(ana);
    await ana.change("egg", { qty: 2 });
    await bo.change("egg", { order: "b" });
    await bo.change("egg", { qty: 3 });
    await overhear(ana, bo);
    expect(ana.lines().filter(({ sku }) => sku === "egg")).toEqual([
      { sku: "egg", qty: 3, order: "b" },
    ]);
  },
);

test("an old app shows its change to a removed item on no other with that key", async () => {
  const { clerks, settle, block } = await shop(1, 2);
  const [ana, bo] = clerks;
  await bo.add("tea");
  await settle();
  await block(ana);
  await ana.change("bun", { qty: 2 });
  await bo.change("bun");
  await bo.space.lines.create({ order: "b", sku: "bun", qty: 70 });
  await bo.change("tea", { order: "b" });
  await overhear(ana, bo);
  expect(ana.shown().split(", ").sort()).toEqual(["1 tea in b", "70 bun in b"]);
});

test("the author of a lost value is told, although its converted array has been written afresh", async () => {
  const dir = scratchDir();
  [
    "{create: orders, fields: {lines: {type: array, of: {id: string, sku: string, qty: int, g: int}}}}",
    `{convert: orders.lines, from: [g], to: {kg: number}, up: double(g) / 1000.0, down: int(kg * 1000.0)},
     {extract: orders.lines, into: lines, parent: order}`,
  ].forEach((steps, i) => {
    writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`);
  });
  const cluster = await startCluster("--shards", "1", "--migrations", dir);
  onTestFinished(cluster.stop);
  const hire = async (n: number) =>
    new Clerk((await launch(n, { schema: generate(n, dir), url: cluster.url })).db);
  const [office, di, bo, ana] = await Promise.all([1, 1, 2, 2].map(hire));
  const skus = Array.from({ length: 30 }, (_, n) => `tea${n}`);
  for (const sku of ["bun", ...skus])
    await office.space.orders.create({ id: sku, lines: [{ id: sku, sku, qty: 1, g: 500 }] });
  await sync(office, di, bo);
  await office.space.orders.update("bun", ({ lines }) => void (lines[0].g = 700));
  await bo.change("bun", { qty: 2 });
  await sync(office, bo, ana);
  for (const sku of skus) await ana.change(sku, { order: "bun" });
  await di.change("bun", { qty: 3 });
  await sync(ana, di, bo, ana, office);
  expect(bo.db.conflicts).toHaveLength(1);
  for (const clerk of [di, bo, ana]) expect(clerk.shown()).toBe(office.shown());
  expect(office.lines()).toHaveLength(31);
  expect(office.lines()[0]).toEqual({ sku: "bun", qty: 3, order: "bun" });
});

test("after three racing writes to an item, the first writer is shown only her own value as lost", async () => {
  const { clerks, settle } = await shop(2, 2, 2);
  for (const [i, clerk] of clerks.entries()) await clerk.change("bun", { qty: i + 2 });
  await settle();
  expect(clerks[0].db.conflicts.map(({ lost }) => lost.set.qty)).toEqual([2]);
});
