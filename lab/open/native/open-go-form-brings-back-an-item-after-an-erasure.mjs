// A Go form saves from its first record each time. The office removes a tag that she added, an unrelated job is erased, and her next save brings the tag back.
// CONTROL=1 erases nothing. Written by a model.
import { CONTROL, create, deadline, end, node, show, update } from "./lib/world.mjs";
import { device } from "./lib/apps.mjs";

deadline(200);
const n = await node([
  `version: 1
steps:
  - create: jobs
    fields: {title: string, stock: {type: int, merge: sum}, tags: {type: array, of: string}}
`,
]);
const S = "north:crew";
await n.write(S, [
  create("jobs", "j", { stock: 10, tags: ["a"] }),
  create("jobs", "other", { title: "x" }),
]);
const d = await device(n, "ana", { spaces: [S] });
await d.syncOnce();
const shown = await d.get(S, "jobs", "j"),
  values = { tags: ["a", "b"] };
await d.save(S, "jobs", shown, values);
await d.syncOnce();
await n.write(S, [update("jobs", "j", { tags: ["a"] }, { tags: ["a", "b"] })]);
if (!CONTROL) await n.command("erase", "record", S, "jobs", "other", "--version", "1");
await d.syncOnce();
await d.save(S, "jobs", shown, { ...values, title: "Pump" });
await d.syncOnce();
const { stock, tags } = await n.get(S, "jobs", "j"),
  wanted = show([10, ["a"]]);
end(
  show([stock, tags]) === wanted,
  `expected ${wanted}; it is ${show([stock, tags])}, with ${(await d.ask("rejected")).length} edits listed`,
);
