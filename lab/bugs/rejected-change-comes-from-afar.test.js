// Promised (lab/promises/PROMISES.md, P3 and D5): a rejected edit has no effect.
//
// While Ana is offline, she adds a part, changes its quantity, and then changes its bin. The first two edits also write a job that
// the office has deleted, and are rejected. The third brings the part along. The server takes the rejected quantity out of it, unless
// the two edits are decided in different spaces, or write different forms of the array.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

for (const event of ["the job has moved", "the app is upgraded"])
  knownBug(`a rejected change does not come along with its item if ${event}`, async () => {
    const w = await World.start([
      `{create: jobs, fields: {title: string, parts: {type: array, of: {sku: string, qty: int, bin: string}}}}`,
      `{alter: jobs.parts, type: list, key: sku}`,
    ]);
    const create = (id) => ({ op: "create", collection: "jobs", id, set: { parts: [] } });
    await w.post(1, [create("j"), create("gone")]);
    const ana = (await w.device(1)).off();
    await w.post(1, { op: "delete", collection: "jobs", id: "gone" });
    const write = (change, isRejected) =>
      ana.db.transact(SPACE, ({ jobs }) => {
        jobs.update("j", { parts: [{ ...jobs.get("j").parts[0], ...change }] });
        if (isRejected) jobs.update("gone", { title: show(change) });
      });
    await write({ sku: "saw", qty: 1, bin: "A" }, true);
    await write({ qty: 7 }, true);
    const space = event === "the job has moved" ? "g:other" : SPACE;
    if (space !== SPACE) await (await w.device(1)).s.jobs.move("j", space);
    if (event === "the app is upgraded") await ana.launch(await w.schema(2));
    await write({ bin: "B" });
    await ana.sync();
    const { parts } = await w.http("records/jobs/j?version=1", undefined, { space });
    assert.notEqual(parts[0]?.qty, 7, show({ parts, rejected: ana.db.rejected.length }));
  });
