// Promised (docs/moves.md): the call returns once the record has left the old space. Promised (P2): a later read shows an acknowledged edit.
//
// A customer that is made from its orders still reads after its move, and takes edits that it never shows. The move should work, or be refused.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an entity that still reads after a move shows what is then written to it", async () => {
  const w = await World.start([
    `{create: orders, fields: {customer: string}}`,
    [
      `{extract: orders, key: customer, into: customers, reference: customer_id}`,
      `{add: customers.note, type: string}`,
    ],
  ]);
  const write = (note) =>
    w.post(2, { op: "update", collection: "customers", id: "c7", set: { note } });
  await w.post(1, { op: "create", collection: "orders", id: "a", set: { customer: "c7" } });
  await write("Has a dog");
  await w.http("records/customers/c7/move?version=2", { to: "other:crew" });
  const verdict = await write("Has two dogs");
  const got = await w.get(2, "customers", "c7");
  assert.ok(
    !got || got.note === "Has two dogs",
    `the verdict is ${show(verdict)}, and a read gives ${show(got)}`,
  );
});
