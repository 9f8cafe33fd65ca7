// Promised (docs/reference/http.md): a conflict has the collection and the id of its record.
//
// Ana and Bo each change two items of an extracted array in one edit. The app wants to show them those records.
import assert from "node:assert";
import { story, World } from "./world.js";

story("a conflict over two items names a collection that the app has", async () => {
  const w = await World.start([
    `{create: calls, fields: {guests: {type: array, of: {name: string, minutes: int}}}}`,
    `{extract: calls.guests, into: people, parent: call_id, key: name}`,
  ]);
  const guests = (minutes) => ["Cy", "Di"].map((name) => ({ name, minutes }));
  await w.post(1, { op: "create", collection: "calls", id: "c", set: { guests: guests(0) } });
  const [ana, bo] = [await w.device(1), await w.device(1)];
  for (const [minutes, device] of [ana.off(), bo.off()].entries())
    await device.s.calls.update("c", { guests: guests(minutes + 1) });
  await w.settle();
  await ana.launch(await w.schema(2));
  const [{ collection }] = ana.db.conflicts;
  assert.ok(ana.s[collection], `it names ${collection}`);
});
