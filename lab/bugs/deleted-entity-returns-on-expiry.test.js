// Promised (docs/limits.md): when a deleted record expires, only its id is left, on the server.
//
// A deleted customer that is made from its orders reads again once it has expired.
import assert from "node:assert";
import { setTimeout } from "node:timers/promises";
import { knownBug, show, World } from "./world.js";

knownBug("a deleted entity stays deleted once it has expired", async () => {
  const w = await World.start(
    [
      [`{create: orders, fields: {customer: string}}`, `{create: scraps}`],
      `{extract: orders, key: customer, into: customers, reference: customer_id}`,
    ],
    { settings: ["--retention", "1s"] },
  );
  await w.post(1, { op: "create", collection: "orders", id: "a", set: { customer: "c7" } });
  await w.post(2, { op: "delete", collection: "customers", id: "c7" });
  // A record expires only after a thousand later deletes.
  const ids = Array.from({ length: 1100 }, (_, i) => String(i));
  const edits = ids.map((id, i) => ({
    seq: i + 1,
    ops: ["create", "delete"].map((op) => ({ op, collection: "scraps", id })),
  }));
  await w.http("edits", { version: 1, writer: "sweeper", edits });
  const expired = async () => !(await w.http("records/scraps/0?version=1&deleted=true"));
  for (let tries = 0; !(await expired()); tries++) {
    if (tries === 200) throw new Error("nothing has expired");
    await setTimeout(50);
  }
  const got = await w.get(2, "customers", "c7");
  assert.ok(!got, `a read gives ${show(got)}`);
});
