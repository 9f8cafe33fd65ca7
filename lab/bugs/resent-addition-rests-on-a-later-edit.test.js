// Promised (docs/operations.md): an edit that a restore has lost is applied when it is sent again.
//
// Bo adds a tool to a job, and a restore loses that. His pending change to the tool brings it along. He sends the addition again
// while he is offline, and a second restore loses the change.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("an addition that is sent again adds its item after a second restore", async () => {
  const w = await World.start([
    `{create: jobs, fields: {tools: {type: array, of: {name: string, state: string}}}}`,
    `{alter: jobs.tools, type: list, key: name}`,
  ]);
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { tools: [] } });
  w.backup();
  const bo = await w.device(1);
  await bo.s.jobs.update("j", { tools: [{ name: "saw", state: "new" }] });
  await bo.sync();
  await bo.off().s.jobs.update("j", { tools: [{ name: "saw", state: "blunt" }] });
  await w.restore();
  await bo.sync();
  await bo.off().db.resend();
  await w.restore();
  await bo.sync();
  const [{ tools }, { rejected, setAside }] = [await w.get(1, "jobs", "j"), bo.db];
  const got = show({ tools, rejected: rejected.length, setAside: setAside.length });
  assert.ok(tools.length === 1 || rejected.length + setAside.length === 2, `got ${got}`);
});
