// Histories in which a removed item comes back, each done right and with an error planted.

import { test } from "node:test";
import { add, conflict, item, remove, status, Story, told } from "./story.ts";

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
