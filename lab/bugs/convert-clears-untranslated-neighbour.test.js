// Promised (P4): a write changes nothing that its version cannot see. docs/migrations.md: if an expression fails,
// the versions that can show the text still do.
//
// One convert turns two texts into numbers. The width does not translate. A new app writes only the height,
// and the old app's width is gone, with no conflict.
import assert from "node:assert";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a write to one field of a convert keeps the text of another that is untranslated",
  async () => {
    const w = await World.start([
      `{create: pipes, fields: {width: string, height: string}}`,
      {
        convert: "pipes",
        from: ["width", "height"],
        to: { width: "number", height: "number" },
        up: { width: "double(width)", height: "double(height)" },
        down: { width: "string(width)", height: "string(height)" },
      },
    ]);
    const [old, current] = [await w.device(1), await w.device(2)];
    await old.s.pipes.create({ id: "p", width: "about 3", height: "2" });
    await w.settle();
    await current.s.pipes.update("p", { height: 5 });
    await w.settle();
    const got = await w.get(1, "pipes", "p");
    assert.ok(
      got.width === "about 3" || old.db.conflicts.length > 0,
      `version 1 reads ${show(got)}`,
    );
  },
);
