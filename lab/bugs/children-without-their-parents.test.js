// Open bugs of records whose parent has gone, or was never named. docs/known-issues.md describes them.
import assert from "node:assert/strict";
import { knownBug, show, World } from "./world.js";

const op = (op, id, set) => ({ op, collection: "jobs", id, set });
const JOBS = "{create: jobs, fields: {title: string}}";

knownBug(
  "a late reading with no job is shown after an embed, or somebody is told",
  /nobody is told/,
  async () => {
    const w = await World.start([
      [JOBS, "{create: readings, fields: {text: string, job_id: string}}"],
    ]);
    await w.post(1, op("create", "j"));
    const ana = (await w.device(1)).off();
    await ana.s.readings.create({ id: "r", text: "9 bar" });
    w.publish(2, "{embed: readings, into: jobs.readings, parent: job_id}");
    await ana.sync();
    const isTold = ana.db.rejected.length + (await w.conflicts(2)).length > 0;
    assert(isTold || (await w.get(1, "readings", "r")), "the old version has lost it too");
    assert(
      isTold || show(await w.list(2, "jobs")).includes("9 bar"),
      "it is in no list, and nobody is told",
    );
  },
);
