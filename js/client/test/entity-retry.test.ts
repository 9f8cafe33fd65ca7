import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { crew } from "./support/crew.js";
import { launch, SPACE } from "./support/device.js";

test("a retry of a delete is rejected as record_in_use only for a reference that is still unseen", async () => {
  const { ana, newApp } = await crew(
    { status: "open" },
    "{extract: jobs, key: status, into: statuses, reference: status_id}",
  );
  const cy = await newApp();
  await cy.db.synced();
  const { statuses } = cy.db.space(SPACE);
  for (const [id, attempt] of [
    ["k", () => statuses.delete("open")],
    ["l", () => cy.db.rejected[0].retry()],
  ] as const) {
    cy.db.disconnect();
    await attempt();
    await ana.jobs.create({ id, status: "open" });
    await ana.db.synced();
    cy.db.connect();
    await cy.db.synced();
    expect(cy.db.rejected.map((edit) => edit.code)).toEqual(["record_in_use"]);
    expect(cy.jobs.get(id).status_id).toBe("open");
  }

  await cy.db.rejected[0].retry();
  await cy.db.synced();
  expect([statuses.get("open"), cy.db.rejected.map((edit) => edit.code)]).toEqual([undefined, []]);
});

test("a retried edit to an entity takes effect although a restore has lost the first write to it", async () => {
  const { cluster, newApp, backUp, schemaOf } = await crew(
    { status: "open" },
    "{extract: jobs, key: status, into: statuses, reference: status_id}, {add: statuses.colour, type: string}, {add: statuses.points, type: int, default: 0, merge: sum}",
  );
  const [restore, cy] = [await backUp(), await newApp()];
  await cy.db.synced();
  await cy.db.space(SPACE).statuses.update("open", { colour: "red", points: 4 });
  await cy.db.synced();
  await cy.db.close();
  const app = { schema: schemaOf(2), storage: memory() };
  let { db } = await launch(2, { ...app, url: cluster.url });
  await db.synced();
  db.disconnect();
  await db.space(SPACE).statuses.update("open", { colour: "blue", points: 6 });
  await db.close();

  ({ db } = await launch(2, { ...app, url: (await restore()).url }));
  await db.synced();
  await db.rejected[0]?.retry();
  await db.synced();
  expect(db.space(SPACE).statuses.get("open")).toMatchObject({ colour: "blue", points: 2 });
  expect([db.pending, db.rejected]).toEqual([[], []]);
});
