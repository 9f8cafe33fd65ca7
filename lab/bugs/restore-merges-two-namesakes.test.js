// Promised (docs/moves.md): a record that takes the id of one that has left is another record, and the edits to one reach no other.
//
// Ana creates a job, and the office moves it. She sees it go, and gives its id to a second job. A restore loses all of that, and
// both creates are sent again. The id can now hold only one of the jobs, so the other's create must be rejected and kept.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

for (const secondIsPending of [false, true])
  knownBug(
    `after a restore, two jobs that have had one id stay apart, if the second was ${secondIsPending ? "pending" : "applied"}`,
    async () => {
      const w = await World.start([`{create: jobs, fields: {title: string, notes: string}}`]);
      await w.post(1, { op: "create", collection: "jobs", id: "other" });
      const ana = await w.device(1);
      w.backup();
      await ana.s.jobs.create({ id: "j", title: "Pump", notes: "Leaks" });
      await ana.sync();
      await w.http("records/jobs/j/move?version=1", { to: "g:other" });
      await ana.sync();
      if (secondIsPending) ana.off();
      await ana.s.jobs.create({ id: "j", title: "Valve", notes: "Stuck" });
      if (!secondIsPending) await ana.sync();
      await w.restore();
      await ana.sync();
      await ana.db.resend();
      await ana.sync();
      const [codes, { title }] = [ana.db.rejected.map((x) => x.code), await w.get(1, "jobs", "j")];
      const got = show({ codes, title, conflicts: (await w.conflicts(1)).length });
      assert.deepEqual([codes, title], [["id_taken"], secondIsPending ? "Valve" : "Pump"], got);
    },
  );
