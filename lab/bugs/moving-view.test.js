// What a device shows of a job that has moved to a space whose feed does not come.
import assert from "node:assert/strict";
import { knownBug, SPACE, story, World } from "./world.js";

const TO = "h:other";
const JOBS = "{create: jobs, fields: {title: string, notes: {type: list, of: {text: string}}}}";

/** The job moves while Ana is offline, and its new space then cannot be read. */
async function moved(spaces, ...grants) {
  const w = await World.start([JOBS], { auth: true });
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { notes: [{ text: "Old" }] } });
  const ana = (await w.device(1, spaces, w.token("ana", "--write", SPACE, ...grants))).off();
  await w.http("records/jobs/j/move?version=1", { to: TO });
  await w.quarantine(TO, true);
  const shown = () => [SPACE, TO].map((space) => ana.db.space(space).jobs.get("j")?.notes.length);
  return { w, ana, shown };
}

knownBug("a job stays on show while its new space cannot be read", /neither space/, async () => {
  const { ana, shown } = await moved([SPACE, TO], "--read", TO);
  await ana.catchUp();
  assert.ok(shown().some(Boolean), "it shows in neither space");
});

for (const [name, ...device] of [
  ["does not follow", [SPACE], "--read", TO],
  ["may not read", [SPACE, TO]],
])
  story(`a job goes at once if it leaves for a space that the user ${name}`, async () => {
    const { ana, shown } = await moved(...device);
    await ana.catchUp();
    assert.deepEqual(shown(), [undefined, undefined]);
  });
