// Promised (P12): a device's write never conflicts with its own earlier one.
//
// Ana writes a note. After a relaunch she writes another, and opens a form that shows it. That edit is
// rejected, and the app dismisses the rejection. She saves the form with a third note. Today she is told of a
// conflict with her first. The value is right. In the control the rejection is not dismissed.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug("a form that showed a rejected edit does not conflict with its author", async () => {
  async function play(dismiss) {
    const w = await World.start([`{create: jobs, fields: {note: string}}`]);
    const [ana, bo] = [await w.device(1), await w.device(1)];
    for (const id of ["j", "gone"]) await ana.s.jobs.create({ id });
    await ana.s.jobs.update("j", { note: "one" });
    await w.settle();
    await ana.off().launch();
    await bo.s.jobs.delete("gone");
    await bo.sync();
    await ana.db.transact(SPACE, ({ jobs }) =>
      ["j", "gone"].forEach((id) => jobs.update(id, { note: "two" })),
    );
    const shown = ana.s.jobs.get("j");
    await w.settle();
    if (dismiss) await ana.db.rejected[0].dismiss();
    await ana.s.jobs.update(shown, { ...shown, note: "three" });
    await w.settle();
    const conflicts = (await w.conflicts(1)).filter(({ id }) => id === "j").length;
    return conflicts;
  }
  const [control, got] = [await play(false), await play(true)];
  if (control !== 0) throw new Error(`the control failed: ${control} conflicts`);
  assert.ok(got === 0, `Ana has ${got} conflicts with herself`);
});
