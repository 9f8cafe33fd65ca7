// A store that a later release has written is refused, and left as it was.

import { expect, test } from "vitest";
import { open } from "../src/index.js";
import { memory } from "../src/storage/memory.js";
import { FORMAT } from "../src/store/layout.js";
import { launch } from "./support/device.js";
import { fernhollow } from "./support/schemas.js";

async function contentsOf(storage) {
  const opened = await storage.open();
  return opened.load().finally(() => opened.close());
}

async function change(storage, ...writes) {
  const opened = await storage.open();
  await opened.commit((await opened.load()).revision, writes);
  await opened.close();
}

async function mustRefuse(storage, words) {
  const before = await contentsOf(storage);
  const refusal = { code: "upgrade_required", message: expect.stringContaining(words) };
  await expect(open({ schema: fernhollow(1), storage })).rejects.toMatchObject(refusal);
  expect(await contentsOf(storage)).toEqual(before);
}

test("a later SDK's store is refused", async () => {
  const storage = memory();
  await (await launch(1, { storage })).db.close();
  await change(storage, ["device", "", { format: FORMAT + 1 }]);
  await mustRefuse(storage, "a later SDK");
});
