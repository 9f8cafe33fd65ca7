// Promised: an acknowledged edit is in the final state (P1), and an unchanged value is written if its field has a pending edit.
//
// Ana's old app changes the street in an edit that will be rejected. After an upgrade she writes the same street, with her notes.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug("a value that repeats another version's pending write is written", async () => {
  const w = await World.start([
    `{create: jobs, fields: {address: string, notes: string}}`,
    `{split: jobs.address, into: [street, city], separator: ", "}`,
  ]);
  const create = (id) => ({ op: "create", collection: "jobs", id, set: { address: "Elm, York" } });
  await w.post(1, [create("j"), create("gone")]);
  const ana = (await w.device(1)).off();
  await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("gone", { notes: "Any" });
    jobs.update("j", { address: "Oak, York" });
  });
  await ana.launch(await w.schema(2));
  await ana.s.jobs.update("j", { street: "Oak", notes: "Mine" });
  await ana.sync();
  const { street } = await w.get(2, "jobs", "j");
  assert.ok(street === "Oak", `the street is ${street}`);
});
