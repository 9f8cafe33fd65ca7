// A restore has lost a job, and a colleague sends it again. The verdict on an edit to it comes before the job does.

import { expect, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { connected, job, JOBS, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { close, CREATE, scripted, verdicts } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

async function restored() {
  const [schema, server] = [inline(JOBS), scripted()];
  const { db, jobs, line: first } = await connected(server, schema, memory());
  const create = job(schema, CREATE, "a", "hours", 10);
  await first.say(logged(schema, 1, [create]));
  await first.say(close("restored", { epoch: 2 }));
  async function connect() {
    const line = await server.accept();
    await line.welcome({ epoch: 2, schema });
    return line;
  }
  const line = await connect();
  await jobs.increment("a", "hours", 5);
  const log = [logged(schema, 2, [create]), { ...line.echo(line.runs[0], 3), revision: 1 }];
  return { db, line, connect, log, shown: () => [jobs.get("a")?.hours, db.pending.length] };
}

test("a job stays on show with its applied edit, although an earlier download lacks it", async () => {
  const { line, connect, log, shown } = await restored();
  await line.say(verdicts([{ through: 3 }]));
  await line.say(step({ cursor: 1 }));
  expect(shown()).toEqual([15, 0]);
  await line.level(1);
  const next = await connect();
  await next.say(step({ resume: "more", log: encodeServerFrames(log) }));
  await next.say(step({ first: false, cursor: 3 }));
  await next.level(3);
  expect([...shown(), next.closed]).toEqual([15, 0, false]);
});

test("an applied edit stays listed until the feed has brought back its job", async () => {
  const { line, log, shown } = await restored();
  await line.say(step({ cursor: 1 }));
  await line.say(verdicts([{ through: 3 }]));
  expect(shown()).toEqual([undefined, 1]);
  await line.say(...log);
  expect(shown()).toEqual([15, 0]);
});

test("the app is told of the restore before a lost job goes, and keeps the edit if nobody sends the job again", async () => {
  const { db, line, shown } = await restored();
  expect([db.details.restores, ...shown()]).toEqual([1, 15, 1]);
  await line.say(step({ cursor: 1 }));
  expect(shown()).toEqual([undefined, 1]);
  await line.say(verdicts([{ rejections: [{ seq: 1, code: "record_missing", reason: "lost" }] }]));
  expect(db.rejected).toMatchObject([{ code: "record_missing", ops: [{ id: "a" }] }]);
});
