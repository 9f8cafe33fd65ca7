// After a restore, the order in which devices return makes no difference.
import assert from "node:assert/strict";
import { knownBug, World } from "./world.js";

const JOBS = `{create: jobs, fields: {title: string, status: string, checks: {type: array, of: {text: string}}, visits: {type: list, of: {who: string}}}}`;
const EXTRACT = "{extract: jobs.checks, parent: job_id}";
const VISITS = [{ who: "Al" }, { who: "Bo" }];

const job = (op, set, id = "j") => ({ op, collection: "jobs", id, set });
const rule = (allow) => ({ name: "gate", collection: "jobs", on: "update", allow });

/** Ana makes her edits after a backup, and then Bo makes his. After the restore Bo reconnects first. */
async function returnInReverse(w, version, hers, his) {
  const [bo, ana] = [await w.device(version), await w.device(version)];
  w.backup();
  await hers(ana.s);
  await w.settle();
  await his(bo.s);
  await w.settle();
  assert.deepEqual([...(await w.conflicts(version)), ...ana.db.rejected, ...bo.db.rejected], []);
  for (const user of w.devices) user.off();
  await w.restore();
  await w.settle();
}

const changeCheck = (set) => (s) => s.checks.update(s.checks.list()[0].id, set);

knownBug("an item keeps its change if its later move returns first", /change is gone/, async () => {
  const w = await World.start([JOBS, EXTRACT]);
  await w.post(1, [job("create", { checks: [{ text: "Pass" }] }), job("create", {}, "k")]);
  await returnInReverse(w, 2, changeCheck({ text: "Leaks" }), changeCheck({ job_id: "k" }));
  assert.equal((await w.list(2, "checks"))[0].text, "Leaks", "her change is gone");
});

knownBug("an item is moved again if its addition returns last", /move is undone/, async () => {
  const w = await World.start([JOBS, EXTRACT]);
  await w.post(1, [job("create", {}), job("create", {}, "k")]);
  const add = (s) => s.checks.create({ job_id: "j", text: "Gas" });
  await returnInReverse(w, 2, add, changeCheck({ job_id: "k" }));
  assert.equal((await w.list(2, "checks"))[0].job_id, "k", "his move is undone");
});

knownBug("work on an open job returns after the job's closing", /work is refused/, async () => {
  const w = await World.start([JOBS]);
  await w.post(1, job("create", { status: "open" }));
  w.publishRules(1, rule('before.status != "closed"'));
  const change = (set) => (s) => s.jobs.update("j", set);
  await returnInReverse(w, 1, change({ title: "Leaks" }), change({ status: "closed" }));
  assert.equal((await w.get(1, "jobs", "j")).title, "Leaks", "her work is refused");
});

knownBug("a delete that was undone returns with no conflict", /needless conflict/, async () => {
  const w = await World.start([JOBS]);
  await w.post(1, job("create", {}));
  await returnInReverse(
    w,
    1,
    ({ jobs }) => jobs.delete("j").then(() => jobs.restore("j")),
    ({ jobs }) => jobs.update("j", { visits: VISITS }).then(() => jobs.delete("j")),
  );
  assert.equal((await w.conflicts(1)).length, 0, "there is a needless conflict");
});
