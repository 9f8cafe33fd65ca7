// Edits that are made without sight of each other, on a real node.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import type { Database, Options, Untyped } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { shapeshift, startCluster, type Cluster } from "./support/cluster.js";
import { backUp, doom, launch } from "./support/device.js";
import { generate, MIGRATIONS } from "./support/schemas.js";

const RULES = `version: 6
steps:
  - { alter: inspections.notes, merge: text }
  - { alter: inspections.inspectors, merge: set }
  - convert: inspections
    from: [depth_cm]
    to: { depth_m: { type: number, merge: sum } }
    up: { depth_m: depth_cm / 100.0 }
    down: { depth_cm: depth_m * 100.0 }
`;

const dir = mkdtempSync(join(tmpdir(), "shapeshift-races-"));
const [key, rules] = [join(dir, "token.key"), join(dir, "006-rules.yaml")];
const tokens: Record<string, string> = {};
let cluster: Cluster;
let spaces = 0;

beforeAll(async () => {
  writeFileSync(rules, RULES);
  await shapeshift("token", "keygen", key);
  cluster = await startCluster("--auth-key", key);
  for (const user of ["ana", "bo", "ops"]) {
    const scope = user === "ops" ? ["--admin"] : ["--write", "*"];
    tokens[user] = await shapeshift("token", "--key", key, "--subject", user, ...scope);
  }
  await cluster.migrate("publish", MIGRATIONS, rules, "--token", tokens.ops);
});

afterAll(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

/** A space with one inspection, "i", which has one photo, "p". */
async function scene() {
  const space = `north:races-${++spaces}`;
  const device = async (version: number, user: string, options: Partial<Options<Untyped>> = {}) => {
    const schema = generate(version, MIGRATIONS, rules);
    const base = { schema, url: cluster.url, spaces: [space], token: tokens[user] };
    const launched = await launch(version, { ...base, ...options });
    if (options.connect === false) return launched;
    await launched.db.synced();
    launched.db.disconnect();
    return launched;
  };
  const http = async (path: string, body?: object) => {
    const answer = await fetch(`${cluster.url}/v1/spaces/${space}/${path}`, {
      method: body ? "POST" : "GET",
      headers: { authorization: `Bearer ${tokens.ops}` },
      body: JSON.stringify(body),
    });
    return answer.json();
  };
  const post = (writer: string, seq: number, op: object) =>
    http("edits", {
      version: 1,
      writer,
      edits: [{ seq, ops: [{ collection: "inspections", id: "i", ...op }] }],
    });
  const set = {
    title: "Valve",
    address: "12 Elm, Dover, 19901",
    notes: "Seal worn.",
    depth_cm: 100,
  };
  await post("office", 1, {
    op: "create",
    set: { ...set, inspector: "Al", photos: [{ id: "p", url: "u" }] },
  });
  return { device, http, post };
}

/** Connects each in turn, and leaves all of them offline and up to date. */
async function sync(...devices: { db: Database }[]) {
  for (const { db } of [...devices, ...devices]) {
    db.connect();
    await db.synced();
    db.disconnect();
  }
}

const summary = ({ db }: { db: Database }) =>
  db.conflicts.map(({ kind, outcome, lost, won }) =>
    [kind, outcome, lost.subject, won.subject].join(" "),
  );

describe.each(["first", "last"])("a delete that syncs %s", (order) => {
  const inOrder = <T>(deleter: T, writer: T) =>
    order === "first" ? [deleter, writer] : [writer, deleter];

  test.each(["deleter", "writer"])("is told to both sides, and the %s can undo it", async (who) => {
    const { device, http } = await scene();
    const [deleter, writer] = [await device(1, "ana"), await device(5, "bo")];
    await deleter.inspections.delete("i");
    await writer.inspections.update("i", { title: "Leaking valve" });
    await writer.photos.create({ id: "q", inspection_id: "i", url: "new" });
    await writer.photos.update("q", { url: "newer" });
    await sync(...inOrder(deleter, writer));

    expect(summary(deleter)).toEqual(Array(3).fill("delete won bo ana"));
    expect(summary(writer)).toEqual(Array(3).fill("delete lost bo ana"));
    expect(deleter.db.conflicts[0]).toMatchObject({
      id: "i",
      fields: ["title"],
      lost: { field: "title", value: "Leaking valve", set: { title: "Leaking valve" } },
      rejected: false,
    });
    expect(writer.db.rejected).toEqual([]);
    const { conflicts } = await http("conflicts?version=5");
    expect(conflicts.at(-1).work).toMatchObject([{ collection: "photos", id: "q" }]);
    expect(deleter.inspections.list()).toEqual([]);
    expect(deleter.inspections.list({ deleted: true })).toMatchObject([{ id: "i" }]);
    expect(writer.photos.list({ deleted: true, parent: "i" })[0]).toMatchObject({ id: "p" });
    const { records } = await http("records/inspections?version=1&deleted=true");
    expect(records).toEqual(deleter.inspections.list({ deleted: true }));

    const keeper = who === "deleter" ? deleter : writer;
    const { verdict } = await keeper.db.conflicts[0].keep("lost");
    expect([keeper.db.conflicts, keeper.db.rejected]).toEqual([[], []]);
    await sync(deleter, writer);
    expect(await verdict).toEqual({ status: "applied" });
    expect(deleter.inspections.get("i")).toMatchObject({
      title: "Leaking valve",
      photos: [{ url: "u" }, { url: "newer" }],
    });
    expect(deleter.inspections.list({ deleted: true })).toEqual([]);
    expect(keeper.db.conflicts).toEqual([]);
  });

  test("of a list's item that was edited meanwhile is told too", async () => {
    const { device } = await scene();
    const [deleter, writer] = [await device(1, "ana"), await device(1, "bo")];
    await deleter.inspections.update("i", { photos: [] });
    await writer.inspections.update("i", { photos: [{ id: "p", url: "better" }] });
    await sync(...inOrder(deleter, writer));
    expect([summary(deleter), summary(writer)]).toEqual([
      ["delete won bo ana"],
      ["delete lost bo ana"],
    ]);
    await writer.db.conflicts[0].keep("lost");
    await sync(writer, deleter);
    expect(deleter.inspections.get("i").photos).toMatchObject([{ id: "p", url: "better" }]);
  });
});

test("a delete that saw everything, or only its own device's work, is no conflict", async () => {
  const { device, http } = await scene();
  const storage = memory();
  const first = await device(5, "ana", { storage });
  await first.photos.create({ inspection_id: "i", url: "new" });
  await first.db.close();
  const second = await device(5, "ana", { storage, connect: false });
  await second.inspections.delete("i");
  await sync(second);
  expect([second.db.conflicts, (await http("conflicts?version=5")).conflicts]).toEqual([[], []]);
});

describe("who counts as somebody else", () => {
  test("another user of the tablet does", async () => {
    const { device } = await scene();
    const tablet = await device(1, "ana");
    const before = Date.now();
    await tablet.inspections.update("i", { title: "Ana's" });
    tablet.db.setToken(tokens.bo);
    await sync(tablet);
    await tablet.inspections.update("i", { title: "Bo's" });
    await sync(tablet);
    tablet.db.setToken(tokens.ana);
    await sync(tablet);
    expect(summary(tablet)).toEqual(["overwrite won bo ana"]);
    const { lost, won } = tablet.db.conflicts[0];
    expect(before <= won.time && won.time <= lost.time).toBe(true);
  });

  test("a copy of the tablet does, even of one that is running", async () => {
    const { device } = await scene();
    const storage = memory();
    const original = await device(1, "ana", { storage });
    await original.inspections.update("i", { title: "Shared" });
    const copy = await device(1, "ana", { storage: await backUp(storage), connect: false });
    await original.inspections.update("i", { title: "Original" });
    await copy.inspections.update("i", { title: "Copy" });
    await sync(original, copy);
    expect([summary(original), summary(copy)]).toEqual([
      ["overwrite lost ana ana"],
      ["overwrite won ana ana"],
    ]);
    expect(copy.db.conflicts[0].lost.value).toBe("Original");
  });

  test("an HTTP caller that uses the tablet's id does", async () => {
    const { device, post, http } = await scene();
    const tablet = await device(1, "ana");
    await tablet.inspections.update("i", { title: "Ana's" });
    await sync(tablet);
    await post(tablet.db.author, 1, { op: "update", set: { title: "Forged" } });
    await sync(tablet);
    expect(summary(tablet)).toEqual(["overwrite lost ana ops"]);
    const { conflicts } = await http("records/inspections/i/history?version=1");
    expect(conflicts).toMatchObject([{ lost: { subject: "ana" }, won: { subject: "ops" } }]);
  });

  test("its own tabs and relaunches do not, even if an edit between them is rejected", async () => {
    const { device } = await scene();
    const storage = memory();
    const first = await device(1, "ana", { storage });
    const tab = await device(5, "ana", { storage, connect: false });
    await first.inspections.update("i", { title: "One", address: "1 Quay, Hull, 1" });
    await tab.inspections.update("i", { title: "Two", site: { city: "York" } });
    await Promise.all([first.db.close(), tab.db.close()]);
    for (const title of ["Rejected", "Four"]) {
      const { db } = await device(1, "ana", { storage, connect: false });
      await db.transact(db.spaces[0], ({ inspections }) => {
        inspections.update("i", { title });
        if (title === "Rejected") doom(inspections);
      });
      await db.close();
    }
    const last = await device(1, "ana", { storage });
    expect(last.inspections.get("i").title).toBe("Four");
    expect([summary(last), last.db.rejected.length]).toEqual([[], 1]);
  });
});

describe("merging", () => {
  test.each([false, true])(
    "an old app's correction leaves a new one's alone (%s)",
    async (swap) => {
      const { device, http } = await scene();
      const both = [await device(1, "ana"), await device(5, "bo")];
      await both[0].inspections.update("i", { address: "14 Elm, Dover, 19901" });
      await both[1].inspections.update("i", { site: { postcode: "19904" } });
      await sync(...(swap ? both.toReversed() : both));
      expect(both[0].inspections.get("i").address).toBe("14 Elm, Dover, 19904");
      expect([...both.flatMap(summary), ...(await http("conflicts?version=1")).conflicts]).toEqual(
        [],
      );
    },
  );

  test("an edit that writes a field twice is a conflict if only the second write clashes", async () => {
    const { device } = await scene();
    const [old, current] = [await device(1, "ana"), await device(5, "bo")];
    await current.inspections.update("i", { site: { postcode: "19904" } });
    await old.db.transact(old.db.spaces[0], ({ inspections }) => {
      inspections.update("i", { address: "14 Elm, Dover, 19901" });
      inspections.update("i", { address: "7 Pine, Ely, 00501" });
    });
    await sync(current, old);
    expect(summary(current)).toEqual(["overwrite lost bo ana"]);
  });

  test("an edit that takes a colleague's word, and then replaces the text, is told with the word", async () => {
    const { device, http } = await scene();
    const [ana, bo] = [await device(6, "ana"), await device(6, "bo")];
    const { notes } = ana.inspections.get("i");
    await ana.inspections.update("i", { notes: `${notes} Leak` });
    await bo.inspections.update("i", { notes: `${notes} Leak` });
    await bo.db.transact(bo.db.spaces[0], ({ inspections }) => {
      inspections.update("i", { notes });
      inspections.create({ id: "i", title: "Pump", notes: "Fine" });
    });
    await sync(ana, bo);
    for (const conflicts of [ana.db.conflicts, (await http("conflicts?version=6")).conflicts]) {
      expect(conflicts.map(({ lost }: any) => lost.value)).toContain(`${notes} Leak`);
    }
  });

  test("an edit that takes a colleague's word, and then writes the same text again, is told with the word", async () => {
    const { device, http } = await scene();
    const [ana, bo] = [await device(6, "ana"), await device(6, "bo")];
    const { notes } = ana.inspections.get("i");
    await ana.inspections.update("i", { notes: `${notes} Leak` });
    await bo.inspections.update("i", { notes: `${notes} Leak` });
    await bo.db.transact(bo.db.spaces[0], ({ inspections }) => {
      inspections.update("i", { notes });
      inspections.create({ id: "i", title: "Pump", notes });
    });
    await sync(ana, bo);
    for (const conflicts of [ana.db.conflicts, (await http("conflicts?version=6")).conflicts]) {
      expect(conflicts.map(({ lost }: any) => lost.value)).toContain(`${notes} Leak`);
    }
  });

  test("text, sums and sets merge for apps that have never heard of the rules", async () => {
    const { device, http } = await scene();
    const [old, current] = [await device(1, "ana"), await device(6, "bo")];
    for (let n = 1; n <= 100; n++) await old.inspections.update("i", { depth_cm: 100 + n });
    await old.inspections.update("i", { notes: "Seal worn. Replace it.", inspector: "Ana" });
    await current.inspections.update("i", {
      notes: "Old Seal worn.",
      inspectors: ["Al", "Bo"],
      depth_m: 1.5,
    });
    await sync(current, old);
    const want = { notes: "Old Seal worn. Replace it.", inspectors: ["Ana", "Bo"], depth_m: 2.5 };
    expect(current.inspections.get("i")).toMatchObject(want);
    // Both have typed a depth. Ana is told of that once, and nothing else is a conflict.
    expect(old.db.conflicts.map(({ fields }) => fields)).toEqual([["depth_cm"]]);
    expect(summary(current)).toEqual([]);

    // A follower of the changes ends with the same, wherever it starts.
    for (const after of [0, 102]) {
      const answer = await fetch(
        `${cluster.url}/v1/spaces/${old.db.spaces[0]}/changes?version=6&follow=false&after=${after}`,
        {
          headers: { authorization: `Bearer ${tokens.ops}` },
        },
      );
      const last = JSON.parse((await answer.text()).trim().split("\n").at(-1)!);
      expect(last.ops[0].set).toEqual({ notes: want.notes, inspectors: want.inspectors });
    }
    expect(await http("records/inspections/i?version=6")).toMatchObject(want);
  });

  test("an HTTP caller merges if it sends a base, and a repeat adds nothing", async () => {
    const { post, http } = await scene();
    const add = { op: "update", set: { depth_cm: 150 }, base: { depth_cm: 100 } };
    for (const writer of ["a", "b", "b"]) await post(writer, 1, add);
    expect((await http("records/inspections/i?version=1")).depth_cm).toBe(200);
    expect((await http("conflicts?version=1")).conflicts).toEqual([]);
  });

  test("an HTTP caller that sends no base overwrites a sum, which is a conflict", async () => {
    const { post, http } = await scene();
    const add = { op: "update", set: { depth_cm: 150 }, base: { depth_cm: 100 } };
    for (const writer of ["a", "b"]) await post(writer, 1, add);
    await post("c", 1, { op: "update", set: { depth_cm: 7 } });
    expect((await http("records/inspections/i?version=1")).depth_cm).toBe(7);
    // One is with each addition, and one with the figure that they were added to.
    expect((await http("conflicts?version=1")).conflicts).toHaveLength(3);
  });

  test.each(["one by one", "together"])(
    "an HTTP caller with bases and no cursor can make any number of edits %s",
    async (how) => {
      const { device, post, http } = await scene();
      const current = await device(5, "bo");
      await current.inspections.update("i", { site: { postcode: "19902" } });
      await sync(current);
      const address = (n: number, postcode = 19902) => ({
        address: `${n} Elm, Dover, ${postcode}`,
      });
      const op = (n: number) => ({ op: "update", set: address(n + 1), base: address(n) });
      const numbers = Array.from({ length: 40 }, (_, i) => 12 + i);
      if (how === "together") {
        const edits = numbers.map((n) => ({
          seq: n - 11,
          ops: [{ collection: "inspections", id: "i", ...op(n) }],
        }));
        await http("edits", { version: 1, writer: "a", edits });
      } else for (const n of numbers) await post(`writer-${n}`, 1, op(n));
      // This one has missed them all, so it must merge.
      await post("late", 1, { op: "update", set: address(12, 19904), base: address(12) });
      expect(await http("records/inspections/i?version=1")).toMatchObject(address(52, 19904));
      expect((await http("conflicts?version=1")).conflicts).toEqual([]);

      // Its base is right, and the deleter must still hear of it.
      await post("deleter", 1, { op: "delete" });
      await post("late", 2, { op: "update", set: address(1), base: address(52, 19904) });
      expect((await http("conflicts?version=1")).conflicts.at(-1)).toMatchObject({
        kind: "delete",
      });
    },
  );

  test("a rejected edit counts once, whoever makes it again and however often", async () => {
    const { device } = await scene();
    const [ana, bo] = [await device(6, "ana"), await device(1, "bo")];
    await ana.inspections.update("i", { depth_m: 2, notes: "Seal worn. Old" });
    await bo.db.transact(bo.db.spaces[0], ({ inspections }) => {
      inspections.update("i", { depth_cm: 150, notes: "Seal worn. Leak" });
      doom(inspections);
    });
    await sync(ana, bo);
    await bo.db.rejected[0].retry(); // too soon
    await sync(bo, ana);

    await bo.inspections.create({ id: "missing", title: "Found" });
    await bo.db.rejected[0].retry();
    await sync(bo, ana);
    const want = { depth_m: 2.5, notes: "Seal worn. Old Leak" };
    expect(ana.inspections.get("i")).toMatchObject(want);
    const again = await fetch(
      `${cluster.url}/v1/admin/spaces/${ana.db.spaces[0]}/rejections/3/apply`,
      {
        method: "POST",
        headers: { authorization: `Bearer ${tokens.ops}` },
        body: "{}",
      },
    );
    expect(again.status).toBe(200);
    await sync(bo, ana);
    expect(ana.inspections.get("i")).toMatchObject(want);
    expect(bo.inspections.get("i").depth_cm).toBe(250);
  });

  test("a form merges with what arrived while it was open", async () => {
    const { device } = await scene();
    const [ana, bo] = [await device(6, "ana"), await device(6, "bo")];
    const shown = ana.inspections.get("i");
    await bo.inspections.update("i", { notes: "Old Seal worn.", depth_m: 2 });
    await sync(bo, ana);
    await ana.inspections.update(shown, { ...shown, notes: "Seal worn. Fixed.", depth_m: 2 });
    const want = { notes: "Old Seal worn. Fixed.", depth_m: 3 };
    expect(ana.inspections.get("i").depth_m).toBe(3);
    await sync(ana, bo);
    expect(bo.inspections.get("i")).toMatchObject(want);
  });

  test("a text on top of a rejected edit merges without the rejected words", async () => {
    const { device } = await scene();
    const [ana, bo] = [await device(6, "ana"), await device(6, "bo")];
    await bo.inspections.update("i", { notes: "Old Seal worn." });
    await ana.db.transact(ana.db.spaces[0], ({ inspections }) => {
      inspections.update("i", { notes: "Seal worn. Gas leak" });
      doom(inspections);
    });
    await ana.inspections.update("i", { notes: "Seal worn. Gas leak fixed" });
    await sync(bo, ana);
    expect(bo.inspections.get("i").notes).toBe("Old Seal worn. fixed");
    expect(summary(bo)).toEqual([]);
  });

  test.each(["lost", "won"] as const)("one call keeps the side that %s", async (side) => {
    const { device } = await scene();
    const [old, current] = [await device(1, "ana"), await device(5, "bo")];
    await old.inspections.update("i", { status: "GAS LEAK" });
    await current.inspections.update("i", { status: "done" });
    await sync(old, current);
    await current.db.conflicts[0].keep(side);
    await sync(current, old);
    expect(old.inspections.get("i").status).toBe(side === "lost" ? "GAS LEAK" : "done");
    expect(current.db.conflicts).toEqual([]);
  });

  test.each([
    ["won", "14 Elm, Ely, 19904"],
    ["lost", "13 Elm, Ely, 19904"],
  ] as const)("to keep the side that %s changes only what clashed", async (side, address) => {
    const { device } = await scene();
    const [old, current] = [await device(1, "ana"), await device(2, "bo")];
    await old.inspections.update("i", { address: "12 Elm, Dover, 19901" });
    await sync(old, current);
    await old.inspections.update("i", { address: "14 Elm, Dover, 19901" });
    await current.inspections.update("i", { street: "13 Elm", postcode: "19904" });
    await sync(current, old, current);
    await current.inspections.update("i", { city: "Ely" });
    await current.db.conflicts[0].keep(side);
    await sync(current, old);
    expect(old.inspections.get("i").address).toBe(address);
  });
});

test("many small edits over a large value put one copy of it on the loser's device", async () => {
  const { device, http } = await scene();
  const storage = memory();
  const [victim, other] = [await device(1, "ana", { storage }), await device(2, "bo")];
  await victim.inspections.update("i", { address: `${"x".repeat(1e6)}, Derby, 1` });
  await Promise.all(
    Array.from({ length: 600 }, (_, n) => other.inspections.update("i", { city: `${n}` })),
  );
  await sync(victim, other);
  const { rows } = await (await storage.open()).load();
  const conflicts = rows.filter(([bucket]) => bucket === "conflicts");
  expect(JSON.stringify(conflicts).length).toBeLessThan(2e6);
  expect(victim.db.conflicts[0].lost.value).toHaveLength(1e6 + 10);
  expect(victim.db.conflicts.filter(({ lost }) => lost.omitted)).toEqual([]);
  expect((await http("conflicts?version=2")).conflicts[0].lost.value).toHaveLength(1e6 + 10);
});

test("a write that is too small to merge at once still merges, and one that is too large is refused", async () => {
  const { device, http } = await scene();
  const [ana, bo] = [await device(6, "ana"), await device(6, "bo")];
  const report = "Checked. ".repeat(70_000);
  await bo.inspections.update("i", { notes: `${report}Seal worn.` });
  await ana.inspections.update("i", { notes: "Seal worn. Replaced." });
  await sync(bo, ana);
  const notes = `${report}Seal worn. Replaced.`;
  expect([ana, bo].map(({ inspections }) => inspections.get("i").notes === notes)).toEqual([
    true,
    true,
  ]);
  expect([ana.db.conflicts, (await http("conflicts?version=6")).conflicts]).toEqual([[], []]);

  // With its base this would take over 1 MiB, and without that it could not merge.
  await expect(ana.inspections.update("i", { notes: `A ${notes} Z` })).rejects.toMatchObject({
    code: "too_large",
  });
});

// This publishes a version, so it comes last.
test("a device sends every base, so a migration that it has missed can use one", async () => {
  const { device, http, post } = await scene();
  const ana = await device(1, "ana");
  await ana.inspections.update("i", { title: "Big valve", depth_cm: 5 });
  await sync(ana);
  const { edits } = await http("log?bases=true");
  expect(edits.at(-1).ops[0].base).toEqual({ depth_cm: 100, title: "Valve" });

  await ana.inspections.update("i", { title: "Big valve leaks" });
  const later = join(dir, "007-title.yaml");
  writeFileSync(later, "version: 7\nsteps: [{ alter: inspections.title, merge: text }]");
  await cluster.migrate("publish", MIGRATIONS, rules, later, "--token", tokens.ops);
  await post("office", 2, { op: "update", set: { title: "Old Big valve" } });
  await sync(ana);
  expect(ana.inspections.get("i").title).toBe("Old Big valve leaks");
});
