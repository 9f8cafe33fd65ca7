// What the checker allows a device to show of an edit that is going to be rejected.
import assert from "node:assert/strict";
import { test } from "node:test";
import { check } from "../oracle/check.js";
import { digest } from "../oracle/history.js";
import { Model } from "../oracle/model.js";
import { MM_PER_CM, erasOf } from "../oracle/museum.js";
import { mayHaveMerged, placeSight, sightOf } from "../oracle/sight.js";

const space = "gallery:floor";
const edit = (tag, at, op, set) => {
  return { type: "edit", tag, at, space, version: 2, op: { op, kind: "work", id: "w", set } };
};
const created = edit("office#1", 1, "create", { title: "Vase" });
const doomed = edit("tablet#1", 2, "update", { title: "Urn" });
const deleted = edit("office#2", 3, "delete");

/** Reports whether a tablet may show just these edits, before it has the verdict on its own. */
function mayShow(...edits) {
  const model = new Model(MM_PER_CM.right);
  for (const each of edits) model.apply(each);
  const entries = [created, deleted].map(({ tag }, i) => ({ tag, position: i + 1, version: 2 }));
  const { violations } = check({
    office: [created, deleted],
    tablet: [
      { type: "launch", pending: [], rejected: [] },
      doomed,
      { type: "read", space, version: 2, at: 4, view: model.view(2) },
      { type: "verdict", tag: doomed.tag, at: 5, status: "rejected", code: "record_deleted" },
    ],
    operator: [
      ...["amend 5", "retire 1"].map((name) => ({ type: "catalog", name })),
      { type: "migrations", names: [] },
      { type: "log", space, entries },
    ],
  });
  return !violations.some(({ promise }) => promise.includes("P6"));
}

test("a pending edit shows until the device holds the grounds for rejecting it", () => {
  assert.ok(mayShow(created, doomed));
  assert.ok(mayShow(created, deleted, doomed));
  assert.ok(mayShow(created, deleted));
  assert.ok(!mayShow(created));
});

// The empty studio makes the parts odd, so a whole that is on top of a pending edit is cut like them.
test("a whole is on top of a pending edit only if its op replaces a write of that", () => {
  const partsAfter = (set) => {
    const made = edit("office#1", 1, "create", { studio: "", town: "York" });
    const tablets = (tag, at, set, base) => {
      return { ...edit(tag, at, "update", set), version: 1, base, marks: [made.tag] };
    };
    const edits = [
      tablets("tablet#1", 2, { title: "Vase" }, { title: null }),
      tablets("tablet#2", 3, set, { title: "Vase", maker: " / York" }),
    ];
    const run = digest({ office: [made], tablet: edits });
    run.eras = erasOf(["publish 1", "publish 2"]);
    const model = new Model(MM_PER_CM.right);
    for (const [i, each] of [...run.edits.values()].entries()) {
      const place = { position: i + 1, seen: 1, revision: 2, based: true, cursors: [1, 1] };
      model.apply(Object.assign(each, place, { index: i + 1 }), sightOf(run, each));
    }
    const { studio, town, country } = model.records.get("w").facts;
    return [studio, town, country];
  };
  const maker = "Ash / Upper / Lower / York";
  assert.deepEqual(partsAfter({ maker }), ["Ash", "Upper / Lower", "York"]);
  assert.deepEqual(partsAfter({ maker, title: "Urn" }), ["Ash / Upper / Lower", "York", null]);
});

/** A tablet makes an edit, receives the office's, which is logged second, and makes another. */
function covering(first, offices, second) {
  const as = (tag, at, op, ...marks) => ({ ...edit(tag, at), op, marks });
  const run = digest({
    office: [created, { ...as("office#2", 3, offices), marks: undefined }],
    tablet: [as("tablet#1", 2, first, "office#1"), as("tablet#2", 4, second, "office#2")],
  });
  const edits = [...run.edits.values()];
  const log = edits.slice(0, 2);
  log.forEach((each, i) => Object.assign(each, { index: i + 1, position: i + 1, revision: 0 }));
  Object.assign(run, { logs: new Map([[space, log]]), eras: [{}] });
  for (const each of edits) placeSight(run, each);
  return { run, log, last: edits[3] };
}

test("a delete may stop short of a write to an item only if a pending edit has covered that", () => {
  const loan = (op, id, set) => ({ op, kind: "loan", parent: "w", id, set });
  const mayStop = (first) => {
    const { run, log, last } = covering(first, loan("update", "l", { days: 1 }), deleted.op);
    let isAllowed = true;
    log.push(Object.assign(last, { index: 3, position: 3, seen: 1, revision: 0 }));
    placeSight({ ...run, fail: () => (isAllowed = false) }, last);
    return isAllowed;
  };
  assert.ok(mayStop(loan("delete", "l")));
  assert.ok(!mayStop(loan("delete", "other")));
  assert.ok(!mayStop(doomed.op));
});

test("an edit that is never logged may stop short of a write only if that was covered", () => {
  const leastSeen = (set) => {
    const { run, last } = covering({ ...doomed.op, set }, doomed.op, doomed.op);
    const sights = [...mayHaveMerged(run, { space, index: 2, isDevice: true }, 2)];
    return Math.min(...sights.map((sight) => sight(last).seen));
  };
  assert.equal(leastSeen({ title: "Jug" }), 1);
  assert.equal(leastSeen({ wing: "east" }), 2);
});

// Version 2 reads "crate" as fragile, and to write that again would make it "gloves".
test("an HTTP writer's value may be left out only if it was sent back", () => {
  const update = (tag, at, version, set) => ({ ...edit(tag, at, "update", set), version });
  const crate = update("curator#1", 2, 4, { handling: "crate" });
  const fragile = update("office#2", 3, 2, { fragile: true, title: "Urn" });

  /** The promises that are broken if the log has these edits, lacks the office's value, and gives this handling. */
  const broken = (others, handling, { written = [], office = [fragile] } = {}) => {
    const log = [created, ...others, ...office];
    const entries = log.map(({ tag, version, op }, i) => {
      const paths = tag === office.at(-1).tag ? written : Object.keys(op.set);
      return { tag, version, position: i + 1, revision: 0, written: paths };
    });
    const model = new Model(MM_PER_CM.right);
    for (const each of log) model.apply(each);
    const view = { works: [{ ...model.view(4).works[0], handling }] };
    const verdicts = others.map(({ tag, at }) => ({ type: "verdict", tag, at, status: "applied" }));
    const { violations } = check({
      office: [created, ...office],
      curator: [...others, ...verdicts],
      reader: [{ type: "read", space, version: 4, at: 9, position: log.length, view }],
      operator: [
        ...["amend 5", "retire 1"].map((name) => ({ type: "catalog", name })),
        { type: "migrations", names: [] },
        { type: "log", space, entries },
      ],
    });
    const promises = violations.map(({ promise }) => promise.split("/")[0]);
    return promises.filter((promise) => ["P1", "P4"].includes(promise));
  };
  const normal = (at) => update("curator#2", at, 4, { handling: "normal" });
  assert.deepEqual(broken([crate], "crate"), []);
  assert.deepEqual(broken([crate], "gloves"), ["P4"]);
  assert.deepEqual(broken([crate], "crate", { written: ["fragile"] }), ["P4"]);
  assert.deepEqual(broken([crate, normal(4)], "normal"), [], "shown while the edit was on its way");
  assert.deepEqual(broken([crate, normal(2.5)], "normal"), ["P1"], "gone before the edit was made");
  const alone = [update("office#2", 3, 2, { fragile: true })];
  assert.deepEqual(broken([crate], "crate", { office: alone }), ["P4"], "it was singled out");
  const gloves = update("curator#1", 2, 4, { handling: "gloves" });
  assert.deepEqual(broken([gloves], "gloves"), ["P1"], "it hid nothing");
  const office = [
    update("office#2", 3, 2, { fragile: false }),
    update("office#3", 3, 2, { fragile: true, title: "Urn" }),
  ];
  assert.deepEqual(broken([crate], "normal", { office }), ["P1"], "its writer had replaced it");
});

/**
 * The office creates a work, and deletes and restores it. A tablet's edit in between is rejected, and it makes another on top
 * of that. Returns the promises that are broken if the log has some bases for that one, and the work then shows some values.
 */
function afterRejection({ start, rejected, second, offices = {}, bases, shows }) {
  const office = [
    edit("office#1", 1, "create", start),
    edit("office#2", 4, "delete"),
    edit("office#3", 6, "restore"),
    edit("office#4", 7, "update", offices),
  ];
  const [first, last] = [
    { ...edit("tablet#1", 2, "update", rejected), base: start, marks: ["office#1"] },
    { ...edit("tablet#2", 3, "update", second), base: rejected, marks: ["office#1", "tablet#1"] },
  ];
  const entries = [...office, last].map(({ tag, op }, i) => {
    const place = { tag, version: 2, position: i + 1, revision: 2, seen: 0 };
    const own = tag === last.tag && { seen: 1, bases, based: Object.keys(bases).length > 0 };
    return { ...place, written: Object.keys(op.set ?? {}), ...own };
  });
  const model = new Model(MM_PER_CM.right);
  for (const each of [...office, last]) model.apply(each);
  const view = { exhibits: [{ ...model.view(2).exhibits[0], ...shows }] };
  const { violations } = check({
    office: [...office, { type: "read", space, version: 2, at: 9, position: 5, view }],
    tablet: [{ type: "launch", pending: [], rejected: [] }, first, last],
    operator: [
      ...["publish 1", "publish 2", "amend 5", "retire 1"].map((name) => ({
        type: "catalog",
        name,
      })),
      { type: "migrations", names: [] },
      { type: "log", space, entries },
    ],
  });
  const promises = violations.map(({ promise }) => promise.split("/")[0]);
  return promises.filter((promise) => ["P4", "P15"].includes(promise));
}

test("JSON on top of a rejected edit makes only its own change, unless it has missed a write", () => {
  const [start, rejected, second] = [{ a: ["old"] }, { b: 1 }, { a: ["new"] }];
  const broken = (notes, offices) => {
    const story = { start: { notes: start }, rejected: { notes: rejected }, offices };
    return afterRejection({
      ...story,
      second: { notes: second },
      bases: story.rejected,
      shows: { notes },
    });
  };
  assert.deepEqual(broken({ a: ["new", "old"] }), []);
  assert.deepEqual(broken(second), ["P4"]);
  assert.deepEqual(broken(second, { notes: { a: ["hers"] } }), []);
  assert.deepEqual(broken({ a: ["new", "hers"] }, { notes: { a: ["hers"] } }), ["P4"]);
});

test("the correction of a rejected part may have another base only if the record holds that", () => {
  const story = { start: { serial: "1" }, rejected: { serial: "2" }, second: { serial: "3" } };
  const broken = (bases, offices) => afterRejection({ ...story, bases, offices });
  assert.deepEqual(broken({ serial: "2" }), []);
  assert.deepEqual(broken({ serial: "1" }), []);
  assert.deepEqual(broken({ serial: "1" }, { serial: "4" }), ["P15"]);
  assert.deepEqual(broken({}, { serial: "2" }), []);
  assert.deepEqual(broken({}), ["P15"]);
});
