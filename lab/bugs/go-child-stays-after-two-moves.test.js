// Promised (docs/moves.md): when a record leaves a space, so do the children that pending edits give it.
//
// Gus, offline with the Go client, gives a job a photo. The job moves twice. Until his edit has its verdict,
// his device shows the photo in the space that the job has only passed through.
import assert from "node:assert";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug(
  "the Go client shows no pending child in a space that its parent has passed through",
  async () => {
    const w = await World.start([
      [
        `{create: jobs, fields: {name: string}}`,
        `{create: photos, fields: {job: {type: ref, to: jobs, on_delete: cascade}}}`,
      ],
    ]);
    const spaces = [SPACE, "g:second", "g:third"];
    const create = (collection, id, set = {}) => ({ op: "create", collection, id, set });
    await w.post(1, create("jobs", "j"));
    const gus = await w.goDevice(1, spaces);
    await gus("sync");

    // An edit of a version that is not published holds up his queue, so that the news comes before the verdict.
    w.write(2, `{add: jobs.note, type: string}`);
    await gus("open", { version: 2 });
    await gus("edit", { ops: [create("jobs", "other")] });
    await gus("open", { version: 1 });
    await gus("edit", {
      ops: [
        { op: "update", collection: "jobs", id: "j", set: { name: "x" } },
        create("photos", "p", { job: "j" }),
      ],
    });
    await gus("connect");
    const shows = async (space) =>
      (await gus("list", { space, collections: ["jobs"], prefix: "j" })).jobs?.length;
    for (const [from, to] of [spaces, spaces.slice(1)]) {
      await w.http("records/jobs/j/move?version=1", { to }, { space: from });
      while ((await shows(from)) || !(await shows(to)));
    }
    for (const space of spaces) {
      const { jobs, photos } = await gus("list", {
        space,
        collections: ["jobs", "photos"],
        prefix: "j",
      });
      assert.ok(jobs?.length || !photos?.length, `${space} shows ${show(photos)} without its job`);
    }
  },
);
