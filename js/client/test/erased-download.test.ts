// A download tells of the erasures that the server's log no longer has.

import { expect, test } from "vitest";
import { ERASE } from "../src/lens/index.js";
import { memory } from "../src/storage/memory.js";
import { connected, job, JOBS, logged, step } from "./support/jobs.js";
import { inline } from "./support/schemas.js";
import { CREATE, effects, scripted } from "./support/script.js";
import { encodeServerFrames } from "./support/wire.js";

test("an erased field leaves the records that a download keeps, though its last step comes later", async () => {
  const [server, schema] = [scripted(), inline(JOBS)];
  const { jobs, line } = await connected(server, schema, memory());
  const create = job(schema, CREATE, "a", "status", "secret");
  await line.say(logged(schema, 1, [create]));
  expect(jobs.get("a").status).toBe("secret");

  const erasure = { kind: ERASE, op: 0, record: { table: create.writes[0].slot, id: "" } };
  const log = encodeServerFrames([{ ...effects(9, erasure), revision: 1 }]);
  await line.say(step({ keep: true, resume: "1" }));
  await line.say(step({ first: false, resume: "2", log, cursor: 8 }));
  await line.say(step({ first: false, cursor: 9 }));
  expect(jobs.get("a").status).toBe(null);
});
