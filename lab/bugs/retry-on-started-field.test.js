// Promised (docs/sdk.md): a rejected edit that is retried merges as it would have the first time.
//
// A new field starts from an old one, and merges. The first write to it is rejected, and its author retries it.
// Only the difference is then stored: 44 changed to 51 reads 7, and a text keeps only its new words.
import assert from "node:assert";
import fs from "node:fs";
import { join } from "node:path";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a retried write to a field that starts from another reads as it was written",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {stock: int, name: string}}`,
      [
        `{add: jobs.left, type: int, from: stock, merge: sum}`,
        `{add: jobs.label, type: string, from: name, merge: text}`,
      ],
    ]);
    const rules = (list) => {
      const file = join(w.dir, "rules.yaml");
      fs.writeFileSync(file, show({ version: 2, rules: list }));
      w.cli("rules", "publish", file);
    };
    const ana = await w.device(2);
    await ana.s.jobs.create({ id: "j", stock: 44, name: "Main valve" });
    await w.settle();
    rules([{ name: "frozen", collection: "jobs", allow: "id != 'j'" }]);
    await ana.s.jobs.update("j", { left: 51, label: "Main valve north" });
    await w.settle();
    rules([]);
    await ana.db.rejected[0].retry();
    await w.settle();
    const { left, label } = await w.get(2, "jobs", "j");
    assert.ok(left === 51 && label === "Main valve north", `it reads ${show({ left, label })}`);
  },
);
