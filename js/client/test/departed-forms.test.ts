// A form that is saved twice must end alike, whether its record stays or leaves before either save.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { startCluster, type Cluster } from "./support/cluster.js";
import { launch } from "./support/device.js";
import { generate } from "./support/schemas.js";

const dir = mkdtempSync(join(tmpdir(), "shapeshift-forms-"));
let cluster: Cluster;
beforeAll(async () => {
  const fields = "{hours: {type: int, merge: sum}, notes: {type: list, of: {text: string}}}";
  writeFileSync(join(dir, "001.yaml"), `{version: 1, steps: [{create: jobs, fields: ${fields}}]}`);
  cluster = await startCluster("--migrations", dir);
});
afterAll(async () => {
  await cluster.stop();
  rmSync(dir, { recursive: true });
});

type Save = [shown: any, values: any];
const filled = (shown: any) => ({ ...shown, hours: 15, notes: [...shown.notes, { text: "New" }] });

test.each<[string, (first: Save) => Save, number, string[]]>([
  ["repeats", ([shown]) => [shown, filled(shown)], 15, ["Old", "New"]],
  ["continues", ([, saved]) => [saved, { ...saved, hours: 17 }], 17, ["Old", "New"]],
  ["undoes", ([shown, saved]) => [saved, shown], 10, ["Old"]],
])(
  "a save that %s the last is unaffected by the job's leaving",
  async (name, next, hours, notes) => {
    for (const leavesBefore of [0, 1, 2]) {
      const [north, south] = ["north", "south"].map((group) => `${group}:${name}-${leavesBefore}`);
      const open = (...spaces: string[]) =>
        launch(1, { url: cluster.url, spaces, schema: generate(1, dir) });
      const [ana, office] = [await open(north), await open(north, south)];
      await office.jobs.create({ id: "x", hours: 10, notes: [{ text: "Old" }] });
      await office.db.synced();
      await ana.db.synced();
      const shown = ana.jobs.get("x");
      const first: Save = [shown, filled(shown)];
      for (const [i, save] of [first, next(first)].entries()) {
        if (i === leavesBefore) await office.jobs.move("x", south);
        await ana.db.synced();
        await ana.jobs.update(...save);
      }
      await ana.db.synced();
      await office.db.synced();
      const job = office.db.space(leavesBefore < 2 ? south : north).jobs.get("x");
      expect(job).toMatchObject({ hours, notes: notes.map((text) => ({ text })) });
      expect(ana.db.rejected).toEqual([]);
    }
  },
);

test("the form of a job that the user has raised is saved once that has moved", async () => {
  const open = (...spaces: string[]) =>
    launch(1, { url: cluster.url, spaces, schema: generate(1, dir) });
  const [ana, office] = [await open("north:own"), await open("north:own", "south:own")];
  await ana.db.synced();
  ana.db.disconnect();
  await ana.jobs.create({ id: "x", hours: 10 });
  const shown = ana.jobs.get("x");
  ana.db.connect();
  await ana.db.synced();
  await office.db.synced();
  await office.jobs.move("x", "south:own");
  await ana.db.synced();
  await ana.jobs.update(shown, filled(shown));
  await ana.db.synced();
  await office.db.synced();
  expect(office.db.space("south:own").jobs.get("x")).toMatchObject({
    hours: 15,
    notes: [{ text: "New" }],
  });
});
