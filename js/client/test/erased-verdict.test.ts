// A barrier travels beside the edits, so it can be passed before one of them is rejected for an erased record.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { SPACE } from "./support/device.js";
import { connected, job, logged } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, pass, scripted, verdicts } from "./support/script.js";

test("synced() waits to hear which record of a rejected edit is erased", async () => {
  const schema = inline("{create: jobs, fields: {note: string}}");
  const { db, line } = await connected(scripted(), schema, memory());
  const ids = ["erased", "other"];
  await line.say(
    logged(
      schema,
      1,
      ids.map((id) => job(schema, CREATE, id, "note", "")),
    ),
  );
  await db.transact(SPACE, ({ jobs }) => ids.forEach((id) => jobs.update(id, { note: "secret" })));
  let isSynced = false;
  void db.synced().then(() => (isSynced = true));
  async function passBarrier() {
    await pass(1000);
    const { id } = line.sent("sync").at(-1);
    await line.say({ kind: "caughtUp", space: SPACE, cursor: 1 }, { kind: "synced", id });
    await pass(1000);
  }
  await passBarrier();
  await line.say(verdicts([{ rejections: [{ seq: 1, code: "record_erased", reason: "erased" }] }]));
  await passBarrier();
  expect(isSynced).toBe(false);

  const question = line.sent("erased").at(-1);
  await line.say({ ...question, records: question.records.filter(({ id }) => id === "erased") });
  await pass(1000);
  expect([isSynced, db.rejected[0].ops.map(({ set }) => set?.note)]).toEqual([
    true,
    [undefined, "secret"],
  ]);
});
