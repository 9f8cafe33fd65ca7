// Promised (P12): a merge that loses nothing is not reported.
//
// Ana, offline, enters a value that a rule will refuse, and then corrects it. Bo meanwhile changes another piece of that field.
import assert from "node:assert";
import { story, World } from "./world.js";

story("the correction of a refused value does not conflict with another part of it", async () => {
  const w = await World.start([
    `{create: orders, fields: {name: string}}`,
    `{split: orders.name, into: [first, last], separator: " "}`,
  ]);
  w.publishRules(1, { name: "sane", collection: "orders", valid: `!name.contains("?")` });
  await w.post(1, { op: "create", collection: "orders", id: "o", set: { name: "Ada Byron" } });
  const [ana, bo] = [await w.device(1), await w.device(1)];
  ana.off();
  for (const name of ["? Byron", "Augusta Byron"]) await ana.s.orders.update("o", { name });
  await bo.s.orders.update("o", { name: "Ada King" });
  await bo.sync();
  await w.settle();
  assert.deepEqual(
    ana.db.rejected.map(({ code }) => code),
    ["rule_refused"],
  );
  assert.deepEqual(await w.get(1, "orders", "o"), { id: "o", name: "Augusta King" });
  assert.deepEqual(await w.conflicts(1), []);
});
