// Pending additions to a sum that still follows its formula. The server is scripted.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { launch } from "./support/device.js";
import { connected, job, JOBS, logged } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, scripted, UPDATE, verdicts } from "./support/script.js";

/** The formula gives 60, to which the device has added 4 and then 1. */
async function adding() {
  const schema = inline(JOBS, "{add: jobs.spare, type: int, from: hours, merge: sum}");
  const storage = memory();
  const { db, jobs, line } = await connected(scripted(), schema, storage);
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "hours", 60)]));
  await jobs.update("a", { spare: 64 });
  await jobs.update("a", { spare: 65 });
  return { db, jobs, line, schema, storage };
}

test("a rejected addition leaves the figure, even after a relaunch", async () => {
  const { db, jobs, line, schema, storage } = await adding();
  const rejections = [{ seq: 1, code: "rule_refused", reason: "no" }];
  await line.say(verdicts([{ through: 5, rejections }]));
  expect(jobs.get("a").spare).toBe(61);
  await db.close();
  expect((await launch(1, { schema, storage })).jobs.get("a").spare).toBe(61);
});

test("so does one that is rejected while a form shows it", async () => {
  const { jobs, line } = await adding();
  const form = jobs.get("a");
  const refusal = verdicts([
    { rejections: [{ seq: 1, count: 2, code: "rule_refused", reason: "no" }] },
  ]);
  for (let i = 0; i < line.sent("push").length; i++) await line.say(refusal);
  expect(jobs.get("a").spare).toBe(60);
  await jobs.update(form, { ...form, spare: 67 });
  expect(jobs.get("a").spare).toBe(62);
});

test("the additions end the formula, as they will on the server", async () => {
  const { jobs, line, schema } = await adding();
  await line.say(logged(schema, 2, [job(schema, UPDATE, "a", "hours", 70)]));
  expect(jobs.get("a")).toMatchObject({ hours: 70, spare: 65 });
});
