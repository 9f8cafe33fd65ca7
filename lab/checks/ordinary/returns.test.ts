// Histories in which an item or an order comes back, each done right and with an error planted.

import { test } from "node:test";
import type { ShownConflict } from "./history.ts";
import { add, conflict, deleteJob, item, onItem, remove } from "./story.ts";
import { status, Story, tick, told } from "./story.ts";

const list = (...texts: string[]) => ({ checks: texts.map((text) => item(text)) });
const plain = { plain: ["checks" as const] };
const keep = (user: string, ...conflicts: ShownConflict[]) =>
  ({ type: "keep", user, side: "lost", conflicts }) as const;
const deletion = conflict("ed", "ana", "status", { kind: "delete" });

/** Ana deletes the job, unaware of Ed's status. */
const hide = (story: Story, toAna = {}) =>
  story
    .sync("ed")
    .save("ed", [status("k9")], plain)
    .save("ana", [deleteJob], plain)
    .sync("ana", { deleted: true }, toAna)
    .sync("ed", {}, told(deletion));
const reveal = (story: Story, ...items: string[]) =>
  story
    .add(keep("ed", deletion))
    .sync("ed", { deleted: false, status: "k9", ...list(...items) })
    .sync("ana");

test("an item need not come between two that an order from before a restore has reversed", () => {
  const after: [string, string] = ["k2", "k5"];
  const story = (order: [string, string][], ...shown: string[]) =>
    new Story()
      .add({ type: "backup" })
      .save("bo", [{ ...onItem("reorder", "k3", "place", null), order: [["k3", "k2"]] }], plain)
      .save("cy", add("k4"), { ...plain, unrepeatable: true })
      .sync("bo", list("k3", "k2"))
      .sync("cy", list("k2", "k3", "k4"), told(conflict("bo", "cy", "checks")))
      .sync("ana")
      .save("ana", [...add("k5"), { ...onItem("add", "k5", "place", null), order }], plain)
      .add({ type: "restore" })
      .sync("ana", list(...shown));
  story([after, ["k5", "k3"]], "k5", "k3", "k2").finds();
  story([after], "k5", "k3", "k2").finds("loss");
});

test("a keep in a deleted job may remove an item that the other side's keep had brought back", () => {
  const [lists, second] = [conflict("ana", "bo", "checks"), conflict("bo", "ana", "checks")];
  const story = () =>
    hide(
      new Story()
        .save("ana", add("k4"), plain)
        .save("bo", add("k5"), plain)
        .sync("ana", list("k2", "k3", "k4"))
        .sync("bo", list("k2", "k3", "k5"))
        .sync("ana", {}, told(lists))
        .add(keep("ana", lists))
        .sync("ana", list("k2", "k3", "k4", "k5"), told(second)),
    ).sync("bo", {}, told(second));
  const kept = () => story().add(keep("bo", second)).sync("bo");
  reveal(kept(), "k2", "k3", "k5").finds();
  reveal(kept(), "k2", "k3").sync("bo").finds("untold");
  reveal(story(), "k2", "k3", "k5").finds("untold");
});

test("a keep in a deleted job may undo its user's own removal of the item that it offers", () => {
  const story = (offered: string) => {
    const first = conflict("ana", "bo", "checks");
    const own = conflict("ana", "ana", "checks", { kind: "delete", markers: [offered] });
    const story = hide(new Story().save("ana", [remove("k3")]).sync("ana", list("k2")))
      .sync("ana")
      .add(keep("ana", first))
      .sync("ana", {}, told(own))
      .add(keep("ana", own))
      .sync("ana");
    return reveal(story, "k2", "k3");
  };
  story("k3").finds();
  story("k2").finds("untold");
});

test("a user may dismiss the conflict about a stray tick while the job is deleted", () => {
  const rejected = [{ save: 1, code: "rule_refused", reason: "" }];
  const story = (offered: string) => {
    const stray = conflict("ana", "ana", "checks", { markers: [offered] });
    const story = new Story()
      .save("ana", [status("k4", "close"), ...add("k5")])
      .save("ana", [tick("k5")]);
    return reveal(hide(story, { rejected, ...told(stray) }), "k2", "k3");
  };
  story("k5").finds();
  story("k3").finds("untold");
});

test("a keep in a deleted job may not undo a removal that is later than its conflict", () => {
  const lists = conflict("ana", "bo", "checks", { markers: ["k2", "k3", "k4"] });
  const s = hide(
    new Story()
      .save("ana", add("k4"), plain)
      .save("bo", add("k5"), plain)
      .sync("ana", list("k2", "k3", "k4"))
      .sync("bo", list("k2", "k3", "k5"))
      .sync("ana", {}, told(lists))
      .save("bo", [remove("k3")], plain)
      .sync("bo", list("k2", "k5"))
      .sync("ana", {}, told(lists)),
    told(lists),
  )
    .sync("ana", {}, told(lists))
    .add(keep("ana", lists))
    .sync("ana");
  reveal(s, "k2", "k3", "k4").sync("bo").finds("untold");
});

test("a conflict that was dismissed before a restore need not be listed when it opens again", () => {
  const lost = conflict("ana", "bo", "status", { markers: ["k4"] });
  const restored = (isDismissed: boolean) => {
    const story = new Story()
      .add({ type: "backup" })
      .save("ana", [status("k4")])
      .save("bo", [status("k5")])
      .sync("ana", { status: "k4" })
      .sync("bo", { status: "k5" })
      .sync("ana", {}, told(lost));
    if (isDismissed) story.add({ type: "dismiss", user: "ana", conflict: lost });
    // Bo's edit is held at first, so Ana's value is back on show.
    const rejected = [{ save: 2, code: "rule_refused", reason: "" }];
    return story
      .add({ type: "restore" })
      .sync("ana", { status: "k4" }, { recovering: true })
      .sync("bo", {}, { recovering: true, rejected })
      .sync("ana");
  };
  restored(true).sync("ana", { status: "k5" }).finds();
  restored(false).sync("ana", { status: "k5" }).finds("loss");
  // Her dismissal says nothing of a loss to later work.
  restored(true)
    .save("cy", [status("k6")])
    .sync("cy", { status: "k6" })
    .sync("ana")
    .finds("loss");
});

test("an amendment may undo a keep if its conflict is listed again", () => {
  const lost = conflict("ana", "bo", "status");
  const undone = () =>
    new Story()
      .save("ana", [status("k4")])
      .save("bo", [status("k5")])
      .sync("ana", { status: "k4" })
      .sync("bo", { status: "k5" })
      .sync("ana", {}, told(lost))
      .add(keep("ana", lost))
      .sync("ana", { status: "k4" })
      .sync("cy", { status: "k5" });
  undone().sync("ana", {}, told(lost)).finds();
  undone().sync("ana").finds("loss");
});
