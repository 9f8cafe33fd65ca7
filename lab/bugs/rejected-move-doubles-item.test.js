// Promised (P3): a rejected edit has no effect, and a write on top of one makes only its own change.
//
// Ana moves two items to a record whose array has never been set, and both moves are rejected. Before she hears so, she moves the first back.
// The second item is then in both records.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("a rejected move to a record with no array leaves the item where it was", async () => {
  const w = await World.start([
    `{create: jobs, fields: {note: string, tools: {type: array, of: {name: string}}}}`,
    `{extract: jobs.tools, into: tools, parent: job, key: name}`,
  ]);
  const ana = await w.device(2);
  await w.post(1, [
    { op: "create", collection: "jobs", id: "a", set: { tools: [{ name: "x" }, { name: "y" }] } },
    { op: "create", collection: "jobs", id: "b" },
    { op: "create", collection: "jobs", id: "gone" },
  ]);
  await w.settle();
  ana.off();
  await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
  const id = (name) => ana.s.tools.list().find((tool) => tool.name === name).id;
  for (const name of ["x", "y"])
    await ana.db.transact(SPACE, ({ jobs, tools }) => {
      tools.update(id(name), { job: "b" });
      jobs.update("gone", { note: name });
    });
  await ana.s.tools.update(id("x"), { job: "a" });
  await w.settle();
  const places = (await w.list(2, "tools")).map(({ name, job }) => `${name} in ${job}`);
  assert.ok(places.length === 2, `there are ${show(places)}`);
});
