// Promised (P6): a device reads its own edits exactly as written.
//
// A new field starts from an old one, and merges. Ana, offline, changes some other field of the record, and then this one.
// Until she syncs, her device shows only the difference: 44 changed to 51 reads 7.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a pending write to a field that starts from another reads as it was written",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {stock: int, name: string, note: string}}`,
      [
        `{add: jobs.left, type: int, from: stock, merge: sum}`,
        `{add: jobs.label, type: string, from: name, merge: text}`,
      ],
    ]);
    await w.post(1, {
      op: "create",
      collection: "jobs",
      id: "j",
      set: { stock: 44, name: "Valve" },
    });
    const ana = (await w.device(2)).off();
    await ana.s.jobs.update("j", { note: "seen" });
    await ana.s.jobs.update("j", { left: 51, label: "Valve north" });
    const { left, label } = ana.s.jobs.get("j");
    assert.ok(left === 51 && label === "Valve north", `it reads ${show({ left, label })}`);
  },
);
