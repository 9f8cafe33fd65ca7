// Promised: an acknowledged edit is in the final state (P1), and a rejected one is kept (P3).
//
// Ana's old app changes the street, in an edit that also writes another job. After an upgrade she saves the same street, with her notes.
import assert from "node:assert";
import { SPACE, story, World } from "./world.js";

async function play(meanwhile) {
  const w = await World.start([
    `{create: jobs, fields: {address: string, notes: string}}`,
    `{split: jobs.address, into: [street, city], separator: ", "}`,
  ]);
  const create = (id) => ({ op: "create", collection: "jobs", id, set: { address: "Elm, York" } });
  await w.post(1, [create("j"), create("other")]);
  const ana = (await w.device(1)).off();
  await meanwhile(w);
  await ana.db.transact(SPACE, ({ jobs }) => {
    jobs.update("other", { notes: "Any" });
    jobs.update("j", { address: "Oak, York" });
  });
  await ana.launch(await w.schema(2));
  await ana.s.jobs.update("j", { street: "Oak", notes: "Mine" });
  await ana.sync();
  return { w, ana };
}

const saved = { id: "j", street: "Oak", city: "York", notes: "Mine" };

story("a value that repeats a pending write stands, though that met a deleted record", async () => {
  const { w } = await play((world) =>
    world.post(1, { op: "delete", collection: "jobs", id: "other" }),
  );
  assert.deepEqual(await w.get(2, "jobs", "j"), saved);
});

story(
  "a value that repeats a refused write is kept with that, and a retry applies it",
  async () => {
    const { w, ana } = await play((world) =>
      world.publishRules(1, { name: "sane", collection: "jobs", valid: `notes != "Any"` }),
    );
    assert.deepEqual(await w.get(2, "jobs", "j"), { ...saved, street: "Elm" });
    w.publishRules(1);
    await ana.db.rejected[0].retry();
    await ana.sync();
    assert.deepEqual(await w.get(2, "jobs", "j"), saved);
  },
);
