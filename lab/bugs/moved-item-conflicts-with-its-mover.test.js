// Promised (docs/sdk.md): a user's own tabs and relaunches do not conflict.
//
// Ana, offline, moves an item to another record and changes it. She starts the app again, and changes an item that stayed.
// Bo has changed both unseen. Besides the two conflicts with him, she has one with herself, which she loses with his values.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

const tools = (state) => ["y", "z"].map((name) => ({ name, state }));

knownBug(
  "a device that has moved an item has no conflict with itself after a relaunch",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}`,
      `{extract: jobs.tools, into: tools, parent: job, key: name}`,
    ]);
    await w.post(1, [
      { op: "create", collection: "jobs", id: "a", set: { tools: tools("new") } },
      { op: "create", collection: "jobs", id: "b", set: { tools: [] } },
    ]);
    const [ana, bo] = [(await w.device(2)).off(), await w.device(1)];
    await bo.s.jobs.update("a", { tools: tools("bo") });
    await bo.sync();
    const id = (name) => ana.s.tools.list().find((tool) => tool.name === name).id;
    await ana.s.tools.update(id("z"), { job: "b" });
    await ana.s.tools.update(id("z"), { state: "ana" });
    await ana.launch();
    await ana.s.tools.update(id("y"), { state: "ana" });
    await w.settle();
    const own = (await w.conflicts(1)).filter(({ lost, won }) => lost.author === won.author);
    assert.ok(own.length === 0, `she has lost ${show(own[0]?.lost.value)} to herself`);
  },
);
