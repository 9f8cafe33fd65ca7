// Promised (docs/sdk.md): both devices get each conflict that the server lists.
//
// An old app changes a part so much that a lens must guess which it is, and also overwrites a change that it had not seen.
// The server lists the pair of edits once for each reason, and devices once in all.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("a write that is both in doubt and in a race is listed once", async () => {
  const w = await World.start([
    `{create: jobs, fields: {parts: {type: array, of: {kind: string, note: string, size: int}}}}`,
    `{add: jobs.parts.tested, type: bool}`,
  ]);
  const elbow = { kind: "elbow", note: "worn", size: 4, tested: true };
  const hose = { kind: "hose", note: "new", size: 1 };
  await w.post(2, { op: "create", collection: "jobs", id: "j", set: { parts: [elbow, hose] } });
  const [cy, ana] = [(await w.device(1)).off(), await w.device(2)];
  await cy.s.jobs.update("j", { parts: [{ kind: "elbow", note: "spare", size: 9 }, hose] });
  await ana.s.jobs.update("j", { parts: [elbow, { ...hose, note: "split" }] });
  await ana.sync();
  await w.settle();
  const [listed, told] = [(await w.conflicts(2)).length, cy.db.conflicts.length];
  assert.ok(listed === told, `the server lists ${listed}, and the device ${told}`);
});
