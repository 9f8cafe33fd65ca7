// K3. It needs release 0.3, from $SHAPESHIFT_03. A wrong lens shows 2 m as 20, and Ana types 3. The version is rolled back
// with --amend under 0.3, and the node is then upgraded. CONTROL=1 runs today's release throughout.
import {
  A,
  BIN,
  CONTROL,
  command,
  admin,
  create,
  fine,
  finish,
  launch,
  keyFile,
  must,
  start,
  until,
  update,
} from "./lib/world.mjs";

must(process.env.SHAPESHIFT_03, "SHAPESHIFT_03 must name a built checkout of release 0.3");
const metres = (by) =>
  `{convert: jobs, from: [cable_cm], to: {cable_m: number}, up: {cable_m: cable_cm / ${by}}, down: {cable_cm: cable_m * ${by}}}`;
const n = await start(
  ["{create: jobs, fields: {cable_cm: {type: number, merge: sum}}}", metres("10.0")],
  { program: CONTROL ? BIN : `${process.env.SHAPESHIFT_03}/bin/shapeshift` },
);
await n.edit(1, create("jobs", "j", { cable_cm: 200 }));
const read = fine(await n.get("records/jobs/j", 2));
await n.edit(2, update("jobs", "j", { cable_m: 3 }, { base: { cable_m: read.json.cable_m } }), A, {
  writer: "ana",
  seen: read.headers.get("shapeshift-cursor"),
});
console.log(
  (await n.cli("migrate", "rollback", 2, "--amend", n.migration(2, metres("100.0")))).said,
);
await until(8000, async () => (await n.record("jobs", "j")).cable_cm !== 30);
await n.run.kill("SIGTERM");
launch([
  "serve",
  "--data",
  n.data,
  "--listen",
  `127.0.0.1:${n.port}`,
  "--shards",
  2,
  "--auth-key",
  keyFile,
]);
must(
  await until(40_000, async () => (await n.call("/readyz")).status === 200),
  "the upgraded node did not start",
);
const isWell = await until(
  15_000,
  async () => (await n.record("jobs", "j")).cable_cm === 300 || (await n.conflicts()).length,
);
console.log((await command(["migrate", "review", 2, "--url", n.url, "--token", admin])).said);
finish(
  isWell,
  "300 cm, or a conflict",
  `${(await n.record("jobs", "j")).cable_cm} cm, with ${(await n.conflicts()).length} conflicts`,
);
