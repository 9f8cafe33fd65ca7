// Promised (P12): a merge that loses nothing is not reported.
//
// Ana, offline, enters a value that a rule will refuse, and then corrects it. Bo meanwhile changes another piece of that field.
import assert from "node:assert";
import fs from "node:fs";
import { join } from "node:path";
import { knownBug, show, World } from "./world.js";

const CASES = {
  "another part of a whole that both write": {
    field: `name: string`,
    step: `{split: orders.name, into: [first, last], separator: " "}`,
    valid: `!name.contains("?")`,
    set: { name: "Ada Byron" },
    anas: [{ name: "? Byron" }, { name: "Augusta Byron" }],
    bos: { name: "Ada King" },
    anasVersion: 1,
    merged: { name: "Augusta King" },
  },
};

for (const [piece, { field, step, valid, set, anas, bos, anasVersion, merged }] of Object.entries(
  CASES,
)) {
  knownBug(`the correction of a refused value does not conflict with ${piece}`, async () => {
    const w = await World.start([`{create: orders, fields: {${field}}}`, step]);
    const rules = join(w.dir, "rules.yaml");
    fs.writeFileSync(
      rules,
      show({ version: 1, rules: [{ name: "sane", collection: "orders", valid }] }),
    );
    w.cli("rules", "publish", rules);
    await w.post(1, { op: "create", collection: "orders", id: "o", set });
    const [ana, bo] = [await w.device(anasVersion), await w.device(1)];
    ana.off();
    for (const change of anas) await ana.s.orders.update("o", change);
    await bo.s.orders.update("o", bos);
    await bo.sync();
    await w.settle();
    assert.deepEqual(
      ana.db.rejected.map(({ code }) => code),
      ["rule_refused"],
    );
    assert.deepEqual(await w.get(1, "orders", "o"), { id: "o", ...merged });
    assert.equal(bo.db.conflicts.length, 0, "both changes stand, and Bo is told that his has lost");
  });
}
