// Promised (docs/sdk.md): a create whose id is taken on the other side of a partition is rejected, and leaves that record alone.
//
// Ana's create is rejected, and so is her change to it. A restore loses both rejections. Her retry of the change then reaches Bo's record.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("after a restore, a change to a rejected create spares the other record", async () => {
  const w = await World.start([
    `{create: extras, fields: {kind: string, value: string}}`,
    [`{partition: extras, into: alarms, where: 'kind == "alarm"'}`, `{remove: alarms.kind}`],
  ]);
  const [ana, bo] = [await w.device(2), await w.device(2)];
  await ana.off().s.extras.create({ id: "x", kind: "tag" });
  await ana.s.extras.update("x", { value: "red" });
  await bo.s.alarms.create({ id: "x" });
  await bo.sync();
  w.backup();
  await w.settle();
  await w.restore();
  await w.settle();
  await ana.db.rejected[1].retry();
  await w.settle();
  const [{ value }, conflicts] = [await w.get(2, "alarms", "x"), await w.conflicts(2)];
  assert.ok(
    !value || conflicts.length > 0,
    `the alarm's value is ${show(value)}, with no conflict`,
  );
});
