// A feed can bring a later edit before the verdict says that an earlier one lacked access. The server is scripted.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { SPACE } from "./support/device.js";
import { connected, job, JOBS, logged } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, pass, scripted, verdicts } from "./support/script.js";

const FORBIDDEN = { code: "forbidden", reason: `the token does not allow writing to ${SPACE}` };

test.for([
  ["awaits access", false],
  ["is left to the app if a later one was applied first", true],
])("a forbidden edit %s", async ([, isOvertaken]) => {
  const [schema, storage] = [inline(JOBS), memory()];
  const { jobs, line } = await connected(scripted(), schema, storage);
  await line.say(logged(schema, 1, [job(schema, CREATE, "a", "hours", 10)]));
  await line.level(1);
  await jobs.update("a", { status: "late" });
  await pass(100);
  const [run] = line.runs;
  await jobs.update("a", { status: "done" });
  if (isOvertaken) await line.say(line.echo({ ...run, seq: 2 }, 2));
  await line.say(verdicts([{ rejections: [{ seq: 1, count: 1, ...FORBIDDEN }] }]));
  const { rows } = await (await storage.open()).load();
  const [, , rejection] = rows.find(([bucket]) => bucket === "rejected");
  expect(!!rejection.awaitsAccess).toBe(!isOvertaken);
});
