// Promised (docs/promises.md): an edit is applied whole or not at all, unless moves have divided its records among spaces.
//
// While Ana is offline, a job goes to another space and comes back, and the office deletes one of its parts. The cluster is
// restored from a backup that lacks nothing. Between that news and her download, Ana gives the job a new part, and then changes
// both parts in one edit.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug(
  "after a restore, an edit below a record that has come back is decided whole",
  async () => {
    const w = await World.start([
      [
        `{create: jobs, fields: {title: string}}`,
        `{create: parts, fields: {notes: string, job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    await w.post(1, [
      { op: "create", collection: "jobs", id: "j", set: { title: "Pump" } },
      { op: "create", collection: "parts", id: "old", set: { job: "j" } },
    ]);
    const ana = await w.device(1);
    ana.off();
    await w.http("records/jobs/j/move?version=1", { to: "g:other" });
    await w.http("records/jobs/j/move?version=1", { to: SPACE }, { space: "g:other" });
    await w.post(1, { op: "delete", collection: "parts", id: "old" });
    w.backup();
    await w.restore();
    await w.quarantine(SPACE, true); // It holds up the download.
    const heard = new Promise((resolve) =>
      ana.db.subscribe(() => ana.db.details.restores > 0 && resolve()),
    );
    ana.on();
    await heard;
    await ana.s.parts.create({ id: "new", job: "j" });
    await ana.db.transact(SPACE, ({ parts }) => {
      for (const id of ["new", "old"]) parts.update(id, { notes: "Leaks" });
    });
    await w.quarantine(SPACE, false);
    await ana.sync();
    const [codes, { notes }] = [ana.db.rejected.map((x) => x.code), await w.get(1, "parts", "new")];
    assert.deepEqual([codes, notes], [["record_deleted"], null], `got ${show({ codes, notes })}`);
  },
);
