// Histories in which things happen while a job or an item is deleted, each done right and with an error planted.

import { test } from "node:test";
import type { Keep, ShownConflict } from "./history.ts";
import { add, conflict, deleteJob, item, note, onItem, remove } from "./story.ts";
import { status, Story, tick, ticked, told } from "./story.ts";

const keeps = (user: string, ...conflicts: ShownConflict[]): Keep => ({
  type: "keep",
  user,
  side: "lost",
  conflicts,
});
const hid = (lost: string, won: string, topic: ShownConflict["topic"]) =>
  conflict(lost, won, topic, { kind: "delete", key: `${lost} ${won} ${topic} delete` });
const [GONE, BACK] = [{ deleted: true }, { deleted: false }];

test("a keep in a deleted job may undo the other side's value, and nobody else's", () => {
  const [overwritten, hidden] = [conflict("ana", "bo", "status"), hid("ana", "cy", "notes")];
  const story = (...kept: ShownConflict[]) =>
    new Story()
      .save("ana", [status("k4")])
      .save("bo", [status("k5"), note("k6")])
      .sync("ana", { status: "k4" })
      .save("ana", [note("k7")])
      .sync("bo", { status: "k5", notes: ["k6"] }, told(overwritten))
      .sync("cy")
      .save("cy", [deleteJob])
      .sync("cy", GONE)
      .sync("ana", {}, told(overwritten, hidden))
      .add(keeps("ana", ...kept));
  const right = { ...BACK, status: "k4", notes: ["k6", "k7"] };
  story(overwritten, hidden).sync("ana", right).sync("bo").finds();
  story(overwritten, hidden)
    .sync("ana", { ...right, notes: ["k7"] })
    .sync("bo")
    .finds("untold");
  story(overwritten, hidden)
    .sync("ana", { ...right, status: "k1" })
    .sync("bo")
    .finds("untold");
  story(hidden).sync("ana", right).sync("bo").finds("untold");
});

test("a keep in a deleted job may bring back a third person's value, if its conflict offers that", () => {
  const story = (offered: string) => {
    const overwritten = conflict("ana", "bo", "status", { markers: [offered] });
    const hidden = hid("ana", "cy", "notes");
    return new Story()
      .save("ana", [status("k4")])
      .save("bo", [status("k5")])
      .sync("ana", { status: "k4" })
      .save("ana", [note("k7")])
      .sync("bo", { status: "k5" }, told(overwritten))
      .sync("cy")
      .save("cy", [deleteJob])
      .sync("cy", GONE)
      .sync("ana", {}, told(overwritten, hidden))
      .add(keeps("ana", overwritten, hidden))
      .sync("ana", { ...BACK, status: "k1", notes: ["k7"] })
      .sync("bo");
  };
  story("k1").finds();
  story("k4").finds("untold");
});

test("to undo a job's delete brings back a removed item only for somebody who had worked on it", () => {
  const hidden = hid("ana", "bo", "checks");
  const story = (worked: string) =>
    new Story()
      .save("ana", [tick(worked)])
      .save("bo", [remove("k2")])
      .save("bo", [deleteJob])
      .sync("bo", GONE)
      .sync("ana", {}, told(hidden))
      .add(keeps("ana", hidden));
  story("k2")
    .sync("ana", { ...BACK, checks: [ticked("k2"), item("k3")] })
    .sync("bo")
    .finds();
  story("k3")
    .sync("ana", { ...BACK, checks: [ticked("k3")] })
    .sync("bo")
    .finds();
  story("k3")
    .sync("ana", { ...BACK, checks: [item("k2"), ticked("k3")] })
    .sync("bo")
    .finds("untold");
});

test("a delete that is undone before its loser syncs need not be told, if it has cost her nothing", () => {
  const hidden = hid("bo", "cy", "status");
  const story = (hasBoSeen: boolean) => {
    const start = new Story().save("ana", [status("k4")]).sync("ana", { status: "k4" });
    return (hasBoSeen ? start.sync("bo") : start)
      .save("bo", [status("k5")])
      .save("cy", [deleteJob])
      .sync("cy", GONE, told(hid("ana", "cy", "status")))
      .sync("bo", {}, told(hidden));
  };
  const undone = (start: Story) =>
    start.add(keeps("bo", hidden)).sync("bo", { ...BACK, status: "k5" });
  undone(story(true)).sync("ana").finds();
  undone(story(false)).sync("ana").finds("untold");
  story(true).sync("ana").finds("untold");
});

test("a tick goes with an item that a keep in a deleted job takes out of a plain list", () => {
  const plain = { plain: ["checks" as const] };
  const [relisted, hidden] = [conflict("bo", "cy", "checks"), hid("bo", "bo", "checks")];
  const story = (...kept: ShownConflict[]) =>
    new Story()
      .save("bo", add("k4"), plain)
      .save("cy", add("k5"), plain)
      .sync("bo", { checks: [item("k2"), item("k3"), item("k4")] })
      .sync("cy", { checks: [item("k2"), item("k3"), item("k5")] }, told(relisted))
      .sync("bo", {}, told(relisted))
      .sync("ana")
      .save("ana", [tick("k5")], plain)
      .sync("ana", { checks: [item("k2"), item("k3"), ticked("k5")] })
      .save("bo", [deleteJob], plain)
      .sync("bo", GONE, told(relisted, hid("ana", "bo", "checks")))
      .add(keeps("bo", ...kept))
      .sync("bo", { ...BACK, checks: [item("k2"), item("k3"), item("k4")] })
      .sync("ana");
  story(relisted, hidden).finds();
  story(hidden).finds("untold");
});

test("a loser has been told if she was shown her value in a conflict while it was out of sight", () => {
  const remark = (value: string) => [onItem("remark", "k2", "remark", value)];
  const hidden = hid("bo", "cy", "checks");
  const story = (...anas: ShownConflict[]) =>
    new Story()
      .save("ana", remark("k4"))
      .save("bo", remark("k5"))
      .sync("ana", { checks: [item("k2", { remark: "k4" }), item("k3")] })
      .sync("cy")
      .save("cy", [remove("k2")])
      .sync("cy", { checks: [item("k3")] })
      .sync("bo", {}, told(hidden))
      .sync("ana", {}, told(...anas))
      .add(keeps("bo", hidden))
      .sync("bo", { checks: [item("k2", { remark: "k5" }), item("k3")] })
      .sync("ana");
  story(conflict("ana", "bo", "checks", { markers: ["k4"] })).finds();
  story(conflict("ana", "bo", "checks", { markers: ["k9"] })).finds("untold");
  story().finds("untold");
});

test("a conflict that a newer version shows as a delete has the ground that it had", () => {
  const story = (times: string) =>
    new Story()
      .save("ana", [tick("k2")])
      .save("bo", [remove("k2")])
      .sync("bo", { checks: [item("k3")] })
      .sync("ana", {}, told(conflict("ana", "bo", "checks")))
      .sync("ana", {}, told({ ...hid("ana", "bo", "checks"), times }));
  story("").finds();
  story("another pair of edits").finds("needless-conflict");
});

test("a removal that has lost is not lost again when its job is deleted and comes back", () => {
  const plain = { plain: ["checks" as const] };
  const [relisted, hidden] = [conflict("ana", "bo", "checks"), hid("bo", "cy", "notes")];
  const story = (...anas: ShownConflict[]) =>
    new Story()
      .save("ana", [remove("k2")], plain)
      .save("bo", add("k4"), plain)
      .sync("ana", { checks: [item("k3")] })
      .sync("bo", { checks: [item("k2"), item("k3"), item("k4")] }, told(relisted))
      .sync("ana", {}, told(...anas))
      .sync("cy")
      .save("cy", [deleteJob])
      .save("bo", [note("k5")])
      .sync("cy", GONE)
      .sync("bo", {}, told(hidden))
      .add(keeps("bo", hidden))
      .sync("bo", { ...BACK, notes: ["k5"] })
      .sync("ana");
  story(relisted).finds();
  story().finds("untold");
});

test("a value that a keep has put back may be replaced by somebody who still had it on show", () => {
  const overwritten = conflict("ana", "bo", "status");
  const story = (hasCySeenBos: boolean) => {
    const start = new Story()
      .save("ana", [status("k4")])
      .save("bo", [status("k5")])
      .sync("ana", { status: "k4" })
      .sync("cy")
      .sync("bo", { status: "k5" }, told(overwritten));
    return (hasCySeenBos ? start.sync("cy") : start)
      .save("cy", [status("k6")])
      .sync("ana", {}, told(overwritten))
      .add(keeps("ana", overwritten))
      .sync("ana", { status: "k4" })
      .sync("cy", { status: "k6" })
      .sync("ana");
  };
  story(false).finds();
  story(true).finds("loss");
});

test("a removal that a restore has undone out of sight is a loss unless she was told", () => {
  const hidden = hid("bo", "cy", "notes");
  const story = (...anas: ShownConflict[]) =>
    new Story()
      .add({ type: "backup" })
      .save("ana", [remove("k2")])
      .sync("ana", { checks: [item("k3")] })
      .sync("cy")
      .save("cy", [deleteJob])
      .save("bo", [note("k4")])
      .add({ type: "restore" })
      .sync("ana", {}, { ...told(...anas), recovering: true })
      .sync("cy", GONE)
      .sync("bo", {}, told(hidden))
      .add(keeps("bo", hidden))
      .sync("bo", { ...BACK, notes: ["k4"], checks: [item("k2"), item("k3")] })
      .sync("ana");
  story(conflict("ana", "bo", "checks")).finds();
  story().finds("untold");
});

test("a loss in a restore may have been told before a deleted job lets it be seen", () => {
  const hidden = hid("bo", "cy", "notes");
  const story = (...anas: ShownConflict[]) =>
    new Story()
      .add({ type: "backup" })
      .save("ana", [tick("k2")])
      .sync("ana", { checks: [ticked("k2"), item("k3")] })
      .sync("cy")
      .save("cy", [deleteJob])
      .save("bo", [note("k4")])
      .add({ type: "restore" })
      .sync("ana", {}, { ...told(...anas), recovering: true })
      .sync("cy", GONE)
      .sync("bo", {}, told(hidden))
      .add(keeps("bo", hidden))
      .sync("bo", { ...BACK, notes: ["k4"], checks: [item("k2"), item("k3")] })
      .sync("ana");
  story(conflict("ana", "bo", "checks")).finds();
  story().finds("untold");
});

test("a remover has been told if she was shown her list in a conflict while the job was deleted", () => {
  const plain = { plain: ["checks" as const] };
  const hidden = hid("bo", "cy", "checks");
  const story = (markers: string[]) =>
    new Story()
      .save("ana", [remove("k2")], plain)
      .save("bo", add("k4"), plain)
      .sync("ana", { checks: [item("k3")] })
      .sync("cy")
      .save("cy", [deleteJob], plain)
      .sync("cy", GONE)
      .sync("bo", {}, told(hidden))
      .sync("ana", {}, told(conflict("ana", "bo", "checks", { markers })))
      .add(keeps("bo", hidden))
      .sync("bo", { ...BACK, checks: [item("k2"), item("k3"), item("k4")] })
      .sync("ana");
  story(["k3"]).finds();
  story(["k2", "k3"]).finds("untold");
});

test("a keep in a deleted job may undo a knowing removal only if that was a whole copy", () => {
  const hidden = hid("ana", "bo", "checks");
  const story = (whole: boolean) =>
    new Story()
      .save("ana", [tick("k2")])
      .sync("ana", { checks: [ticked("k2"), item("k3")] })
      .sync("bo")
      .save("bo", [remove("k2")], { whole })
      .save("bo", [deleteJob])
      .save("ana", [note("k4")])
      .sync("bo", GONE)
      .sync("ana", {}, told(hidden))
      .add(keeps("ana", hidden))
      .sync("ana", { ...BACK, notes: ["k4"] })
      .sync("bo");
  story(true).finds();
  story(false).finds("untold");
});
