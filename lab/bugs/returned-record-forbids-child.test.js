// Promised (docs/moves.md): if the record itself has come back, a late edit is applied.
//
// A tag moves away and back. Ana, offline all the while, puts it on a folder that has never moved. Both are in
// her own space, but her edit is rejected as forbidden.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug("a late edit may link a record that has come back to one that stayed", async () => {
  const w = await World.start([
    [
      `{create: folders}`,
      `{create: tags}`,
      `{create: taggings, fields: {folder: {type: ref, to: folders, on_delete: cascade}, tag: {type: ref, to: tags, on_delete: cascade}}}`,
    ],
  ]);
  const [ana, office] = [await w.device(1), await w.device(1, ["g:s", "g:other"])];
  await ana.s.folders.create({ id: "f" });
  await ana.s.tags.create({ id: "t" });
  await w.settle();
  const edit = await ana.off().s.taggings.create({ folder: "f", tag: "t" });
  await office.s.tags.move("t", "g:other");
  await office.db.space("g:other").tags.move("t", "g:s");
  await w.settle();
  const verdict = await edit.verdict;
  assert.ok(verdict.status === "applied", `the verdict is ${show(verdict)}`);
});
