// Random stories of an addition that is rejected and retried, beside a change to its item, on a real node.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { doom, launch } from "./support/device.js";
import { generate } from "./support/schemas.js";

const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
let cluster: Cluster;
beforeAll(async () => {
  const steps = [
    "{create: jobs, fields: {note: string, tools: {type: array, of: {kind: string, make: string, state: string}}}}",
    "{alter: jobs.tools, type: list}",
  ];
  for (const [i, step] of steps.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  cluster = await startCluster("--migrations", dir);
});
afterAll(() => cluster.stop().then(() => rmSync(dir, { recursive: true })));

const tool = (kind: string) => ({ kind, make: `${kind} maker`, state: `new ${kind}` });

const CHOICES = {
  anas: [1, 2],
  bos: [1, 2],
  saws: [1, 2],
  changed: [0, -1],
  removesHose: [false, true],
  isPending: [false, true],
  colleague: ["none", "saw", "drill"],
};
type Story = { [name in keyof typeof CHOICES]: (typeof CHOICES)[name][number] };

const STORIES = Object.entries(CHOICES).reduce(
  (stories, [name, options]) =>
    stories.flatMap((story) => options.map((option) => ({ ...story, [name]: option }))),
  [{} as Story],
);

test.each(STORIES.map((story, n) => [JSON.stringify(story), story, n] as const))(
  "each item is there once after a retry: %s",
  async (_, { anas, bos, saws, changed, removesHose, isPending, colleague }, n) => {
    const space = `north:${n}`;
    const device = (version: number) =>
      launch(version, { url: cluster.url, spaces: [space], schema: generate(version, dir) });
    const [ana, bo] = [await device(anas), await device(bos)];
    await bo.jobs.create({ id: "j", tools: [tool("hose")] });
    for (const { db } of [bo, ana]) await db.synced();
    ana.db.disconnect();
    await ana.db.transact(space, ({ jobs }) => {
      doom(jobs);
      jobs.update("j", (job) => void job.tools.push(...Array(saws).fill("saw").map(tool)));
    });
    const form = ana.jobs.get("j");
    const tools = form.tools.map((each: object) => ({ ...each }));
    tools.at(changed || 1).state = "worn";
    const change = () => ana.jobs.update(form, { tools: tools.slice(Number(removesHose)) });
    if (!isPending) await change();
    const add = async () => {
      if (colleague !== "none")
        await bo.jobs.update("j", (job) => void job.tools.push(tool(colleague)));
      await bo.db.synced();
    };
    await (isPending ? bo.db.synced() : add());
    ana.db.connect();
    await ana.db.synced();
    ana.db.disconnect();
    if (isPending) await Promise.all([change(), add()]);
    await ana.jobs.create({ id: "missing" });
    await ana.db.rejected[0].retry();
    ana.db.connect();
    for (const { db } of [ana, bo]) await db.synced();

    const want = ["worn", ...Array(saws - 1).fill("new saw")];
    if (!removesHose) want.push("new hose");
    if (colleague !== "none") want.push(`new ${colleague}`);
    for (const { jobs } of [ana, bo]) {
      const states = jobs.get("j").tools.map(({ state }: { state: string }) => state);
      expect(states.sort()).toEqual(want.sort());
    }
  },
);

test.each([0, 1])(
  "after a relaunch, a retry conflicts only with those of the device's own edits that came later (%i)",
  async (later) => {
    const space = `north:relaunch${later}`;
    const options = { url: cluster.url, spaces: [space], schema: generate(1, dir) };
    const storage = memory();
    const [ana, bo] = [await launch(1, { ...options, storage }), await launch(1, options)];
    await bo.jobs.create({ id: "j" });
    for (const { db } of [bo, ana]) await db.synced();
    ana.db.disconnect();
    await ana.jobs.update("j", { note: "Buns" });
    await ana.db.transact(space, ({ jobs }) => {
      jobs.update("j", { note: "Cakes" });
      doom(jobs);
    });
    if (later) await ana.jobs.update("j", { note: "Pies" });
    ana.db.connect();
    await ana.db.synced();
    await ana.db.close();

    const { db, jobs } = await launch(1, { ...options, storage });
    await db.synced();
    await jobs.create({ id: "missing" });
    await db.rejected[0].retry();
    await db.synced();
    expect(jobs.get("j").note).toBe("Cakes");
    const overwrites = db.conflicts.filter(({ kind }) => kind === "overwrite");
    expect(overwrites.map(({ lost }) => lost.value)).toEqual(later ? ["Pies"] : []);
  },
);
