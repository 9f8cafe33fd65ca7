// Promised (docs/moves.md): a device shows one copy of a moved record, and shows it with all of its own edits.
//
// Ana adds a photo to a job that has moved, and then corrects its caption. The addition lands in the new space. The job comes back
// and leaves again, and her device hears of that only from the first space. Its copy in the new space then loses her correction.
import assert from "node:assert";
import { knownBug, SPACE, World } from "./world.js";

knownBug("a pending change stays on a child in the space where that was created", async () => {
  const w = await World.start([
    [
      `{create: jobs, fields: {name: string}}`,
      `{create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}`,
    ],
  ]);
  const OTHER = "g:other";
  const create = (id) => w.post(1, { op: "create", collection: "jobs", id, set: {} });
  const move = (space, to) => w.http("records/jobs/j/move?version=1", { to }, { space });
  await create("j");
  const ana = await w.device(1, [SPACE, OTHER]);
  const shown = (space, id) =>
    new Promise((come) => ana.db.space(space).jobs.watchOne(id, (job) => job && come()));

  // An edit of a version that is not published holds up her queue, so that the correction stays pending.
  await ana.off().s.photos.create({ id: "p", job: "j", caption: "Vlave" });
  w.write(2, `{add: jobs.note, type: string}`);
  await ana.launch(await w.schema(2));
  await ana.s.jobs.create({ id: "other", note: "urgent" });
  await ana.launch(await w.schema(1));
  await ana.s.photos.update("p", { caption: "Valve" });
  await move(SPACE, OTHER);
  const { verdict } = ana.db.pending[0];
  ana.online = true;
  ana.db.reconnect();
  await verdict;
  await w.post(
    1,
    { op: "create", collection: "jobs", id: "later", set: {} },
    { space: OTHER, writer: "yard" },
  );
  await shown(OTHER, "later");
  await shown(OTHER, "j");

  // To stop following the new space stands for a feed that lags.
  ana.options.spaces = [SPACE];
  await ana.off().launch();
  await move(OTHER, SPACE);
  await move(SPACE, "g:third");
  await create("last");
  ana.online = true;
  ana.db.reconnect();
  await shown(SPACE, "last");
  assert.notEqual(ana.db.space(OTHER).photos.get("p")?.caption, "Vlave", "her correction has gone");
});
