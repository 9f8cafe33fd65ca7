// Promised (docs/promises.md, P12): a conflict is between two edits of which one's author had not seen the other.
//
// Ana reads a note and replaces it. A form then shows her pending value, and a rule refuses that edit.
// Before she has the verdict she saves the form with another note. She is told of a conflict with the first, which she had read.
import assert from "node:assert";
import fs from "node:fs";
import { join } from "node:path";
import { memory } from "../../js/client/dist/storage/memory.js";
import { knownBug, show, World } from "./world.js";

knownBug(
  "a form that showed a rejected write does not conflict with a value that its author had seen",
  async () => {
    const w = await World.start([
      [`{create: jobs, fields: {note: string}}`, `{create: photos, fields: {url: string}}`],
    ]);
    const rules = join(w.dir, "rules.yaml");
    fs.writeFileSync(
      rules,
      `{version: 1, rules: [{name: good, collection: jobs, on: update, allow: 'after.note != "bad"'}]}`,
    );
    w.cli("rules", "publish", rules);
    await w.post(1, { op: "create", collection: "jobs", id: "j", set: { note: "first" } });
    const ana = await w.device(1);

    // An edit of a version that is not published holds up her queue, and a copy of her device sends the edit behind it.
    // So the log tells her device of the refusal before any verdict does, as when an answer is lost.
    w.write(2, `{add: photos.rank, type: int}`);
    await ana.off().launch(await w.schema(2));
    await ana.db.space("g:other").photos.create({ id: "p", rank: 1 });
    await ana.launch(await w.schema(1));
    await ana.s.jobs.update("j", { note: "bad" });
    const form = ana.s.jobs.get("j");
    const copy = await w.device(1);
    await copy.db.close();
    copy.options.storage = memory();
    const [from, to] = [await ana.options.storage.open(), await copy.options.storage.open()];
    await to.commit(0, (await from.load()).rows);
    await Promise.all([from.close(), to.close()]);
    await copy.launch();
    await copy.db.pending[0].setAside();
    await copy.sync();
    ana.online = true;
    ana.db.reconnect();
    await new Promise((back) => ana.s.jobs.watchOne("j", (job) => job.note === "first" && back()));
    await ana.s.jobs.update(form, { ...form, note: "good" });
    await ana.db.pending[0].setAside();
    await ana.sync();
    const conflicts = await w.conflicts(1);
    assert.equal(
      conflicts.length,
      0,
      show(conflicts.map(({ lost, won }) => [lost.value, won.value])),
    );
  },
);
