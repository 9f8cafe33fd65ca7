// Promised (docs/http.md): a conflict has the collection and the id of its record.
//
// Ana and Bo write one field of a record whose collection a migration has made. The app wants to show them that record.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

const STEPS = {
  "an entity": [
    `{extract: calls, key: who, into: people, reference: person}`,
    `{add: people.minutes, type: int}`,
  ],
  "a union": `{union: [calls, visits], into: people, by: kind}`,
  "an array's item": `{extract: calls.guests, into: people, parent: call_id}`,
};

for (const [kind, steps] of Object.entries(STEPS)) {
  knownBug(`a conflict over ${kind} names a collection that the app has`, async () => {
    const fields = `{who: string, minutes: int, guests: {type: array, of: {minutes: int}}}`;
    const w = await World.start([
      ["calls", "visits"].map((name) => `{create: ${name}, fields: ${fields}}`),
      steps,
    ]);
    const set = { who: "Cy", guests: [{ minutes: 0 }] };
    await w.post(1, { op: "create", collection: "calls", id: "c", set });
    const [ana, bo] = [await w.device(2), await w.device(2)];
    const [{ id }] = ana.s.people.list();
    for (const [minutes, device] of [ana.off(), bo.off()].entries())
      await device.s.people.update(id, { minutes: minutes + 1 });
    await w.settle();
    const [{ collection }] = ana.db.conflicts;
    assert.ok(ana.s[collection], `it names ${collection}`);
  });
}
