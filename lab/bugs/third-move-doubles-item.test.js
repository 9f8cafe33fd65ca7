// Promised (docs/cookbook.md): of two moves of an item, the later stands.
//
// Three people move one item. Ana's device hears of Bo's move before it has sent her own, so it shows the item twice, and she moves her copy on.
// Cy's late move then leaves the item in two records.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an item that three people have moved is in one record", async () => {
  const w = await World.start([
    `{create: jobs, fields: {tools: {type: array, of: {name: string}}}}`,
    `{extract: jobs.tools, into: tools, parent: job, key: name}`,
  ]);
  const job = (id, set) => ({ op: "create", collection: "jobs", id, set });
  await w.post(1, [job("a", { tools: [{ name: "drill" }] }), job("b"), job("c"), job("d")]);
  const [ana, bo, cy] = [await w.device(2), await w.device(2), (await w.device(2)).off()];
  const move = ({ s }, from, to) =>
    s.tools.update(s.tools.list().find((tool) => tool.job === from).id, { job: to });

  // She can hear the server, but nothing of hers gets through.
  for (const socket of ana.sockets) socket.send = () => {};
  await move(ana, "a", "b");
  await move(bo, "a", "c");
  await bo.s.jobs.create({ id: "last" });
  await new Promise((shown) => ana.s.jobs.watchOne("last", (last) => last && shown()));
  await move(ana, "b", "d");
  await ana.off().sync();
  await move(cy, "a", "b");
  await w.settle();
  const places = (await w.list(2, "tools")).map((tool) => tool.job);
  assert.ok(places.length === 1, `it is in ${show(places)}`);
});
