// Promised (P2, P12, P6): an acknowledged write shows in every later read, unless a later one supersedes it, and
// a race is a conflict.
//
// This is the cookbook's "Child rows become a field". An old app adds the current row, and a new app, offline,
// sets the field. The new app's write is the later one, but its version shows the old app's value, with no conflict.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

for (const before of [null, "York"])
  knownBug(
    `a write to an unwrapped field shows, or is a conflict, if the field was ${before}`,
    async () => {
      const w = await World.start([
        [
          `{create: users}`,
          `{create: postings, fields: {user: string, facility: string, current: bool}}`,
        ],
        [
          `{embed: postings, into: users, parent: user}`,
          `{filter: users.postings, where: current == true}`,
          `{unwrap: users.postings, field: facility, into: facility}`,
        ],
      ]);
      const [old, ana] = [await w.device(1), await w.device(2)];
      await old.s.users.create({ id: "u" });
      if (before)
        await old.s.postings.create({ id: "a", user: "u", facility: before, current: true });
      await w.settle();
      await ana.off().s.users.update("u", { facility: "Hull" });
      if (before) await old.s.postings.update("a", { current: false });
      await old.s.postings.create({ id: "b", user: "u", facility: "Bath", current: true });
      await old.sync();
      await w.settle();
      const got = ana.s.users.get("u");
      const told = ana.db.conflicts.length + ana.db.rejected.length;
      assert.ok(got.facility === "Hull" || told > 0, `Ana wrote Hull last, and reads ${show(got)}`);
    },
  );
