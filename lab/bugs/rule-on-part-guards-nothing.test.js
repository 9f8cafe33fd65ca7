// Promised (docs/rules.md): an op must pass every rule that applies to it.
//
// A rule forbids deleting a bill, which is a part of its job. The delete is applied. It should be refused, or else the rule should.
import assert from "node:assert";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { knownBug, show, World } from "./world.js";

knownBug("a rule on the deletes of a part is obeyed, if it is accepted", async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string, cost: int}}`,
    `{extract: jobs, fields: [cost], into: bills, parent: job_id}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { cost: 90 } });
  const file = join(w.dir, "rules.yaml");
  const rule = {
    name: "keep-bills",
    collection: "bills",
    on: "delete",
    allow: `auth.sub == "sue"`,
  };
  writeFileSync(file, show({ version: 2, rules: [rule] }));
  w.cli("rules", "publish", file);
  const verdict = await w.post(2, { op: "delete", collection: "bills", id: "j" });
  assert.equal(verdict.code, "rule_refused", `the verdict is ${show(verdict)}`);
});
