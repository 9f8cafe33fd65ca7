// Promised (docs/cli.md): a record that exists throughout an export is there once, even if it moves between spaces.
//
// Before the export reaches a space, that trims its log, and then a job leaves it. The export needs the trimmed part, and breaks off.
import assert from "node:assert/strict";
import { randomBytes, randomUUID } from "node:crypto";
import { knownBug, SPACE, World } from "./world.js";

knownBug("an export outlasts a move out of a busy space", /^the export broke off/, async () => {
  const w = await World.start([`{create: jobs, fields: {notes: string}}`]);
  const create = (space, id, notes) =>
    w.post(
      1,
      { op: "create", collection: "jobs", id, set: { notes } },
      { space, writer: randomUUID() },
    );
  const fill = (space) => create(space, randomUUID(), randomBytes(250_000).toString("hex"));
  await create(SPACE, "moving");
  // These come first, and are more than the connection holds, so the export waits there until it is read.
  for (let i = 0; i < 80; i++) await fill(`g:a${i}`);
  const changes = `${w.url}/v1/spaces/${SPACE}/changes?version=1`;
  const page = await fetch(`${w.url}/v1/spaces/${SPACE}/records/jobs?version=1`);
  const sinceStart = `${changes}&after=${page.headers.get("shapeshift-cursor")}&limit=1`;
  const reply = await fetch(`${w.url}/v1/admin/export?version=1`, {
    headers: { "accept-encoding": "identity" },
  });

  await w.until(async () => {
    await fill(SPACE);
    const feed = await fetch(sinceStart);
    await feed.text();
    return feed.status === 410;
  });
  await w.http("records/jobs/moving/move?version=1", { to: "g:z" });
  const text = await reply.text().catch(() => assert.fail("the export broke off"));
  assert.equal(text.match(/"id":"moving"/g)?.length, 1);
});
