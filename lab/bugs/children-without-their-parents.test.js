// Promised: an old app's work is not lost from sight without a word, even if the newest version has no place for it.
import assert from "node:assert/strict";
import { show, story, World } from "./world.js";

story(
  "whoever creates a reading with no job after an embed is told, until it has one",
  async () => {
    const w = await World.start([
      [
        "{create: jobs, fields: {title: string}}",
        "{create: readings, fields: {text: string, job_id: string}}",
      ],
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j" });
    const ana = (await w.device(1)).off();
    await ana.s.readings.create({ id: "placed", text: "1 bar", job_id: "j" });
    for (const id of ["kept", "r", "gone"]) await ana.s.readings.create({ id, text: "8 bar" });
    await ana.s.readings.update("r", { text: "9 bar" });
    await ana.s.readings.delete("gone");
    w.publish(2, "{embed: readings, into: jobs.readings, parent: job_id}");
    await ana.sync();
    const told = ana.db.conflicts.map(({ id, fields }) => `${id} ${fields}`);
    assert.deepEqual(told.toSorted(), ["kept job_id", "r job_id"]);
    assert.equal((await w.conflicts(2)).length, 2);

    await ana.db.conflicts.find(({ id }) => id === "kept").keep("lost");
    await ana.s.readings.update("r", { job_id: "j" });
    await ana.sync();
    assert.deepEqual([...ana.db.conflicts, ...ana.db.rejected, ...(await w.conflicts(1))], []);
    assert.match(show(await w.list(2, "jobs")), /9 bar/);
    assert.equal((await w.get(1, "readings", "kept")).text, "8 bar");
  },
);
