// A process of twenty SDK devices of other users and groups. They make 40 small edits a second between them, and report how long each verdict took.
import fs from "node:fs";
import path from "node:path";
import { pathToFileURL } from "node:url";
const plan = JSON.parse(fs.readFileSync(process.argv[2], "utf8")),
  load = (f) => import(pathToFileURL(path.resolve(f)));
const [{ open }, { memory }, { NodeSocket }, { schema }] = await Promise.all(
  [
    "js/client/dist/index.js",
    "js/client/dist/storage/memory.js",
    "js/client/dist/node-socket.js",
    plan.schema,
  ].map(load),
);
const crew = await Promise.all(
  plan.tokens.map((token, i) =>
    open({
      url: plan.urls,
      schema,
      spaces: [`south-${i}:crew`],
      token,
      storage: memory(),
      WebSocket: NodeSocket,
    }),
  ),
);
await Promise.all(crew.map((db) => db.synced()));
let took = [],
  i = 0;
const waiting = new Set();
setInterval(async () => {
  const k = i++ % crew.length,
    began = { at: Date.now() };
  waiting.add(began);
  await (
    await crew[k].space(`south-${k}:crew`).jobs.create({ title: "Valve" })
  ).verdict;
  waiting.delete(began);
  took.push(Date.now() - began.at);
}, 25);
process
  .on("disconnect", () => process.exit())
  .on("message", () => {
    process.send([...took, ...[...waiting].map((w) => Date.now() - w.at)]);
    took = [];
  });
process.send([]);
