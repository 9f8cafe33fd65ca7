// Promised (docs/reference/erasure.md): an erasure returns once its own files are deleted. It need not wait for those of edits that keep arriving.
import assert from "node:assert/strict";
import { hash } from "node:crypto";
import { SPACE, story, World } from "./world.js";

const job = (op, id, set) => ({ op, collection: "jobs", id, set });
const fileAt = (w, bytes) => `${w.url}/v1/spaces/${SPACE}/files/${hash("sha256", bytes)}`;

async function upload(w, body) {
  const reply = await fetch(`${fileAt(w, body)}/upload?type=image/jpeg`, { method: "POST", body });
  return { photo: (await reply.json()).ref };
}

for (const isShared of [false, true])
  story(
    `an erasure ends while late edits name ${isShared ? "one photo" : "new photos"}`,
    async () => {
      const settings = ["--http-rate", "100000"];
      const w = await World.start([`{create: jobs, fields: {photo: file}}`], { settings });
      const shared = await upload(w, "shared");
      const own = await upload(w, "own");
      await w.post(1, [
        job("create", "1", {}),
        job("create", "2", own),
        job("create", "3", shared),
      ]);
      await w.http("records/jobs/1/erase?version=1", {});

      let [sent, isOver] = [0, false];
      const streams = Array.from({ length: 32 }, (_, i) => `writer-${i}`).map((writer) =>
        w.until(async () => {
          const set = isShared ? shared : await upload(w, `${writer} ${sent}`);
          await w.post(1, job("update", "1", set), { writer });
          sent++;
          return isOver;
        }),
      );
      await w.until(() => sent >= 64);
      const answer = await w.http("records/jobs/2/erase?version=1", {});
      const { ok } = await fetch(fileAt(w, "own"));
      isOver = true;
      await Promise.all(streams);
      assert.deepEqual(answer, { spaces: [SPACE] });
      assert.ok(!ok, "the photo can still be downloaded");
    },
  );
