// Promised (P12): a conflict shows what each side wrote.
//
// Ana, Bo and Cy each set one value of an item while offline, and sync in that order.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("the conflicts that Ana has lost show her own value", async () => {
  const w = await World.start([
    `{create: calls, fields: {guests: {type: array, of: {name: string, minutes: int}}}}`,
    `{extract: calls.guests, into: guests, parent: call_id, key: name}`,
  ]);
  const set = { guests: ["Di", "Ed"].map((name) => ({ name, minutes: 0 })) };
  await w.post(1, { op: "create", collection: "calls", id: "c", set });
  const devices = [await w.device(2), await w.device(2), await w.device(2)];
  const [ana] = devices;
  const [{ id }] = ana.s.guests.list();
  for (const [i, device] of devices.entries())
    await device.off().s.guests.update(id, { minutes: i + 1 });
  await w.settle();
  const lost = new Set(ana.db.conflicts.map(({ lost }) => lost.set.minutes));
  assert.deepEqual([...lost], [1], "she is told that she wrote Bo's value");
});
