// Each space releases its own held edits. So a record stays where it is while a rule holds one, and they are released in order.
import assert from "node:assert/strict";
import { SPACE, story, World } from "./world.js";

const TO = "g:a"; // of two spaces in one shard, this is released first
const STEPS = [
  "{create: jobs, fields: {title: string, tags: {type: list, of: {name: string}}}}",
  "{create: notes, fields: {title: string, job: {type: ref, to: jobs, on_delete: cascade}}}",
];
const job = (op, set, id = "j") => ({ op, collection: "jobs", id, set });
const move = (w, id = "j") => w.http(`records/jobs/${id}/move?version=1`, { to: TO });
const broken = (collection, on) => ({
  name: "steps",
  collection,
  on,
  allow: "int(after.title) > 0",
});

story(
  "a job does not move while a rule holds an edit, so those are released in order",
  async () => {
    const w = await World.start([STEPS]);
    await w.post(1, [job("create", { title: "draft" }), job("create", {}, "other")]);
    const ana = await w.device(1);
    w.publishRules(1, broken("jobs", "update"));
    await ana.s.jobs.update("j", { title: "submitted" });
    await assert.rejects(
      ana.s.jobs.move("j", TO),
      ({ cause }) =>
        cause?.code === "rule_refused" && /while a rule holds an edit/.test(cause.reason),
    );
    assert.equal((await move(w, "other")).to, TO);

    await ana.s.jobs.create({ id: "later" });
    await ana.sync();
    assert.ok(await w.get(1, "jobs", "later"), "the queue waits behind the refusal");

    assert.equal((await w.post(1, job("update", { title: "approved" }))).code, "rule_undecided");
    const allow = 'after.title != "approved" || before.title == "submitted"';
    w.publishRules(1, { ...broken("jobs", "update"), allow });
    await w.until(async () => (await move(w)).to);
    assert.equal(
      (await w.http("records/jobs/j?version=1", undefined, { space: TO })).title,
      "approved",
    );
  },
);

const note = (op, set) => ({ op, collection: "notes", id: "n", set });
for (const [what, rule, before, edits] of [
  ["a new child", broken("notes", "create"), [], [note("create", { job: "j", title: "Dry" })]],
  [
    "a change to a child",
    broken("notes", "update"),
    [note("create", { job: "j" })],
    [note("update", { title: "Dry" })],
  ],
  [
    "an edit that depends on another",
    broken("notes", "create"),
    [],
    [
      note("create", { title: "Dry" }),
      [note("update", { title: "Wet" }), job("update", { title: "Pump" })],
    ],
  ],
])
  story(`nor while it holds ${what}, until that is decided`, async () => {
    const w = await World.start([STEPS]);
    await w.post(1, [job("create"), ...before]);
    w.publishRules(1, rule);
    for (const edit of edits) assert.equal((await w.post(1, edit)).code, "rule_undecided");
    const { code, detail } = await move(w);
    assert.equal(code, "rule_undecided");
    assert.match(detail, new RegExp(`position ${1 + edits.length} of ${SPACE}`));
    w.publishRules(1, { ...rule, allow: "false" });
    await w.until(async () => (await move(w)).to);
    const { rejections } = await w.http("rejections");
    assert.equal(rejections.filter(({ ops }) => ops).length, edits.length, "the work is gone");
  });
