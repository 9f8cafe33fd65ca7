// Promised (spec/device.md): a device that has synced keeps no value of an erased record.
import assert from "node:assert";
import { show, story, World } from "./world.js";

story("an edit that is made while an erasure is being stored loses its values", async () => {
  const w = await World.start(["{create: jobs, fields: {note: string}}"]);
  const ana = await w.device(1);
  for (const id of ["erased", "other"]) await ana.s.jobs.create({ id });
  const save = (s) => {
    s.jobs.update("erased", { note: "secret" });
    s.jobs.update("other", { note: "harmless" });
  };
  let saved;
  const adapter = ana.options.storage;
  ana.options.storage = {
    ...adapter,
    async open(...args) {
      const storage = await adapter.open(...args);
      const commit = storage.commit.bind(storage);
      storage.commit = (expected, writes, erases) => {
        if (erases) saved ??= ana.transact(save);
        return commit(expected, writes, erases);
      };
      return storage;
    },
  };
  await ana.launch();
  await ana.sync();

  await w.http("records/jobs/erased/erase?version=1", {});
  await w.until(() => !!saved);
  await saved;
  await ana.sync();
  assert.equal(ana.db.rejected[0].code, "record_erased");
  assert.match(show(ana.db.rejected[0].ops), /harmless/);
  assert.doesNotMatch(show(ana.db.rejected[0].ops), /secret/);
});
