// Random conflicts over the items of an extracted array, which are settled with `keep` and compared with a model.
//
// Version 1 has an order's lines as an array, and version 2 as a collection. Two clerks race over one line. Before, during and
// after that, they and a colleague add, change, move and remove lines. The model knows each line by its name, which is no key.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import { equal } from "../src/base/data.js";
import type { Conflict, Database } from "../src/index.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch } from "./support/device.js";
import { generate } from "./support/schemas.js";

const [FIRST_SEED, SEEDS] = (process.env.KEEPING_SEEDS ?? "1,25").split(",").map(Number);
const ORDERS = ["a", "b", "c"];

interface Line {
  name: string;
  sku: string;
  qty: number;
  size: number;
  order: string;
}

/** What is done to a line. With none, it is removed. */
type Change = Partial<Line> | undefined;

/** Does the same things to lines at either version. */
class Clerk {
  private transaction?: Clerk["space"];

  constructor(
    readonly db: Database,
    private readonly spaceName: string,
    private readonly numbers: boolean,
  ) {}

  get space() {
    return this.db.space(this.spaceName);
  }

  private get writer() {
    return this.transaction ?? this.space;
  }

  /** Makes one edit of all that a function writes. */
  atOnce(write: () => void) {
    return this.db.transact(this.spaceName, (transaction) => {
      this.transaction = transaction as unknown as Clerk["space"];
      write();
      this.transaction = undefined;
    });
  }

  lines(): Line[] {
    const { orders, lines } = this.space;
    const all =
      this.db.version === 1
        ? orders.list().flatMap((o) => (o.lines ?? []).map((l: Line) => ({ ...l, order: o.id })))
        : lines.list();
    return all
      .map(({ name, sku, qty, size, order }) => ({ name, sku, qty, size, order }))
      .sort((a, b) => a.name.localeCompare(b.name));
  }

  /** An old app that numbers its lines takes the first number that is free in the order, if it has seen all of that. */
  add({ order, ...line }: Line, isInStep: boolean) {
    if (this.db.version > 1) return this.writer.lines.create({ order, ...line });
    return this.writer.orders.update(order, ({ lines }) => {
      let number = 1;
      while (lines.some(({ id }: { id: string }) => id === `${number}`)) number++;
      lines.push(this.numbers ? { id: isInStep ? `${number}` : line.name, ...line } : line);
    });
  }

  change(name: string, change: Change) {
    const isIt = (line: { name?: string }) => line.name === name;
    if (this.db.version > 1) {
      const [{ id }] = this.space.lines.list({ where: { name } });
      return change ? this.writer.lines.update(id, change) : this.writer.lines.delete(id);
    }
    return this.writer.orders.update(this.lines().find(isIt)!.order, ({ lines }) => {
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

describe.each([
  ["no key", "", ""],
  ["a key", "", ", key: sku"],
  ["numbers", "id: string, ", ""],
])("lines with %s", (_, id, key) => {
  let [dir, cluster] = ["", undefined as unknown as Cluster];
  beforeAll(async () => {
    dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
    const fields = `${id}name: string, sku: string, qty: int, size: int`;
    [
      `{create: orders, fields: {lines: {type: array, of: {${fields}}}}}`,
      `{extract: orders.lines, into: lines, parent: order${key}}`,
    ].forEach((steps, i) => {
      writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`);
    });
    cluster = await startCluster("--shards", "1", "--migrations", dir);
  });
  afterAll(async () => {
    await cluster.stop();
    rmSync(dir, { recursive: true });
  });

  // In the last, the merge shows a line with no key twice, and one copy is removed before the winner is kept.
  const seeds = [...Array.from({ length: SEEDS }, (_, i) => FIRST_SEED + i), 10819];
  test.each(seeds)("to keep a side changes only what was fought over (seed %d)", async (seed) => {
    let state = Math.imul(seed, 2654435761) >>> 1;
    const random = (n: number) => ((state = (state * 48271 + 11) % (2 ** 31 - 1)) >> 4) % n;
    const pick = <T>(all: readonly T[]) => all[random(all.length)];
    const [space, story] = [`shop:${seed}`, [] as string[]];
    const hire = async (n: number) => {
      const options = { schema: generate(n, dir), url: cluster.url, spaces: [space] };
      return new Clerk((await launch(n, options)).db, space, !!id);
    };
    const office = await hire(1);
    const clerks = await Promise.all([0, 1, 2].map(() => hire(1 + random(2))));
    const [ana, bo] = clerks;
    const settle = () => sync(office, ...clerks, ...clerks, office);
    const tell = (clerk: Clerk, ...deed: unknown[]) =>
      story.push(`clerk ${clerks.indexOf(clerk)} at ${clerk.db.version}: ${JSON.stringify(deed)}`);

    let count = 10;
    /** The orders and skus of the moves that some clerks have yet to hear of. */
    const taken = new Set<string>();
    const hasSku = (clerk: Clerk, order: string, sku: string) =>
      clerk.lines().some((line) => line.order === order && line.sku === sku);
    const add = (clerk: Clerk, order: string, isInStep: boolean) => {
      const [name, common] = [`line${count++}`, pick(["bun", "tea", "jam"])];
      const sku = isInStep && !hasSku(clerk, order, common) ? common : name;
      const line = { name, sku, qty: 1, size: 1 + random(2), order };
      tell(clerk, "adds", line);
      return clerk.add(line, isInStep);
    };
    /** Changes a line in some way. No order gets one sku twice. */
    const choose = (clerk: Clerk, { name, sku }: Line, kinds: string[]): Change => {
      const [kind, order] = [pick(kinds), pick(ORDERS)];
      const mayMove = clerk.db.version > 1 && !hasSku(clerk, order, sku) && !taken.has(order + sku);
      const change = kind.includes("remove")
        ? undefined
        : {
            ...(kind.includes("qty") && { qty: count++ }),
            ...(kind.includes("size") && { size: count++ }),
            ...(kind.includes("move") && mayMove && { order }),
          };
      if (change?.order) taken.add(order + sku);
      tell(clerk, name, change ?? "removed");
      return change;
    };
    const change = (clerk: Clerk, line: Line) =>
      clerk.change(line.name, choose(clerk, line, kinds));
    const kinds = ["qty", "size", "move", "move", "size and move", "remove"];
    const workInStep = async (steps: number, favourite?: string) => {
      for (; steps > 0; steps--) {
        const clerk = pick(clerks);
        await sync(clerk);
        const lines = clerk.lines().filter(({ name }) => name === favourite || random(2));
        if (lines.length === 0 || random(3) === 0) await add(clerk, pick(["a", ...ORDERS]), true);
        else await change(clerk, pick(lines));
        await sync(clerk);
        taken.clear();
      }
      await settle();
    };

    for (const id of ORDERS) await office.space.orders.create({ id, lines: [] });
    for (const order of ["a", "a", "b"]) await add(office, order, true);
    await sync(office);
    await workInStep(random(2) * random(7));
    if (office.lines().length === 0) return;

    story.push("the race");
    const others = office.lines();
    const [line] = others.splice(random(others.length), 1);
    const bystanders = new Map(others.map((line) => [line.name, line]));
    const owners = new Map<string, Clerk>();
    const isIt = ({ name }: Line) => name === line.name;
    const rest = (lines: Line[]) => lines.filter((line) => !isIt(line));
    /** Perhaps adds or changes a line that nobody else touches, in one edit with some other write. */
    const workAlone = async (clerk: Clerk, also?: () => unknown) => {
      const shown = rest(clerk.lines());
      const own = shown.filter(({ name }) => owners.get(name) === clerk);
      await clerk.atOnce(() => {
        also?.();
        if (random(also ? 4 : 2)) return;
        if (also) story.push("in the same edit");
        if (own[0] && random(3)) change(clerk, pick(own));
        else if (others.length === 0 || random(3) === 0) add(clerk, line.order, false);
        else change(clerk, others.splice(random(others.length), 1)[0]);
      });
      const isIn = (lines: Line[], line: Line) => lines.some((other) => equal(other, line));
      for (const old of shown) if (!isIn(clerk.lines(), old)) bystanders.delete(old.name);
      for (const each of rest(clerk.lines()).filter((each) => !isIn(shown, each))) {
        bystanders.set(each.name, each);
        owners.set(each.name, clerk);
      }
    };
    for (const clerk of clerks) await workAlone(clerk);
    const changes = [
      choose(ana, line, ["qty", "qty", "qty and size", "remove"]),
      choose(bo, line, ["qty", "qty", "qty and move", "remove"]),
    ];
    for (const i of [0, 1])
      await workAlone(clerks[i], () => clerks[i].change(line.name, changes[i]));
    for (const clerk of clerks) await workAlone(clerk);
    const queue = [ana, bo];
    queue.splice(random(3), 0, clerks[2]);
    story.push(`they sync: ${queue.map((clerk) => clerks.indexOf(clerk))}`);
    await sync(...queue);
    await settle();
    const raced = office.lines();
    if (!changes[0]) changes.reverse(); // a removal wins, whenever it comes
    // With no key, the merge may take one line for another. That is a conflict over both, of which the model says nothing.
    const byName = new Map(rest(raced).map((line) => [line.name, line]));
    if (!equal(Object.fromEntries(byName), Object.fromEntries(bystanders))) return;
    const laterSteps = random(2) * random(7);
    await workInStep(laterSteps, line.name);

    const keeper = pick([ana, bo]);
    const side = pick(["lost", "lost", "won"] as const);
    const isOfBoth = ({ key }: { key: string }) =>
      [ana, bo].every(({ db }) => db.conflicts.some((other) => other.key === key));
    const conflicts = keeper.db.conflicts.filter(isOfBoth);
    const conflict = pick(conflicts);
    if (!conflict) return;
    const before = office.lines();
    tell(keeper, "keeps", side, conflict.key, conflicts.length);
    story.push(`raced ${JSON.stringify(raced)}`, `before ${JSON.stringify(before)}`);
    // The server works out what each side would give with the same rules, in Go.
    const listed = await fetch(`${cluster.url}/v1/spaces/${space}/conflicts?version=1`);
    const sets = ({ lost, won, current }: Conflict) => [lost.set, won.set, current];
    const served = ((await listed.json()).conflicts as Conflict[]).map(sets);
    if (keeper.db.version === 1) expect(served, story.join("\n")).toContainEqual(sets(conflict));
    const refusal = await conflict.keep(side).then(
      () => undefined,
      (error: Error) => error.message,
    );
    await settle();
    const after = office.lines();
    const told = story.join("\n");
    if (refusal) {
      // Where lines have a key, only a later write can leave a doubt.
      if (key) expect(laterSteps, told).toBeGreaterThan(0);
      expect(refusal, told).toMatch(/cannot tell/);
      expect([after, keeper.db.conflicts.includes(conflict)], told).toEqual([before, true]);
      return;
    }
    expect(rest(after), told).toEqual(rest(before));

    // The model. It says no more of a line with no key if the merge has taken it for two.
    const [[was, twin], atRace] = [before.filter(isIt), raced.filter(isIt)];
    if (
      !equal(
        atRace.map(({ qty }) => qty),
        changes[1] ? [changes[1].qty] : [],
      ) ||
      twin
    ) {
      expect([id, key]).toEqual(["", ""]);
      expect(after.length, told).toBeLessThanOrEqual(before.length + Number(!was));
      return;
    }
    const [kept, other] = side === "lost" ? changes : changes.reverse();
    const allowed: (Line | undefined)[] = conflicts.length > 1 ? [was] : [];
    // What has moved, or has been changed since, may stay as it is.
    if (!kept && was?.order !== line.order) allowed.push(was);
    if (side === "won" && kept?.order) allowed.push(was);
    if (!kept) allowed.push(undefined);
    else if (!other) allowed.push(was ?? { ...line, ...kept }, ...(atRace[0] ? [was] : []));
    else if (!was) allowed.push(undefined);
    else allowed.push({ ...was, qty: kept.qty! });
    // To move a line is to remove it from its order, so the side that lost to a move may bring it back.
    if (kept && other?.order && side === "lost")
      for (const change of [kept, { qty: kept.qty! }])
        allowed.push({ ...(was ?? line), ...change, order: line.order });
    expect(
      allowed.map((each) => (each ? [each] : [])),
      `${told}\nafter ${JSON.stringify(after)}`,
    ).toContainEqual(after.filter(isIt));
  });
});

describe("plain items", () => {
  let [dir, cluster] = ["", undefined as unknown as Cluster];
  beforeAll(async () => {
    dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
    [
      "{create: meters, fields: {readings: {type: array, of: json}}}",
      "{extract: meters.readings, into: readings, parent: meter}",
    ].forEach((steps, i) => {
      writeFileSync(join(dir, `${i + 1}.yaml`), `{version: ${i + 1}, steps: [${steps}]}`);
    });
    cluster = await startCluster("--shards", "1", "--migrations", dir);
  });
  afterAll(async () => {
    await cluster.stop();
    rmSync(dir, { recursive: true });
  });

  test.each([7, null])("two creates share their equal values, and keep %j", async (reading) => {
    const space = `site:${typeof reading}${reading}`;
    const options = { schema: generate(1, dir), url: cluster.url, spaces: [space] };
    const hire = async () => new Clerk((await launch(1, options)).db, space, false);
    const [ana, bo] = await Promise.all([hire(), hire()]);
    await sync(ana, bo);
    await ana.space.meters.create({ id: "m", readings: [5, reading] });
    await bo.space.meters.create({ id: "m", readings: [5] });
    await sync(ana, bo, ana);
    expect(bo.space.meters.get("m")!.readings).toEqual([5, reading]);
  });
});
