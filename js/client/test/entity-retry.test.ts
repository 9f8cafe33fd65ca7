import { expect, test } from "vitest";
import { crew } from "./support/crew.js";
import { SPACE } from "./support/device.js";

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
