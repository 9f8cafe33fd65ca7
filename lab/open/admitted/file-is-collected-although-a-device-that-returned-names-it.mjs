// Written by a model. A tablet returns from a long absence and syncs, and its node is killed at once. It again stays away for longer than the retention, which is 4 s here, and the office
// replaces a job's photo. Offline, the tablet copies the old photo to another job. The edit is applied, but its file is gone. CONTROL=1 kills the node 1.5 s later.
// The kill must come before the node's next batch of sightings, so on a busy machine it shows in about half of its runs.
import crypto from "node:crypto";
import {
  A,
  CONTROL,
  create,
  fine,
  finish,
  must,
  sleep,
  start,
  until,
  update,
} from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {photo: file, title: string}}"], {
    flags: ["--retention", "4s"],
  }),
  files = `/v1/spaces/${A}/files`;
await n.edit(1, create("jobs", "first", {}));
const ana = await n.device("ana", 1, [A]);
await ana.trySync();
ana.db.disconnect();
await sleep(5000);
const bytes = Buffer.from("The only photo"),
  hash = crypto.createHash("sha256").update(bytes).digest("hex");
const { ref } = fine(await n.call(`${files}/${hash}/upload?type=text/plain`, bytes)).json;
await n.edit(1, create("jobs", "j", { photo: ref }));
await ana.trySync();
await (CONTROL && sleep(1500));
await n.kill();
ana.db.disconnect();
await n.serve();
await ana.s.jobs.create({ id: "copy", photo: ana.s.jobs.get("j").photo });
await n.edit(1, update("jobs", "j", { photo: null }));
const status = async () => (await n.call(`${files}/${hash}`)).status;
await until(
  45_000,
  async () => (
    await n.edit(1, create("jobs", "other", { title: `${Date.now()}` })),
    await sleep(1000),
    (await status()) === 404
  ),
);
await ana.trySync(15_000);
must((await n.record("jobs", "copy"))?.photo, "her edit was not applied");
const last = await status();
finish(
  last === 200,
  "the file that her job names",
  `the status ${last}, and ${ana.told} entries on her tablet`,
);
