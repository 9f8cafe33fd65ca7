// A device that follows both spaces of a moving record shows it throughout, even if it must download them afresh.
import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { SPACE, story, World } from "./world.js";

const create = (collection, id, set = {}) => ({ op: "create", collection, id, set });

story("a job shows in one of two spaces while they download", async () => {
  const spaces = [SPACE, "h:other"];
  const w = await World.start(["{create: jobs, fields: {title: string}}"]);
  for (const space of spaces) await w.post(1, create("jobs", space), { space, writer: space });
  const sue = (await w.device(1, spaces)).off();
  for (let i = 0; i < 8; i++) {
    const large = create("jobs", `large-${i}`, { title: randomBytes(200_000).toString("hex") });
    await w.post(1, large, { writer: SPACE });
  }
  // There is no gap in a round whose downloads happen to end together.
  for (let round = 0; round < 5; round++) {
    for (const [i, id] of spaces.entries()) {
      const [space, to] = (round + i) % 2 ? spaces.toReversed() : spaces;
      await w.http(`records/jobs/${id}/move?version=1`, { to }, { space });
    }
    w.backup();
    await w.restore(); // after which a device downloads every space
    const jobs = spaces.map((space) => sue.db.space(space).jobs);
    let gaps = 0;
    const look = () => (gaps += spaces.filter((id) => !jobs.some((all) => all.get(id))).length);
    for (const all of jobs) all.watch({}, look);
    await sue.sync();
    assert.equal(gaps, 0, "a job showed in neither space");
    sue.off();
  }
});

story("a job that moves while two spaces download shows throughout", async () => {
  const spaces = [SPACE, "h:other"];
  const w = await World.start(["{create: jobs, fields: {title: string}}"]);
  const ids = Array.from({ length: 300 }, (_, i) => `job-${i}`);
  const creates = ids.map((id) => create("jobs", id));
  await w.post(1, creates);
  await w.post(1, create("jobs", "there"), { space: spaces[1], writer: "other" });
  for (let i = 0; i < 8; i++)
    await w.post(1, create("jobs", `large-${i}`, { title: randomBytes(200_000).toString("hex") }));
  const sue = (await w.device(1, spaces)).off();
  const unmoved = [...ids];
  for (let round = 0; round < 3; round++) {
    w.backup();
    await w.restore(); // the small space's download then ends first
    const jobs = spaces.map((space) => sue.db.space(space).jobs);
    const missed = new Set();
    const look = () => ids.forEach((id) => jobs.some((all) => all.get(id)) || missed.add(id));
    sue.db.subscribe(look);
    for (const all of jobs) all.watchCount({}, look);
    let isSynced = false;
    const syncing = sue.sync().then(() => (isSynced = true));
    for (let left = 100; left > 0 && !isSynced; left--)
      await w.http(`records/jobs/${unmoved.pop()}/move?version=1`, { to: spaces[1] });
    await syncing;
    await sue.sync();
    assert.deepEqual([[...missed], jobs[1].count()], [[], 1 + ids.length - unmoved.length]);
    sue.off();
  }
});
