// Promised (lab/promises/PROMISES.md, P3 and D5): a rejected edit has no effect.
//
// While Ana is offline, she adds a part, changes its quantity, and then changes its bin. A rule refuses the first two edits.
// The third must bring nothing of them along, even in another space or in another form of the array, and Ana must be told.
import assert from "node:assert";
import { show, SPACE, story, World } from "./world.js";

for (const event of ["the job has moved", "the app is upgraded"])
  story(`a rejected change does not come along with its item if ${event}`, async () => {
    const w = await World.start([
      `{create: jobs, fields: {title: string, parts: {type: array, of: {sku: string, qty: int, bin: string}}}}`,
      `{alter: jobs.parts, type: list, key: sku}`,
    ]);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { parts: [] } });
    const ana = (await w.device(1)).off();
    w.publishRules(1, { name: "sane", collection: "jobs", valid: `!title.startsWith("{")` });
    const write = (change, isRejected) =>
      ana.db.transact(SPACE, ({ jobs }) => {
        jobs.update("j", { parts: [{ ...jobs.get("j").parts[0], ...change }] });
        if (isRejected) jobs.update("j", { title: show(change) });
      });
    await write({ sku: "saw", qty: 1, bin: "A" }, true);
    await write({ qty: 7 }, true);
    const space = event === "the job has moved" ? "g:other" : SPACE;
    if (space !== SPACE) await (await w.device(1)).s.jobs.move("j", space);
    if (event === "the app is upgraded") await ana.launch(await w.schema(2));
    await write({ bin: "B" });
    await ana.sync();
    const { parts } = await w.http("records/jobs/j?version=1", undefined, { space });
    assert.deepEqual(parts, []);
    assert.deepEqual(
      ana.db.rejected.map(({ code }) => code),
      ["rule_refused", "rule_refused"],
    );
    const { conflicts } = await w.http("conflicts?version=1", undefined, { space });
    assert.deepEqual(
      conflicts.map(({ lost }) => lost.set.parts[0].bin),
      ["B"],
    );
  });
