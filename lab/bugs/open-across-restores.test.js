// Open bugs of work that meets a restore. docs/known-issues.md describes them.
import assert from "node:assert/strict";
import { knownBug, show, World } from "./world.js";

const job = (set) => ({ op: "create", collection: "jobs", id: "j", set });
const codes = ({ db }) => db.rejected.map(({ code }) => code);

/** Starts a device that finds the restored cluster by itself, so that its app runs throughout. */
async function runningDevice(w) {
  const device = await w.device(1);
  const Socket = device.socketClass();
  device.socketClass = () =>
    function WebSocket(url) {
      return new Socket(String(url).replace(new URL(url).host, new URL(w.url).host));
    };
  await device.launch();
  device.launch = async () => {};
  return device;
}

knownBug(
  "a form that is open across a restore removes no unseen photo in silence",
  /photo has gone/,
  async () => {
    const w = await World.start([
      "{create: jobs, fields: {checks: {type: array, of: {text: string}}}}",
      "{add: jobs.checks.photo, type: string}",
    ]);
    await w.post(1, job({ checks: [{ text: "Seal" }] }));
    w.backup();
    const [ana, bo] = [await runningDevice(w), await w.device(2)];
    const shown = ana.off().s.jobs.get("j");
    await w.restore();
    await bo.sync();
    await bo.s.jobs.update("j", ({ checks }) => void (checks[0].photo = "seal.jpg"));
    await bo.sync();
    await ana.sync();
    await ana.s.jobs.update(shown, { checks: [] });
    await w.settle();
    assert(
      show(bo.s.jobs.get("j")).includes("seal.jpg") || bo.db.conflicts.length > 0,
      "the photo has gone",
    );
  },
);

knownBug(
  "an acknowledged edit that returns before a colleague's create is applied",
  /rejected as record_missing/,
  async () => {
    const w = await World.start(["{create: jobs, fields: {status: string}}"]);
    w.backup();
    const [ana, bo] = [await w.device(1), await w.device(1)];
    await ana.s.jobs.create({ id: "j" });
    await w.settle();
    await bo.s.jobs.update("j", { status: "done" });
    await w.settle();
    ana.off();
    await w.restore();
    await bo.sync();
    await w.settle();
    assert.equal((await w.get(1, "jobs", "j")).status, "done", `it is rejected as ${codes(bo)}`);
  },
);

knownBug("a kept side of a text is kept again", /rejected as conflict_closed/, async () => {
  const w = await World.start(["{create: jobs, fields: {notes: {type: string, merge: text}}}"]);
  await w.post(1, job({ notes: "The seal is new" }));
  w.backup();
  const [ana, bo] = [(await w.device(1)).off(), (await w.device(1)).off()];
  await ana.s.jobs.update("j", { notes: "The seal is worn" });
  await bo.s.jobs.update("j", { notes: "The seal is cracked" });
  await w.settle();
  await ana.db.conflicts[0].keep("lost");
  await w.settle();
  assert.equal((await w.get(1, "jobs", "j")).notes, "The seal is worn");
  for (const user of [ana, bo]) user.off();
  await w.restore();
  await w.settle();
  assert.deepEqual(codes(ana), [], `it is rejected as ${codes(ana)}`);
});
