// Saves that a restore leaves held, and what their users see once those are applied.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const job = { collection: "jobs", id: "j" };

for (const isDismissed of [false, true])
  story(
    `a retry that returns opens its conflict again, which its user ${isDismissed ? "has dismissed" : "lists"}`,
    async () => {
      const w = await World.start([
        "{create: jobs, fields: {city: string, status: string, permit: bool}}",
      ]);
      const rule = { name: "permit", collection: "jobs", on: "update", fields: ["status"] };
      w.publishRules(1, { ...rule, allow: "after.permit == true" });
      await w.post(1, { op: "create", ...job, set: { city: "Leeds" } });
      const [di, bo] = [await w.device(1), await w.device(1)];
      await di.s.jobs.update("j", { city: "York", status: "closed" });
      await di.sync();
      await di.s.jobs.update("j", { city: "Hull" });
      await di.sync();
      w.backup();
      await bo.s.jobs.update("j", { permit: true });
      await w.settle();
      await di.db.rejected[0].retry();
      await w.settle();
      if (isDismissed) await di.db.conflicts[0].dismiss();

      bo.off();
      await w.restore();
      await di.sync();
      assert.equal(di.s.jobs.get("j").city, "Hull");
      await bo.sync();
      await w.until(() => di.s.jobs.get("j").city === "York");
      await di.sync();
      assert.match(JSON.stringify((await w.conflicts(1))[0].lost), /Hull/);
      assert.equal(di.db.conflicts.length, isDismissed ? 0 : 1);
    },
  );
