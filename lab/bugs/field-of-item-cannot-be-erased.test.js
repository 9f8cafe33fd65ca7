// Promised (docs/reference/erasure.md): a field that is removed, and that only retired versions show, can be erased. "Name it as some version had it."
import assert from "node:assert";
import { story, World } from "./world.js";

story("a field of an array's items can be erased", async () => {
  const w = await World.start([
    `{create: jobs, fields: {photos: {type: array, of: {url: string, caption: string}}}}`,
    `{extract: jobs.photos, into: photos, parent: job, key: url}`,
    `{remove: photos.caption}`,
  ]);
  for (const version of [1, 2]) w.cli("migrate", "retire", version);
  assert.doesNotThrow(() => w.cli("erase", "field", "photos.caption", "--version", 2));
});
