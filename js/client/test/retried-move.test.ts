// A queued move that the server refuses, and that its user retries. The server is scripted.

import { expect, test } from "vitest";
import { editing } from "./support/editing.js";
import { pass, verdicts } from "./support/script.js";

test.each(["too_large", "parted"])("after %s, a move stays with its fields", async (code) => {
  const { db, inspections, line } = await editing();
  await line.say(verdicts([{ through: 2 }]));
  await inspections.queueMove("a", "south:depot", { set: { notes: "Yours" } });
  await pass(1000);
  await line.say(verdicts([{ rejections: [{ seq: 2, code, reason: "no" }] }]));
  await db.rejected[0].retry();
  expect(db.pending).toMatchObject([{ ops: [{ set: { notes: "Yours" } }, { to: "south:depot" }] }]);
});
