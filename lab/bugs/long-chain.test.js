// Folders may be inside each other to any depth.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

const FOLDERS = `{create: folders, fields: {name: string, parent: {type: ref, to: folders, on_delete: cascade}}}`;
const folder = (n) => ({
  op: "create",
  collection: "folders",
  id: `${n}`,
  set: n ? { parent: `${n - 1}` } : {},
});

story("one request makes a chain of 8,000 folders, and a device hears of its delete", async () => {
  const w = await World.start([FOLDERS]);
  const ana = await w.device(1);
  const edits = [0, 1].map((n) => ({
    seq: n + 1,
    ops: Array.from({ length: 4000 }, (_, i) => folder(4000 * n + i)),
  }));
  const { verdicts } = await w.http("edits", { version: 1, writer: "bo", edits });
  assert.deepEqual(
    verdicts?.map(({ status }) => status),
    ["applied", "applied"],
  );
  await w.post(1, { op: "delete", collection: "folders", id: "0" });
  await ana.sync();
  assert.deepEqual([ana.s.folders.get("7999"), ana.db.conflicts], [undefined, []]);
});

story(
  "an edit is told of work that a colleague's delete hides only after one of its own ops",
  async () => {
    const w = await World.start([FOLDERS]);
    await w.post(1, [folder(0), folder(1), folder(2), { ...folder(0), id: "bin" }]);
    const ana = (await w.device(1)).off();
    await w.post(1, { op: "delete", collection: "folders", id: "bin" });
    await ana.transact(({ folders }) => {
      folders.update("2", { name: "Before" });
      folders.update("0", { parent: "bin" });
      folders.create({ id: "after", parent: "1" });
    });
    await ana.sync();
    assert.equal((await w.conflicts(1)).length, 2);
  },
);
