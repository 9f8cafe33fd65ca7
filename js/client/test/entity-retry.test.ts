import { expect, test } from "vitest";
import { crew } from "./support/crew.js";
import { SPACE } from "./support/device.js";

test.fails("a delete that was rejected as record_in_use can be retried", async () => {
  const { ana, newApp } = await crew(
    { status: "open" },
    "{extract: jobs, key: status, into: statuses, reference: status_id}",
  );
  const cy = await newApp();
  await cy.db.synced();
  cy.db.disconnect();
  const { statuses } = cy.db.space(SPACE);
  await statuses.delete("open");
  await ana.jobs.create({ id: "k", status: "open" });
  await ana.db.synced();
  cy.db.connect();
  await cy.db.synced();
  expect(cy.db.rejected.map((edit) => edit.code)).toEqual(["record_in_use"]);
  expect(cy.jobs.get("k").status_id).toBe("open");

  await cy.db.rejected[0].retry();
  await cy.db.synced();
  expect([statuses.get("open"), cy.db.rejected.map((edit) => edit.code)]).toEqual([undefined, []]);
});
