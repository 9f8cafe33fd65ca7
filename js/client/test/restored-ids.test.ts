import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { crew } from "./support/crew.js";
import { launch, SPACE } from "./support/device.js";

/**
 * Di, who is offline, creates the job "p". After a restore, two colleagues create it on the other side of a partition.
 * The restore loses so many edits that Di had seen.
 */
async function rejectsDi(lostEdits: number) {
  const { cluster, ana, backUp, schemaOf } = await crew(
    {},
    `{partition: jobs, into: alarms, where: 'status == "alarm"'}, {remove: alarms.status}`,
  );
  const restore = await backUp();
  for (let i = 0; i < lostEdits; i++) await ana.jobs.create({ id: `lost-${i}` });
  await ana.db.synced();
  const app = { schema: schemaOf(2), storage: memory() };
  let { db } = await launch(2, { ...app, url: cluster.url });
  await db.synced();
  db.disconnect();
  await db.space(SPACE).jobs.create({ id: "p", status: "open" });
  await db.close();

  const { url } = await restore();
  const colleagues = [];
  for (const notes of ["gas", "fire"]) {
    const colleague = await launch(2, { url, schema: app.schema });
    await colleague.db.synced();
    colleague.db.disconnect();
    await colleague.db.space(SPACE).alarms.create({ id: "p", notes });
    colleagues.push(colleague.db);
  }
  for (const colleague of colleagues) {
    colleague.connect();
    await colleague.synced();
  }
  ({ db } = await launch(2, { ...app, url }));
  await db.synced();
  expect([db.space(SPACE).alarms.get("p")?.id, db.rejected.map(({ code }) => code)]).toEqual([
    "p",
    ["id_taken"],
  ]);
}

test("after a restore, a create takes no record from the other side of a partition", () =>
  rejectsDi(0));

test("nor does it if its author had read further in the lost history", () => rejectsDi(10));

test.each([
  ["jobs", "alarms"],
  ["alarms", "jobs"],
])(
  "an offline create in %s takes no record of %s, which has the same fields",
  async (hers, his) => {
    const { newApp } = await crew(
      {},
      `{partition: jobs, into: alarms, where: 'status == "alarm"'}`,
    );
    const [di, ed] = [await newApp(), await newApp()];
    const status = (side: string) => (side === "alarms" ? "alarm" : "open");
    await di.db.synced();
    di.db.disconnect();
    await di.db.space(SPACE)[hers].create({ id: "p", status: status(hers), notes: "hers" });
    await ed.db.space(SPACE)[his].create({ id: "p", notes: "his" });
    await ed.db.synced();
    di.db.connect();
    await di.db.synced();
    expect(di.db.rejected.map(({ code }) => code)).toEqual(["id_taken"]);
    expect(di.db.space(SPACE)[his].get("p").notes).toBe("his");
  },
);
