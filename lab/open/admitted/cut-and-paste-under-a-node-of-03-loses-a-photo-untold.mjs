// K2. An app with today's SDK syncs with a node of release 0.3, from $SHAPESHIFT_03. docs/operations.md allows "either order".
// Ana's version shows no photos. She drags a check to another section. CONTROL=1 uses today's node.
import { BIN, CONTROL, finish, must, refusal, show, start } from "./lib/world.mjs";

must(process.env.SHAPESHIFT_03, "SHAPESHIFT_03 must name a built checkout of release 0.3");
const n = await start(
  [
    "{create: jobs, fields: {due: {type: array, of: {text: string}}, done: {type: array, of: {text: string}}}}",
    "{add: jobs.due.photo, type: string}",
  ],
  { program: CONTROL ? BIN : `${process.env.SHAPESHIFT_03}/bin/shapeshift` },
);
const [ana, bo] = [await n.device("ana", 1), await n.device("bo", 2)];
await bo.s.jobs.create({ id: "j", due: [{ text: "Seal", photo: "seal.jpg" }], done: [] });
await n.settle();
const refused = await refusal(() =>
  ana.s.jobs.update("j", (job) => void job.done.push(job.due.pop())),
);
await ana.trySync(10_000);
await bo.sync();
const job = show(await n.record("jobs", "j", 2)),
  told = ana.told + bo.told + (await n.conflicts(2)).length;
finish(
  job.includes("seal.jpg") || told > 0 || !!refused,
  "the photo, a conflict that holds it, or an edit that waits",
  `${job}, with ${told} conflicts or rejections`,
);
