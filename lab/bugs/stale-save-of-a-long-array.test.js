// Promised (docs/limits.md): an edit may take 1 MiB.
//
// A program saves a long array whose items a colleague has all changed. Each item of its base is compared with every other, in
// `recall` and `recognise`, and the space waits: for most of a minute, if there are 10,000.
import assert from "node:assert/strict";
import { knownBug, World } from "./world.js";

const route = (shift) => ({ route: Array.from({ length: 4000 }, (_, i) => ({ x: i + shift })) });

knownBug(
  "a stale save of a long array costs about what a fresh one does",
  /^the stale save took/,
  async () => {
    const w = await World.start([`{create: jobs, fields: {route: {type: array, of: {x: int}}}}`]);
    const job = { collection: "jobs", id: "j" };
    const used = async () => {
      const metrics = await (await fetch(`${w.url}/metrics`)).text();
      return Number(metrics.match(/^process_cpu_seconds_total (.*)/m)[1]);
    };
    /** Returns the node's CPU time, which depends little on what else the machine does. */
    const save = async (writer, shift) => {
      const ops = [{ op: "update", ...job, set: route(shift), base: route(0) }];
      const request = { version: 1, writer, edits: [{ seq: 1, ops }] };
      const before = await used();
      await w.until(async () => (await w.http("edits", request)).verdicts);
      return (await used()) - before;
    };
    await w.post(1, { op: "create", ...job, set: route(0) });
    const [fresh, stale] = [await save("ana", 1e5), await save("bo", 2e5)];
    assert.ok(stale < 8 * fresh, `the stale save took ${stale} s, and the fresh one ${fresh} s`);
  },
);
