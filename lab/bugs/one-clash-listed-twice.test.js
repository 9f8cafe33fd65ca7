// Promised (docs/sdk.md): both devices get each conflict, and each side has its value as its author wrote it.
//
// Ana, offline on the new version, moves an item to another record and then changes it. That edit writes the first record's array twice.
// An old app's later write is listed against both, and devices keep only the first, whose array still has the item that has moved.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const tools = (states) => Object.entries(states).map(([name, state]) => ({ name, state }));

knownBug(
  "the server and a device have the same conflicts over an item that has moved",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}`,
      `{extract: jobs.tools, into: tools, parent: job, key: name}`,
    ]);
    await w.post(1, [
      {
        op: "create",
        collection: "jobs",
        id: "a",
        set: { tools: tools({ x: "new", y: "new", z: "new" }) },
      },
      { op: "create", collection: "jobs", id: "b", set: { tools: [] } },
    ]);
    const [ana, bo, cy] = [(await w.device(2)).off(), await w.device(1), (await w.device(1)).off()];
    await bo.s.jobs.update("a", { tools: tools({ x: "bo", y: "bo", z: "bo" }) });
    await bo.sync();
    const id = (name) => ana.s.tools.list().find((tool) => tool.name === name).id;
    await ana.s.tools.update(id("y"), { job: "b" });
    await ana.s.tools.update(id("z"), { state: "ana" });
    await ana.s.tools.update(id("y"), { state: "ana" });
    await ana.sync();
    await cy.s.jobs.update("a", { tools: tools({ x: "new", y: "new", z: "cy" }) });
    await w.settle();
    const pairs = (conflicts) => conflicts.map(({ lost, won }) => [lost.position, won.position]);
    const [{ won }] = cy.db.conflicts;
    const listed = (await w.conflicts(1)).filter((c) => c.won.position === won.position);
    assert.ok(
      listed.length === cy.db.conflicts.length,
      `the server lists ${show(pairs(listed))}, and the device ${show(pairs(cy.db.conflicts))}`,
    );
  },
);
