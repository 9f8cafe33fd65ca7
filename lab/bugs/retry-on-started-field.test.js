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

knownBug(
  "a write on top of a rejected one adds to the value that the field starts from",
  async () => {
    const w = await World.start([
      `{create: jobs, fields: {stock: int}}`,
      `{add: jobs.left, type: int, from: stock, merge: sum}`,
    ]);
    const [ana, bo] = [await w.device(2), await w.device(1)];
    await ana.s.jobs.create({ id: "j", stock: 44 });
    await ana.s.jobs.create({ id: "gone" });
    await w.settle();
    await ana.off().db.transact("g:s", ({ jobs }) => {
      jobs.update("j", { left: 50 });
      jobs.update("gone", { stock: 1 });
    });
    await ana.s.jobs.update("j", { left: 51 });
    await bo.s.jobs.delete("gone");
    await bo.sync();
    await w.settle();
    const { left } = await w.get(2, "jobs", "j");
    assert.ok(left === 45, `one more than 44 reads ${left}`);
  },
);
