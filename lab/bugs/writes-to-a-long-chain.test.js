// Promised (P13): an edit that the server accepts does not stop other people's apps. A hostile crewmate builds
// a chain of 3,300 merged writes in one record, which is within its quota, and then sets the postcode 4,096
// times in one edit. Ana's device looks at the whole chain for each of those, and is blocked for seconds. The
// control is the same edit to a record that has no chain.
import assert from "node:assert";
import { knownBug, World } from "./world.js";

knownBug("many writes to a long chain cost a device no more than others", async () => {
  const w = await World.start([
    "{create: jobs, fields: {address: string}}",
    '{split: jobs.address, into: [street, city, postcode], separator: ", "}',
  ]);
  const ana = await w.device(1);
  for (const id of ["short", "long"])
    await ana.s.jobs.create({ id, address: "5 High St, Leeds, LS1" });
  await ana.sync();

  /** Returns the processor time, in milliseconds, that Ana's device takes to catch up with one edit. */
  async function catchUp(id, length, change) {
    ana.off();
    await w.post(
      2,
      Array.from({ length }, (_, i) => ({ op: "update", collection: "jobs", id, ...change(i) })),
    );
    const start = process.cpuUsage();
    await ana.sync();
    return Math.round(process.cpuUsage(start).user / 1000);
  }
  await catchUp("long", 3300, (i) => ({ set: { city: "xy"[i % 2] }, base: { city: "q" } }));
  const postcodes = (i) => ({ set: { postcode: `p${i}` } });
  const [short, long] = [
    await catchUp("short", 4096, postcodes),
    await catchUp("long", 4096, postcodes),
  ];
  assert.ok(
    long < 3 * short,
    `one edit took ${long} ms on a record with a chain, and ${short} ms on one without`,
  );
});
