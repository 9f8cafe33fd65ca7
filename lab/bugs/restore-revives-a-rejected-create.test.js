// Promised (docs/sdk.md): edits that a restore has lost can be sent again.
//
// Ana's create is rejected, since Bo's record on the other side of a partition has its id. She hears so, and edits his record.
// A restore loses that edit. Sent again, it is taken for a change to the record that she had failed to create.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a lost edit is applied again although its author once tried to create its id",
  async () => {
    const w = await World.start([
      `{create: extras, fields: {kind: string, value: string}}`,
      [`{partition: extras, into: alarms, where: 'kind == "alarm"'}`, `{remove: alarms.kind}`],
    ]);
    const [ana, bo] = [await w.device(2), await w.device(2)];
    await ana.off().s.extras.create({ id: "x", kind: "tag" });
    await bo.s.alarms.create({ id: "x" });
    await bo.sync();
    await w.settle();
    w.backup();
    await ana.s.alarms.update("x", { value: "checked" });
    await w.settle();
    await w.restore();
    await w.settle();
    await ana.db.resend();
    await w.settle();
    const { value } = await w.get(2, "alarms", "x");
    assert.ok(value === "checked", `she has ${show(ana.db.rejected.map((edit) => edit.code))}`);
  },
);
