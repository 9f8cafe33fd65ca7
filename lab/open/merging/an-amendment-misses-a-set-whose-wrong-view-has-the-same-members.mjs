// A wrong lens negates a set that has 5 and -5. Ana removes the first, which is really 5. Her base has only members that the set has, so it is not corrected: -5 goes, and nobody is told (P10).
// CONTROL=1 has the right lens from the start. Release 0.4 fails too. Written by a model.
import { CONTROL, World, json, play, show } from "./lib/world.mjs";
const def = `{type: array, of: number, merge: set}`,
  second = (up, down) => `{convert: jobs.x, to: {y: ${def}}, up: '${up}', down: '${down}'}`;
const wrong = second(`x.map(t, -t)`, `y.map(t, -t)`),
  right = second(`x`, `y`);
await play(async () => {
  const w = await World.start([`{create: jobs, fields: {x: ${def}}}`]);
  w.publishFlags = ["--allow-loss"];
  w.publish(2, CONTROL ? right : wrong);
  await w.create(1, "jobs", "job-17", { x: [5, -5] });
  const ana = await w.device("ana", 2),
    shown = json(ana.s.jobs.get("job-17").y),
    edit = (y) => y.slice(1);
  await ana.s.jobs.update("job-17", (job) => void (job.y = edit(shown)));
  await w.settle();
  console.log(
    `Ana saw ${show(shown)}, and the server has confirmed ${show(ana.s.jobs.get("job-17").y)}`,
  );
  if (!CONTROL) w.cli("migrate", "amend", w.write(2, right), "--allow-loss");
  await w.settle();
  const came = show((await w.get(2, "jobs", "job-17")).y),
    conflicts = (await w.conflicts(2)).length,
    expected = show([-5]);
  return {
    ok: conflicts > 0 || came === expected,
    expected: `${expected}, or a conflict`,
    came: `${came} with ${conflicts} conflicts`,
  };
});
