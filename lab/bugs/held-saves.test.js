// Promised (docs/reference/sdk.md): a restored form repeats nothing of its save. That holds for a held save whose note is blank too.
import assert from "node:assert/strict";
import { CLIENTS, copyOf, jobsWith } from "./form-users.js";
import { SPACE, story, World } from "./world.js";

const FIELDS = { notes: "string", list: "{type: list, of: {name: string}}" };

for (const [client, start] of Object.entries(CLIENTS))
  story(`a held save is not repeated after an erasure, in ${client}`, async () => {
    const w = await World.start([jobsWith(FIELDS, client)]);
    for (const id of ["j", "k"]) await w.post(1, { op: "create", collection: "jobs", id });
    const allow = "int(after.notes) > 0";
    w.publishRules(1, { name: "broken", collection: "jobs", on: "update", allow });
    const ana = await start(w);
    const shown = copyOf(await ana.read("j"));
    const save = async () => {
      const refusal = await ana.save(copyOf(shown), { notes: "Gate", list: [{ name: "Valve" }] });
      await ana.sync();
      return refusal;
    };
    await save();
    w.cli("erase", "record", SPACE, "jobs", "k", "--version", 1);
    await ana.sync();
    await ana.relaunch();
    assert.equal(await save(), "invalid");
    assert.equal(await ana.save(copyOf(shown), { notes: "7" }), undefined);
    w.publishRules(1);
    await w.until(() => ana.sync().then(async () => (await ana.rejected()).length === 0));
    assert.equal((await w.get(1, "jobs", "j")).list.length, 1, "it is doubled");
  });
