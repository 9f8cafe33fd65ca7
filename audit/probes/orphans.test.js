// What an `embed` hides is kept, shown at other versions, and back once it has a parent.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Bench, SPACE, assertShows, create, update } from "./bench.js";

const MIGRATIONS = [
  `- {create: jobs, fields: {title: string}}
- {create: visits, fields: {job_id: string, note: string, photos: {type: list, of: {url: string}}}}`,
  "- {embed: visits, into: jobs.visits, parent: job_id}",
  "- {extract: jobs.visits.photos, into: photos, parent: visit_id}",
];

for (const [name, link] of [
  ["is null", null],
  ["does not exist", "later"],
]) {
  test(`writes to a record whose parent ${name} are hidden by an embed, and kept`, async (t) => {
    const bench = await Bench.start(t);
    bench.migrations = `${bench.dir}/files`;
    for (const [i, steps] of MIGRATIONS.entries())
      bench.file(`${i + 1}.yaml`, `version: ${i + 1}\nsteps:\n${steps}\n`);
    await bench.must("migrate", "publish", bench.migrations);
    const old = await bench.device("upgraded", 1, { connect: false });
    await old.space(SPACE).visits.create({ id: "v", job_id: link, note: "offline" });
    await old.close();

    const db = await bench.device("upgraded", 3);
    const { jobs, photos } = db.space(SPACE);
    await db.synced();
    const { verdict } = await photos.create({ id: "p", visit_id: "v", url: "a.jpg" });
    assert.deepEqual(await verdict, { status: "applied" });
    await db.synced();
    assert.deepEqual([jobs.list(), photos.list(), db.rejected], [[], [], []]);
    assert.equal((await bench.get("records/photos/p?version=3")).status, 404);
    const kept = { note: "offline", photos: [{ id: "p", url: "a.jpg" }] };
    assertShows(await bench.read(1, "visits", "v"), kept);

    const adoption = link ? [] : [update("visits", "v", { job_id: "later" })];
    await bench.write(1, create("jobs", "later", {}), ...adoption);
    await db.synced();
    assert.deepEqual(jobs.get("later").visits, [{ id: "v", note: "offline" }]);
    assert.deepEqual(photos.list(), [{ id: "p", url: "a.jpg", visit_id: "v" }]);
    assertShows((await bench.read(2, "jobs", "later")).visits[0], kept);
  });
}
