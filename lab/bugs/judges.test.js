// The judges of twins.test.js, restores.test.js and release 0.1's queues are each given a sound record, and then spoiled ones.
import assert from "node:assert/strict";
import { test } from "node:test";
import { judge as judgeQueues } from "../released/random/judge.mjs";
import { judge } from "./restores/judge.js";
import { breachesOf } from "./twins/law.js";
import { JOBS } from "./twins/stories.js";

const end = () => ({
  kind: "array",
  records: [
    { id: JOBS[0], used: 3, tags: ["a"], items: [{ name: "x", note: "n" }, { name: "y" }] },
  ],
  conflicts: [
    {
      id: JOBS[0],
      kind: "overwrite",
      fields: ["title"],
      lost: { subject: "ana" },
      won: { subject: "bo" },
    },
  ],
  rejected: [],
  deeds: [],
  around: [],
});

test("the law of twins sees a spoiled end", () => {
  assert.deepEqual(breachesOf([end(), end()]), []);
  for (const [expected, spoil] of [
    [/used is 6/, ({ records }) => (records[0].used *= 2)],
    [/tags is/, ({ records }) => records[0].tags.pop()],
    [/items is/, ({ records }) => delete records[0].items[0].note],
    [/items is/, ({ records }) => (records[0].items = records[0].items.toReversed())],
    [/deleted in only one/, ({ records }) => records.pop()],
    [/ana is not told/, ({ conflicts }) => conflicts.pop()],
    [/rejected as invalid/, ({ rejected }) => rejected.push("invalid")],
  ]) {
    const spoiled = end();
    spoil(spoiled);
    assert.match(breachesOf([end(), spoiled]).join(), expected);
  }
});

const view = () => ({ "j.id": "j", "j.used": 1, "j.title": "x2" });
const look = () => ({ views: [view(), view()], server: [], rejected: [], losses: [] });
const history = () => ({
  edits: [
    { user: "ana", id: "j", kind: "sum", n: 1 },
    { user: "ana", id: "j", kind: "title", n: 2 },
  ],
  races: () => [],
  before: look(),
  without: look(),
  after: look(),
});
const show = ({ views }, values) => views.forEach((each) => Object.assign(each, values));

test("the judge of restores sees a spoiled history", () => {
  assert.deepEqual(judge(history(), history(), "bo"), { outcome: "same" });
  for (const [expected, spoil] of [
    [/j.used: 1 became 2/, ({ after }) => show(after, { "j.used": 2 })],
    [/without bo, j.used is not 1/, ({ without }) => show(without, { "j.used": 0 })],
    [/without bo, x2 is missing/, ({ without }) => show(without, { "j.title": "" })],
    [/one device shows j.title/, ({ after }) => (after.views[0]["j.title"] = "")],
    [/one device shows j.used/, ({ after }) => after.server.push({ id: "j", used: 0 })],
    [/stay rejected/, ({ after }) => after.rejected.push("invalid")],
  ]) {
    const spoiled = history();
    spoil(spoiled);
    assert.match(judge(spoiled, history(), "bo").complaint, expected);
  }
});

test("the judge of old queues sees spoiled jobs", () => {
  const before = [{ id: "j", bolts: 1, tags: [], notes: "a", parts: [{ label: "x" }] }];
  const intents = [
    { kind: "sum", job: "j", by: 2 },
    { kind: "text", job: "j", word: "b" },
    { kind: "change", job: "j", user: "ana", label: "x", word: "c" },
  ];
  const problems = (spoiled, more = []) => {
    const job = { id: "j", bolts: 3, tags: [], notes: "a b", parts: [{ label: "x", ana: "c" }] };
    return judgeQueues(before, [...intents, ...more], [{ ...job, ...spoiled }], []).problems.join();
  };
  assert.equal(problems({}), "");
  assert.match(problems({ bolts: 5 }), /bolts/);
  assert.match(problems({ notes: "a" }), /words/);
  assert.match(problems({ parts: [{ label: "x" }] }), /ana/);
  assert.match(problems({ parts: [{ label: "x" }, { label: "x" }] }), /x is there twice/);
  const removal = { kind: "remove", job: "j", user: "bo", label: "x" };
  assert.match(problems({ parts: [] }, [removal]), /ana was not told/);
});
