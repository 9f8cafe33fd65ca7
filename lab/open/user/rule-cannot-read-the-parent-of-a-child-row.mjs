// The guides say that a child's rule can read `parent`, and call a cascading reference a parent. For such a child the rule is refused,
// so nothing can keep a subcontractor with a scope from deleting the children of other people's jobs.
// CONTROL=1 makes the child by `extract`. Written by a model.
import { CONTROL, cluster, file, finish, limit, must, show } from "./lib/utility.mjs";
limit(100);
const c = await cluster();
await c.publish(
  1,
  `version: 1\nsteps:\n  - {create: jobs, fields: {tech: string${CONTROL ? ", readings: {type: list, of: {value: number}}" : ""}}}\n`,
);
await c.publish(
  2,
  `version: 2\nsteps:\n  - ${CONTROL ? "{extract: jobs.readings, into: readings, parent: job_id}" : "{create: readings, fields: {job_id: {type: ref, to: jobs, on_delete: cascade}, value: number}}"}\n`,
);
const scopes =
  "version: 2\nscopes: [{collection: jobs, match: [{record: tech, token: auth.sub}]}]\n";
await c.rules(scopes);
const rule = await c.try(
  "rules",
  "publish",
  file(
    "own.yaml",
    `${scopes}rules:
  - {name: own-readings, collection: readings, allow: 'auth.sub == "sue" || parent.tech == auth.sub', former_holders: {by: parent.tech, for: 168h}}
`,
  ),
);
const sue = await c.tablet("sue", c.token("sue", "--write", "d1:c1"), 2, ["d1:c1"]);
await sue.in().jobs.create({ id: "j1", tech: "ana" });
await sue.in().readings.create({ id: "r1", job_id: "j1", value: 4.2 });
must(await sue.sync(), "the office did not sync");
const sam = await c.tablet("sam", c.token("sam", "--write-part", "d1:c1"), 2, ["d1:c1"]);
must(sam.in().readings.count() === 0, "Sam holds the reading");
await sam
  .in()
  .readings.delete("r1")
  .catch(() => {});
await sam
  .in()
  .readings.create({ id: "r2", job_id: "j1", value: 999 })
  .catch(() => {});
must(await sam.sync(), "Sam did not sync");
const left = (await c.list("d1:c1", 2, "readings")).map((r) => `${r.id}=${r.value}`);
finish(
  !rule.code && show(left) === '["r1=4.2"]',
  "the rule to be published, and to guard Ana's job",
  `${show(rule.said.replace(/^.*own\.yaml:/, "").split("\n")[0])}, and after Sam's edits her job has the readings ${show(left)}`,
);
