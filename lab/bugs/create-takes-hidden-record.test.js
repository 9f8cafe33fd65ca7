// Promised (P4, P12): a write changes nothing that its version cannot see, and nothing is overwritten quietly.
//
// This is the cookbook's "A table of keys and values becomes typed collections". The newest app has two
// collections, and creates a tag under an id that an alarm has. The alarm is gone, with no error and no conflict.
// Likewise a create overwrites a record that a filter hides from its version, and its author cannot read it back.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a create leaves alone a record of another collection", async () => {
  const w = await World.start([
    `{create: extras, fields: {kind: string, value: string}}`,
    [
      `{partition: extras, into: alarms, where: 'kind == "alarm"'}`,
      `{remove: alarms.kind}`,
      `{partition: extras, into: tags, where: 'kind == "tag"'}`,
      `{remove: tags.kind}`,
      `{drop: extras}`,
    ],
  ]);
  const ana = await w.device(2);
  await ana.s.alarms.create({ id: "task-7", value: "15" });
  await w.settle();
  await ana.s.tags.create({ id: "task-7", value: "home" }).catch(() => {});
  await w.settle();
  const alarms = await w.list(2, "alarms");
  assert.ok(alarms.length + ana.db.conflicts.length > 0, `the alarms are ${show(alarms)}`);
});

knownBug("a create leaves alone a record that a filter hides from it", async () => {
  const w = await World.start([
    `{create: jobs, fields: {title: string}}`,
    [
      `{add: jobs.template, type: bool, default: false}`,
      `{filter: jobs, for: older, where: '!template'}`,
    ],
  ]);
  const [old, current] = [await w.device(1), await w.device(2)];
  await current.s.jobs.create({ id: "pump", title: "Template for pumps", template: true });
  await w.settle();
  await old.s.jobs.create({ id: "pump", title: "Fix the pump" }).catch(() => {});
  await w.settle();
  const got = await w.get(2, "jobs", "pump");
  assert.ok(
    got.title === "Template for pumps" || current.db.conflicts.length > 0,
    `the template is ${show(got)}, and the old app lists ${show(old.s.jobs.list())}`,
  );
});
