// Promised (docs/cli.md): a record that exists throughout an export is there once, even if it moves between spaces.
//
// While the export waits for its reader, a space trims its log, and then a job leaves it. The export needs the trimmed part, and breaks off.
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { knownBug, SPACE, World } from "./world.js";

knownBug("an export outlasts a move out of a busy space", /^the export broke off/, async () => {
  const w = await World.start([`{create: jobs, fields: {notes: string}}`]);
  const create = (id, notes) => w.post(1, { op: "create", collection: "jobs", id, set: { notes } });
  const fill = () => create(randomUUID(), randomBytes(250_000).toString("hex"));
  await create("moving");
  // This is more than the connection holds, so the export waits until it is read.
  for (let i = 0; i < 120; i++) await fill();
  const reply = await fetch(`${w.url}/v1/admin/export?version=1`, {
    headers: { "accept-encoding": "identity" },
  });

  await fill();
  const changes = `${w.url}/v1/spaces/${SPACE}/changes?version=1`;
  const page = await fetch(`${w.url}/v1/spaces/${SPACE}/records/jobs?version=1&limit=1`);
  const sinceStart = `${changes}&after=${page.headers.get("shapeshift-cursor")}&limit=1`;
  await w.until(async () => {
    await fill();
    const feed = await fetch(sinceStart);
    await feed.text();
    return feed.status === 410;
  });
  await w.http("records/jobs/moving/move?version=1", { to: "g:z" });
  assert.equal(await w.get(1, "jobs", "moving"), undefined);
  const text = await reply.text().catch(() => assert.fail("the export broke off"));
  assert.equal(text.match(/"id":"moving"/g)?.length, 1);
});
