// Promised (P12): Ana and Bo each add the hazard "gas". Cy, who has seen both, adds another. Bo, who has
// still seen nothing, takes his back. Today Ana's is gone too, and nobody is told. In the control Cy writes
// nothing, and there is a conflict.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("taking back an addition leaves a colleague's equal one", async () => {
  async function play(between) {
    const w = await World.start([
      "{create: jobs, fields: {hazards: {type: array, of: string, merge: set}}}",
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { hazards: ["height"] } });
    const change = (writer, seen, from, to) =>
      w.post(
        1,
        {
          op: "update",
          collection: "jobs",
          id: "j",
          set: { hazards: to },
          base: { hazards: from },
        },
        { writer, seen },
      );
    await change("ana", 1, ["height"], ["height", "gas", "dust"]);
    await change("bo", 1, ["height"], ["height", "gas"]);
    if (between) await change("cy", 3, ["height", "gas", "dust"], ["height", "gas", "dust", "ice"]);
    await change("bo", 1, ["height", "gas"], ["height"]);
    const [{ hazards }, told] = [await w.get(1, "jobs", "j"), (await w.conflicts(1)).length];
    return {
      good: hazards.includes("gas") || told > 0,
      saw: `the hazards are ${show(hazards)}, with ${told} conflicts`,
    };
  }
  const control = await play(false);
  if (!control.good) throw new Error(`the control failed: ${control.saw}`);
  const { good, saw } = await play(true);
  assert.ok(good, saw);
});
