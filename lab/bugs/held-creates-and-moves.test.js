// Promised: an edit on top of a held one waits for it, and their job waits for both before it moves.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

story("a save on top of a held new entry is applied before its job moves", async () => {
  const w = await World.start(
    [
      "{create: jobs, fields: {title: string, status: string, note: string, items: {type: list, of: {name: string}}}}",
    ],
    { auth: true },
  );
  await w.post(1, { op: "create", collection: "jobs", id: "j", set: { title: "Valve" } });
  const allow = "int(after.title) > 0";
  w.publishRules(1, {
    name: "broken",
    collection: "jobs",
    on: "update",
    fields: ["status"],
    allow,
  });
  const ana = (await w.device(1, undefined, w.token("ana", "--write", "*"))).off();
  await ana.s.jobs.update("j", { status: "open", items: [{ id: "e", name: "wrong valve" }] });
  await ana.block();
  await ana.s.jobs.update("j", { note: "no valve needed", items: [] });
  ana.on();
  await w.until(() => ana.db.rejected.length > 0);
  const move = () => w.http("records/jobs/j/move?version=1", { to: "south:b" });
  assert.equal((await move()).code, "rule_undecided");
  await ana.unblock();
  await ana.sync();
  assert.deepEqual(
    ana.db.rejected.map(({ code }) => code),
    ["rule_undecided", "rule_undecided"],
  );

  w.publishRules(1);
  const read = () => w.http("records/jobs/j?version=1", undefined, { space: "south:b" });
  await w.until(async () => (await move()).to);
  const { status, note, items } = await read();
  assert.deepEqual([status, note, items], ["open", "no valve needed", []]);
});
