// Short histories in which a product does right, and the same ones with an error planted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { DISPATCHER, YES, type Action, type Sync } from "./history.ts";
import { failures, judgeSeason } from "./report.ts";
import { add, conflict, deleteJob, hours, item, note, onItem, remove } from "./story.ts";
import { status, Story, tick, ticked, told, type Changes } from "./story.ts";
import { switches } from "./switches.ts";

const anaLost = conflict("ana", "bo", "status");

/** Bo overwrites Ana's status, unaware of it. */
const race = (bosSync: Partial<Sync>) =>
  new Story()
    .save("ana", [status("k4")])
    .save("bo", [status("k5")])
    .sync("ana", { status: "k4" })
    .sync("bo", { status: "k5" }, bosSync);

test("an overwrite is fine if its author had seen the value, or if the loser is told", () => {
  new Story()
    .save("ana", [status("k4")])
    .sync("ana", { status: "k4" })
    .sync("bo")
    .save("bo", [status("k5")])
    .sync("bo", { status: "k5" })
    .sync("ana")
    .finds();
  race(told(anaLost)).sync("ana", {}, told(anaLost)).finds();
});

test("it finds a silent overwrite, even once somebody else has replaced the value on purpose", () => {
  race({}).sync("ana").finds("loss");
  race({})
    .sync("cy")
    .save("cy", [status("k6")])
    .sync("cy", { status: "k6" })
    .sync("ana")
    .finds("loss");
});

test("it finds a loser who is not told, and a bystander who is", () => {
  race(told(anaLost)).sync("ana").finds("untold");
  race(told(conflict("cy", "bo", "status")))
    .sync("ana")
    .finds("needless-conflict", "untold");
});

test("the dispatcher loses to a delete only if that had not seen her permit", () => {
  const permit = (job = "job1") => new Story().add({ type: "permit", job });
  const deletes = (story: Story) =>
    story
      .save("bo", [deleteJob])
      .sync(
        "bo",
        { deleted: true },
        told(conflict(DISPATCHER, "bo", undefined, { kind: "delete" })),
      );
  deletes(permit()).finds();
  permit().save("bo", [deleteJob]).sync("bo", { deleted: true }).finds("untold");
  permit().sync("bo").save("bo", [deleteJob]).sync("bo", { deleted: true }).finds();
  deletes(permit().sync("bo")).finds("needless-conflict");
  deletes(permit("job2")).finds("needless-conflict");
});

test("a conflict that is listed again with no job is not a new one", () => {
  const listedAgain = (more = {}) =>
    race(told(anaLost))
      .sync("ana", {}, told(anaLost))
      .sync("ana", {}, told({ ...anaLost, key: "again", job: undefined, ...more }));
  listedAgain().finds();
  listedAgain({ job: "job2" }).finds("needless-conflict");
  listedAgain({ times: "later" }).finds("needless-conflict");
});

test("a conflict over another field does not excuse a loss", () => {
  race({})
    .sync("ana", {}, told(conflict("ana", "bo", "notes")))
    .finds("needless-conflict", "loss");
});

test("keep must bring the work back, and destroy nobody else's", () => {
  const kept = (story = race(told(anaLost))) =>
    story
      .sync("ana", {}, told(anaLost))
      .add({ type: "keep", user: "ana", side: "lost", conflicts: [anaLost] });
  kept().sync("ana", { status: "k4" }).sync("bo").finds();
  kept().sync("ana").finds("keep");
  const withNote = race(told(anaLost))
    .save("cy", [note("k6")])
    .sync("cy", { notes: ["k6"] });
  kept(withNote).sync("ana", { status: "k4", notes: [] }).sync("cy").finds("loss");
});

test("a keep that only ever brings another conflict has failed", () => {
  const story = race(told(anaLost)).sync("ana", {}, told(anaLost));
  let open = anaLost;
  for (const key of ["second", "third", "fourth"]) {
    story.add({ type: "keep", user: "ana", side: "lost", conflicts: [open] });
    story.sync("ana", {}, told((open = { ...anaLost, key })));
  }
  story.finds("keep");
});

test("each word and each addition must count exactly once", () => {
  const story = () =>
    new Story()
      .save("ana", [note("k4"), hours(0)])
      .save("bo", [hours(1)])
      .sync("ana", { notes: ["k4"], hours: 1 });
  story().sync("bo", { hours: 5 }).sync("ana").finds();
  story().sync("bo", { hours: 4 }).sync("ana").finds("loss");
  story().sync("bo", { hours: 3 }).sync("ana").finds("loss");
  story().sync("bo", { hours: 9 }).finds("double");
  story().sync("bo", { hours: 5, notes: [] }).sync("ana").finds("loss");
  story()
    .sync("bo", { hours: 5, notes: ["k4", "k4"] })
    .finds("double");
});

test("two additions are a conflict only if both were typed as totals", () => {
  const story = (increments: boolean) =>
    new Story()
      .save("ana", [hours(0)], { increments })
      .save("bo", [hours(1)])
      .sync("ana", { hours: 1 })
      .sync("bo", { hours: 5 }, told(conflict("bo", "bo", "hours")));
  story(false).finds();
  story(true).finds("needless-conflict");
});

test("it finds a change on the wrong item, and an item that is there in two wordings", () => {
  const remark = () => new Story().save("ana", [onItem("remark", "k2", "remark", "k4")]);
  remark()
    .sync("ana", { checks: [item("k2", { remark: "k4" }), item("k3")] })
    .finds();
  remark()
    .sync("ana", { checks: [item("k2"), item("k3", { remark: "k4" })] })
    .finds("wrong-item");
  new Story()
    .save("ana", [tick("k2")])
    .sync("ana", { checks: [ticked("k2"), ticked("k3")] })
    .finds("wrong-item");
  new Story()
    .save("ana", [onItem("reword", "k2", "text", "k4")])
    .sync("ana", { checks: [item("k4"), item("k3"), item("k2")] })
    .finds("double");
});

test("a removal or a delete must not quietly take an unseen change with it", () => {
  for (const [removal, result] of [
    [remove("k2"), { checks: [item("k3")] }],
    [deleteJob, { deleted: true }],
  ] as [Action, Changes][]) {
    const start = () =>
      new Story().save("ana", [tick("k2")]).sync("ana", { checks: [ticked("k2"), item("k3")] });
    const lost = told(conflict("ana", "bo", "checks", { kind: "delete" }));
    start().sync("bo").save("bo", [removal]).sync("bo", result).sync("ana").finds();
    start().save("bo", [removal]).sync("bo", result, lost).sync("ana", {}, lost).finds();
    start().save("bo", [removal]).sync("bo", result).sync("ana").finds("loss");
  }
});

test("it finds a removal that does nothing, and a reordering that is undone", () => {
  new Story()
    .save("ana", [remove("k2")])
    .sync("ana")
    .finds("loss");
  const swap: Action = { ...onItem("reorder", "k3", "place", YES), order: [["k3", "k2"]] };
  const story = () =>
    new Story()
      .save("ana", [swap])
      .save("bo", [tick("k2")])
      .sync("ana", { checks: [item("k3"), item("k2")] });
  story()
    .sync("bo", { checks: [item("k3"), ticked("k2")] })
    .sync("ana")
    .finds();
  story()
    .sync("bo", { checks: [ticked("k2"), item("k3")] })
    .sync("ana")
    .finds("loss");
});

test("a version that cannot see a field is not blamed for it", () => {
  const story = () =>
    new Story()
      .save("ana", [onItem("photo", "k2", "photo", "k4")])
      .sync("ana", { checks: [item("k2", { photo: "k4" }), item("k3")] })
      .sync("bo", { checks: [item("k2"), item("k3")] });
  story()
    .sync("ana", { checks: [item("k2", { photo: "k4" }), item("k3")] })
    .finds();
  story()
    .sync("ana", { checks: [item("k2", { photo: null }), item("k3")] })
    .finds("loss");
});

test("a rejected save has no effect until it is retried", () => {
  const refused = { rejected: [{ save: 1, code: "rule_refused", reason: "" }] };
  const story = () => new Story().save("ana", [status("k4", "close"), note("k5"), remove("k2")]);
  const retried = () =>
    story().sync("ana", {}, refused).add({ type: "retry", user: "ana", save: 1 });
  retried()
    .sync("ana", { permit: true, status: "k4", notes: ["k5"], checks: [item("k3")] })
    .finds();
  retried()
    .sync("ana", { permit: true, status: "k4", checks: [item("k3")] })
    .finds("loss");
  story()
    .sync("ana", { notes: ["k5"] }, refused)
    .finds("rejected-effect");
  story()
    .sync("ana", { checks: [item("k3")] }, refused)
    .finds("rejected-effect");
  story().sync("ana", { permit: true }, refused).finds("needless-rejection");
});

test("a restore may lose an HTTP edit, but not a device's", () => {
  const story = (unrepeatable: boolean) =>
    new Story()
      .add({ type: "backup" })
      .save("ana", [note("k4")], { unrepeatable })
      .sync("ana", { notes: ["k4"] })
      .add({ type: "restore" })
      .sync("bo", { notes: [] }, { recovering: true });
  story(false)
    .sync("ana", { notes: ["k4"] }, { recovering: true })
    .sync("ana")
    .finds();
  story(false).sync("ana", {}, { recovering: true }).sync("ana").finds("loss");
  story(true).sync("ana", {}, { recovering: true }).sync("ana").finds();
});

test("a wrong guess is counted apart only if it is a conflict", () => {
  // Bo's copy replaces k2 with k5, which the product takes for a rewording. So Ana's remark lands on k5.
  const story = () =>
    new Story()
      .save("ana", [onItem("remark", "k2", "remark", "k4")])
      .save("bo", [remove("k2"), ...add("k5")], { guessed: ["k2", "k5"] })
      .sync("bo", { checks: [item("k5"), item("k3")] });
  const result = { checks: [item("k5", { remark: "k4" }), item("k3")] };
  story()
    .sync("ana", result, told(conflict("ana", "bo", "checks")))
    .finds("wrong-guess");
  story().sync("ana", result).finds("wrong-item");
});

test("ticks of different items need no conflict", () => {
  new Story()
    .save("ana", [tick("k2")])
    .save("bo", [tick("k3")])
    .sync("ana", { checks: [ticked("k2"), item("k3")] })
    .sync("bo", { checks: [ticked("k2"), ticked("k3")] }, told(conflict("ana", "bo", "checks")))
    .finds("needless-conflict");
});

test("a product that rejects or disputes everything fails, though it loses nothing", () => {
  const outcome = (answer: (save: number, notes: string[]) => [Changes, Partial<Sync>]) => {
    const story = new Story();
    const notes: string[] = [];
    for (let save = 1; save <= 20; save++) {
      notes.push(`k${10 + save}`);
      story.save("ana", [note(notes.at(-1)!)]).sync("ana", ...answer(save, [...notes]));
    }
    return failures(judgeSeason({ crew: story.history }, "test"));
  };
  assert.deepEqual(
    outcome((_, notes) => [{ notes }, {}]),
    [],
  );
  for (const code of ["invalid", "rule_refused", "record_missing", "record_deleted", "parted"]) {
    assert.deepEqual(
      outcome((save) => [{}, { rejected: [{ save, code, reason: "" }] }]),
      ["needless-rejection"],
    );
  }
  const dispute = (save: number) =>
    told(conflict("ana", "bo", "notes", { key: `${save}`, times: `${save}` }));
  assert.deepEqual(
    outcome((save) => [{}, dispute(save)]),
    ["needless-conflict"],
  );
});

test("a trace has the actions, what was expected and what was read", () => {
  const [{ trace }] = judgeSeason({ 7: race({}).sync("ana").history }, "1.1").findings;
  assert.equal(
    trace,
    `silent losses: season 1.1, crew 7, job1.status
  #0 dispatcher (test, saw step 0): status job1.status = k1
  #1 ana (test, saw step 1): status job1.status = k4
  #2 bo (test, saw step 2): status job1.status = k5
  step 4: ana sends #1
  step 5: bo sends #2
  expected: job1.status = k4, or else a conflict for ana
  read at step 5: job1.status = k5`,
  );
});

test("a misspelt switch is an error, and not a run that leaves nothing out", () => {
  assert.throws(
    () => switches(["restore"]),
    /cannot leave out restore\. The parts are: .*restores/,
  );
});
