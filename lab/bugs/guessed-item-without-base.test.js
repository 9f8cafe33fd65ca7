// Promised (P4): a field that an app cannot see stays on its item. Where which item is which can only be
// guessed, that is a conflict.
//
// Version 2 adds `tested` to the items of an array that has no key, and marks a part as tested. An HTTP
// caller at version 1 replaces that part by another of its kind, and gives no `base`. Today the new part
// reads as tested, with no conflict. In the control the caller gives its base, and there is one.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a hidden field does not pass to another item in silence", async () => {
  const w = await World.start([
    `{create: jobs, fields: {parts: {type: array, of: {kind: string, size: int, note: string}}}}`,
    `{add: jobs.parts.tested, type: bool, default: false}`,
  ]);
  const worn = { kind: "elbow", size: 4, note: "worn" };
  async function play(id, base) {
    await w.post(2, {
      op: "create",
      collection: "jobs",
      id,
      set: { parts: [{ ...worn, tested: true }] },
    });
    await w.post(1, {
      op: "update",
      collection: "jobs",
      id,
      set: { parts: [{ kind: "elbow", size: 9, note: "spare" }] },
      base,
    });
    const told = (await w.conflicts(2)).some((conflict) => conflict.id === id);
    return { tested: (await w.get(2, "jobs", id)).parts[0].tested, told };
  }
  const [control, got] = [await play("a", { parts: [worn] }), await play("b")];
  if (!control.told) throw new Error(`the control failed: ${show(control)}`);
  assert.ok(got.told || !got.tested, `the new part gives ${show(got)}`);
});
