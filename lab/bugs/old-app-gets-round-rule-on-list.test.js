// Promised (docs/rules.md): rules apply to edits of every version, by what the rule's version would then see.
//
// An old app takes a reading out of a job's list, or puts one in, by ways that the rules do not notice.
import assert from "node:assert";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { knownBug, show, World } from "./world.js";

async function start() {
  const w = await World.start([
    [`{create: jobs}`, `{create: readings, fields: {job: string}}`],
    `{embed: readings, into: jobs, parent: job}`,
  ]);
  await w.post(1, [create("jobs", "j"), create("readings", "r", { job: "j" })]);
  return w;
}

const create = (collection, id, set) => ({ op: "create", collection, id, set });

function forbid(w, rule) {
  const file = join(w.dir, "rules.yaml");
  writeFileSync(
    file,
    show({ version: 2, rules: [{ name: "only-sue", allow: `auth.sub == "sue"`, ...rule }] }),
  );
  w.cli("rules", "publish", file);
}

knownBug("to clear an item's parent is to delete it from the list", async () => {
  const w = await start();
  forbid(w, { collection: "jobs.readings", on: "delete" });
  await w.post(1, { op: "update", collection: "readings", id: "r", set: { job: null } });
  const job = await w.get(2, "jobs", "j");
  assert.equal(job.readings.length, 1, `the job is ${show(job)}`);
});

knownBug("an item that is made before its parent is still judged", async () => {
  const w = await start();
  forbid(w, { collection: "jobs", fields: ["readings"] });
  await w.post(1, [create("readings", "s", { job: "k" }), create("jobs", "k")]);
  const job = await w.get(2, "jobs", "k");
  assert.ok(!job?.readings.length, `the job is ${show(job)}`);
});
