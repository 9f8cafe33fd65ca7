// Histories of removals and placements, each done right and with an error planted.

import { test } from "node:test";
import type { Event } from "./history.ts";
import { add, conflict, deleteJob, item, job, onItem, remove } from "./story.ts";
import { status, Story, tick, ticked, told } from "./story.ts";

const list = (...texts: string[]) => ({ checks: texts.map((text) => item(text)) });

test("a retry may add an item that its author removed only if she has decided against the removal", () => {
  const stray = conflict("ana", "ana", "checks");
  const rejected = [{ save: 1, code: "rule_refused", reason: "" }];
  const story = (side?: "lost" | "won") => {
    const story = new Story()
      .save("ana", [status("k4", "close"), ...add("k5")])
      .save("ana", [remove("k5")])
      .sync("ana", {}, { rejected, ...told(stray) });
    if (side) story.add({ type: "keep", user: "ana", side, conflicts: [stray] }).sync("ana");
    return story.add({ type: "retry", user: "ana", save: 1 });
  };
  const back = { status: "k4", ...list("k2", "k3", "k5") };
  story("won").sync("ana", back).finds();
  story("lost").sync("ana", back).finds("loss");
  story().sync("ana", back).finds("loss");
});

test("of two who removed an item in turn, each must be told when her own removal is undone", () => {
  const plain = { plain: ["checks" as const] };
  const [first, second] = [conflict("cy", "ana", "checks"), conflict("ana", "bo", "checks")];
  const story = (toCy: object, toAna: object) =>
    new Story()
      .save("cy", [remove("k3")], plain)
      .save("ana", add("k4"), plain)
      .save("bo", add("k5"), plain)
      .sync("cy", list("k2"))
      .sync("ana", list("k2", "k3", "k4"), told(first))
      .sync("cy", {}, toCy)
      .save("ana", [remove("k3"), remove("k4")], plain)
      .sync("ana", list("k2"))
      .sync("bo", list("k2", "k3", "k5"), told(second))
      .sync("cy", {}, toCy)
      .sync("ana", {}, toAna);
  story(told(first), told(second)).finds();
  story(told(), told(second)).finds("untold");
  story(told(first), told()).finds("untold");
});

for (const [name, work, hers, undone] of [
  ["a removal", [remove("k3")], ["k2"], ["k2", "k3"]],
  ["an addition", add("k7"), ["k2", "k3", "k7"], ["k2", "k3"]],
] as const) {
  test(`${name} that is undone twice needs no second conflict while the first offers it`, () => {
    const plain = { plain: ["checks" as const] };
    const first = (markers: readonly string[]) => conflict("ana", "ed", "checks", { markers });
    // Ed's stale list undoes Ana's work, Cy's brings it back, and Bo's undoes it again.
    const story = (offered: readonly string[]) =>
      new Story()
        .sync("ed")
        .save("ed", add("k4"), plain)
        .save("ana", [...work], plain)
        .sync("ana", list(...hers))
        .sync("cy")
        .save("cy", add("k5"), plain)
        .sync("ed", list(...undone, "k4"), told(first(offered)))
        .sync("bo")
        .save("bo", add("k6"), plain)
        .sync("cy", list(...hers, "k5"), told(conflict("ed", "cy", "checks")))
        .sync("ana", {}, told(first(offered)))
        .sync("bo", list(...undone, "k4", "k6"), told(conflict("cy", "bo", "checks")));
    const stillOpen = (offered: readonly string[]) =>
      story(offered).sync("ana", {}, told(first(offered)));
    stillOpen(hers).finds();
    stillOpen(undone).finds("untold");
    story(hers).sync("ana").finds("untold");

    const keeps = (...shown: string[]) =>
      stillOpen(hers)
        .add({ type: "keep", user: "ana", side: "lost", conflicts: [first(hers)] })
        .sync("ana", list(...shown));
    keeps(...hers).finds();
    keeps(...undone).finds("keep");
  });
}

test("a conflict from before an item was added does not tell of its removal being undone", () => {
  const plain = { plain: ["checks" as const] };
  const old = conflict("ana", "bo", "checks", { markers: ["k2", "k3", "k4"] });
  const story = (...toAna: string[]) =>
    new Story()
      .save("ana", add("k4"), plain)
      .save("bo", add("k5"), plain)
      .sync("ana", list("k2", "k3", "k4"))
      .sync("bo", list("k2", "k3", "k5"), told(old))
      .sync("cy")
      .sync("ana", {}, told(old))
      .save("ana", [remove("k5")], plain)
      .save("cy", add("k6"), plain)
      .sync("ana", list("k2", "k3"), told(old))
      .sync("cy", list("k2", "k3", "k5", "k6"), told(conflict("ana", "cy", "checks")))
      .sync("ana", {}, told(old, ...toAna.map((won) => conflict("ana", won, "checks"))));
  story("cy").finds();
  story().finds("untold");
});

test("an old form that showed a tick may remove the item after a second tick has reached it", () => {
  const story = () =>
    new Story()
      .save("ana", [tick("k2")])
      .save("bo", [tick("k2")])
      .sync("ana", { checks: [ticked("k2"), item("k3")] })
      .sync("cy")
      .sync("bo");
  const removes = (story: Story, seen: number) =>
    story
      .save("cy", [remove("k2")], { seen })
      .sync("cy", list("k3"))
      .sync("bo");
  removes(story().sync("cy"), 5).finds();
  removes(story().sync("cy"), 3).finds("loss");
  removes(story(), 5).finds("loss");
});

test("an item need not come between two that an unseen keep has reversed", () => {
  const lists = conflict("ana", "bo", "checks");
  const order: [string, string][] = [
    ["k2", "k4"],
    ["k4", "k3"],
  ];
  const story = (...kept: string[]) =>
    new Story()
      .save("cy", [...add("k4"), { ...onItem("add", "k4", "place", null), order }])
      .add({ type: "keep", user: "ana", side: "lost", conflicts: [lists] })
      .sync("ana", list(...kept))
      .sync("cy", list(...kept, "k4"));
  story("k3", "k2").finds();
  story("k2", "k3").finds("loss");
});

test("an item need not come between two that its author's own retry has openly put back", () => {
  const plain = { plain: ["checks" as const] };
  const swap = (item: string) => [
    { ...onItem("reorder", item, "place", null), order: [["k3", "k2"]] as [string, string][] },
  ];
  const order: [string, string][] = [
    ["k3", "k4"],
    ["k4", "k2"],
  ];
  const rejected = [{ save: 1, code: "rule_refused", reason: "" }];
  const story = (shown: string[], toAna: object) =>
    new Story()
      .save("ana", [status("k6", "close"), ...add("k5")], plain)
      .save("bo", swap("k3"), plain)
      .save("ana", swap("k2"), plain)
      .sync("bo", list("k3", "k2"))
      .sync("ana", {}, { rejected })
      .save("ana", [...add("k4"), { ...onItem("add", "k4", "place", null), order }], plain)
      .sync("ana", list("k3", "k4", "k2"))
      .add({ type: "retry", user: "ana", save: 1 })
      .sync("ana", { status: "k6", ...list(...shown, "k5") }, toAna);
  const undone = told(conflict("bo", "ana", "checks"));
  story(["k2", "k3", "k4"], undone).sync("bo", {}, undone).finds();
  story(["k2", "k3", "k4"], undone).sync("bo").finds("untold");
  story(["k2", "k3", "k4"], {}).finds("loss");
  story(["k3", "k2", "k4"], undone).finds("untold");
});

test("an addition may conflict with a reordering only if that has reversed its neighbours", () => {
  const story = (...order: [string, string][]) =>
    new Story()
      .save("ana", [...add("k4"), { ...onItem("add", "k4", "place", null), order }])
      .save("bo", [{ ...onItem("reorder", "k3", "place", null), order: [["k3", "k2"]] }])
      .sync("bo", list("k3", "k2"))
      .sync("ana", list("k3", "k2", "k4"), told(conflict("ana", "bo", "checks")));
  story(["k2", "k4"], ["k4", "k3"]).finds();
  story(["k2", "k4"]).finds("needless-conflict");
});

test("a conflict that a restore opens again tells of the work that was done after its keep", () => {
  const hidden = conflict("ana", "bo", "checks");
  const story = (toAna: object) =>
    new Story()
      .add({ type: "backup" })
      .save("ana", [tick("k2")])
      .save("bo", [remove("k2")])
      .sync("bo", list("k3"))
      .sync("ana", {}, told(hidden))
      .add({ type: "keep", user: "ana", side: "lost", conflicts: [hidden] })
      .sync("ana", { checks: [ticked("k2"), item("k3")] })
      .save("ana", [onItem("reword", "k2", "text", "k4")])
      .sync("ana", { checks: [ticked("k4"), item("k3")] })
      .add({ type: "restore" })
      .sync("ana", {}, { recovering: true })
      .sync("bo", list("k3"), { recovering: true })
      .sync("ana", {}, toAna);
  story(told(hidden)).finds();
  story(told()).finds("loss");
});

test("a user may dismiss the conflict about a removal while the job is deleted", () => {
  const story = (kind: string, markers: string[], work = tick("k2")) => {
    const removal = conflict("ana", "bo", "checks", { kind, markers });
    const deletion = conflict("bo", "ana", "checks", { kind: "delete" });
    return new Story()
      .save("ana", [work])
      .save("ana", [deleteJob])
      .save("bo", [remove("k2")])
      .sync("ana", { deleted: true })
      .sync("bo", {}, told(deletion))
      .sync("ana", {}, told(removal))
      .add({ type: "keep", user: "bo", side: "lost", conflicts: [deletion] })
      .sync("bo", { deleted: false, ...list("k3") })
      .sync("ana");
  };
  for (const kind of ["delete", "overwrite"]) {
    story(kind, ["k2"]).finds();
    story(kind, ["k3"]).finds("untold");
    const remark = onItem("remark", "k2", "remark", "k4");
    story(kind, ["k2", "k4"], remark).finds();
    story(kind, ["k2"], remark).finds("untold");
  }
});

test("a client may refuse to keep a move only while its jobs are in different spaces", () => {
  const stray = conflict("ana", "bo", "checks");
  const story = (events: Event[], refused: string[]) => {
    const story = new Story();
    for (const event of events) story.add(event);
    return story
      .save("ana", [onItem("move-item", "k2", "holder", "job2")])
      .save("bo", [onItem("move-item", "k2", "holder", job)])
      .sync("bo")
      .sync("ana", {}, told(stray))
      .add({ type: "keep", user: "ana", side: "lost", conflicts: [stray], refused })
      .sync("ana");
  };
  const move: Event = { type: "move-job", job };
  story([move], [stray.key]).finds();
  story([move], []).finds("keep");
  story([], [stray.key]).finds("keep");
  story([move, move], [stray.key]).finds("keep");
  story([move, { ...move, job: "job2" }], [stray.key]).finds("keep");
  story([{ type: "backup" }, move, { type: "restore" }], [stray.key]).finds("keep");
});

test("to remove a photo that one cannot see must be a conflict, and is counted apart", () => {
  const hidden = conflict("ana", "bo", "checks", { kind: "delete", markers: ["k2", "k4"] });
  const shot = { checks: [item("k2", { photo: "k4" }), item("k3")] };
  const story = (removed: string, blind: boolean) =>
    new Story()
      .save("ana", [onItem("photo", "k2", "photo", "k4")])
      .sync("ana", shot)
      .sync("bo")
      .save("bo", [remove(removed)], { blind })
      .sync("bo", { checks: shot.checks.filter(({ fields }) => fields.text !== removed) });
  const kept = () =>
    story("k2", true)
      .sync("ana", {}, told(hidden))
      .add({ type: "keep", user: "ana", side: "lost", conflicts: [hidden] });
  kept().sync("ana", shot).finds("blind-removal");
  kept()
    .sync("ana", { checks: [item("k2", { photo: null }), item("k3")] })
    .finds("blind-removal", "keep");
  kept().sync("ana").finds("blind-removal", "keep");
  story("k2", true).sync("ana").finds("loss");
  story("k2", false).sync("ana").finds();
  story("k2", false).sync("ana", {}, told(hidden)).finds("needless-conflict");
  story("k3", true).sync("ana", {}, told(hidden)).finds("needless-conflict");
});
