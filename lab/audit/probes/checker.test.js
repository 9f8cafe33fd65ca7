// What the checker allows, and what it does not, in small histories that are written by hand.
import assert from "node:assert/strict";
import { test } from "node:test";
import { check } from "../oracle/check.js";
import { replaced } from "../oracle/facts.js";
import { isMeant } from "../oracle/intent.js";
import { Model } from "../oracle/model.js";
import { MM_PER_CM } from "../oracle/museum.js";

const space = "gallery:floor";
const edit = (tag, at, op, set) => {
  return { type: "edit", tag, at, space, version: 2, op: { op, kind: "work", id: "w", set } };
};
const created = edit("office#1", 1, "create", { title: "Vase" });
const doomed = edit("tablet#1!", 2, "update", { title: "Urn" });
const launch = { type: "launch", pending: [], rejected: [] };

/** The first promise of each violation, of those that are about contents, given the clients' events and the log. */
function broken(clients, log, conflicts = []) {
  const entries = log.map(({ tag, version, result }, i) => ({
    tag,
    version,
    result,
    position: i + 1,
    revision: 1,
  }));
  const operator = [
    ...["publish 4", "amend 5", "retire 1"].map((name) => ({ type: "catalog", name })),
    { type: "migrations", names: [] },
    { type: "log", space, entries, conflicts },
  ];
  const promises = check({ ...clients, operator }).violations.map(
    ({ promise }) => promise.split("/")[0],
  );
  return promises.filter((promise) => ["P1", "P4", "P8", "P12", "P15"].includes(promise));
}

function viewOf(version, ...edits) {
  const model = new Model(MM_PER_CM.right);
  for (const each of edits) model.show(each);
  return model.view(version);
}

test("a pending edit shows until its verdict, and a rejected one never after", () => {
  const valid = { ...doomed, tag: "tablet#1", marks: [created.tag] };
  const read = (...shown) => ({
    type: "read",
    space,
    version: 2,
    at: 4,
    view: viewOf(2, ...shown),
  });
  const verdict = {
    type: "verdict",
    tag: doomed.tag,
    at: 3,
    status: "rejected",
    code: "rule_refused",
  };
  const play = (log, ...events) => broken({ office: [created], tablet: [launch, ...events] }, log);
  assert.deepEqual(play([created, valid], valid, read(created, valid)), []);
  assert.deepEqual(play([created, valid], valid, read(created)), ["P4"]);
  assert.deepEqual(play([created], doomed, read(created, doomed), verdict), []);
  assert.deepEqual(play([created], doomed, verdict, read(created)), []);
  assert.deepEqual(play([created], doomed, verdict, read(created, doomed)), ["P4"]);
});

// Version 2 reads "crate" as fragile, and to write that again would make it "gloves".
test("an HTTP writer's value is left out only if it is sent back among others", () => {
  const crate = { ...edit("office#2", 2, "update", { handling: "crate" }), version: 4 };
  const play = (set, handling) => {
    const log = [created, crate, edit("office#3", 3, "update", set)];
    const view = { works: [{ ...viewOf(4, ...log).works[0], handling }] };
    return broken(
      { office: [...log, { type: "read", space, version: 4, at: 9, position: 3, view }] },
      log,
    );
  };
  assert.deepEqual(play({ fragile: true, title: "Urn" }, "crate"), []);
  assert.deepEqual(play({ fragile: true, title: "Urn" }, "gloves"), ["P4"]);
  assert.deepEqual(play({ fragile: true }, "crate"), ["P4"]);
  assert.deepEqual(play({ fragile: false, title: "Urn" }, "crate"), ["P4"]);
});

test("an overwrite needs a conflict unless its author had seen the value", () => {
  const jug = edit("office#2", 2, "update", { title: "Jug" });
  const play = (seen, conflicts) => {
    const urn = {
      ...edit("tablet#1", 3, "update", { title: "Urn" }),
      base: seen.op.set,
      marks: [seen.tag],
    };
    return broken(
      { office: [created, jug], tablet: [launch, urn] },
      [created, jug, urn],
      conflicts,
    );
  };
  assert.deepEqual(play(jug), []);
  assert.deepEqual(play(created, [{ lost: 2, won: 3 }]), []);
  assert.deepEqual(play(created, [{ lost: 1, won: 3 }]), ["P12"]);
  assert.deepEqual(play(created), ["P12"]);
});

test("a text that stays whole after a shift needs a conflict with whoever wrote the text before", () => {
  const base = { maker: "Ash / York / UK" };
  const write = (tag, at, op, set) => ({
    ...edit(tag, at, op, set),
    version: 1,
    result: replaced({}, "maker", set.maker),
  });
  const first = write("office#1", 1, "create", base);
  const hers = write("office#2", 2, "update", { maker: "Ash / UK / Oak" });
  const his = {
    ...write("tablet#1", 3, "update", { maker: "Ash / York" }),
    base,
    marks: [first.tag],
  };
  const play = (conflicts) =>
    broken({ office: [first, hers], tablet: [launch, his] }, [first, hers, his], conflicts);
  assert.deepEqual(play([{ lost: 2, won: 3 }]), []);
  assert.deepEqual(play([]), ["P12"]);
});

/** Reports whether a write may change a record that has had some values written into one that has had others. */
function allows(write, present, result) {
  const factsOf = (values) =>
    Object.entries(values).reduce((facts, [fact, value]) => replaced(facts, fact, value), {});
  return isMeant({ latest: 4, ...write }, factsOf(present), factsOf(result));
}

test("a whole changes the parts that its author changed, and no others", () => {
  const write = { fact: "maker", base: "Ash / York / UK", value: "Oak / York / UK" };
  const gives = (maker) => allows(write, { maker: "Ash / Hull / UK" }, { maker });
  assert.ok(gives("Oak / Hull / UK"));
  for (const wrong of ["Oak / York / UK", "Ash / Hull / UK", "Oak / Hull"])
    assert.ok(!gives(wrong));
});

test("a part that holds the separator is not cut again", () => {
  const write = { fact: "maker", base: "A / B / York / UK", value: "A / B / York / GB" };
  const present = { studio: "A / B", town: "York", country: "UK" };
  assert.ok(allows(write, present, { ...present, country: "GB" }));
  assert.ok(!allows(write, present, { maker: write.value }));
});

test("JSON on top of a rejected edit makes only its own change, unless it has missed a write", () => {
  const write = { fact: "notes", base: { a: ["rejected"] }, value: { a: ["rejected", "new"] } };
  const gives = (a, unopposed) =>
    allows({ ...write, unopposed }, { notes: { a: ["old"] } }, { notes: { a } });
  assert.ok(gives(["old", "new"], true));
  for (const wrong of [["rejected", "new"], ["new"], ["old"], ["old", "new", "new"]])
    assert.ok(!gives(wrong, true));
  assert.ok(gives(["rejected", "new"], false));
});
