// Promised (docs/sdk.md): a restored form repeats nothing of its save. It still does if the device has no trace of that save.
import assert from "node:assert/strict";
import { CLIENTS, copyOf, jobsWith } from "./form-users.js";
import { knownBug, SPACE, World } from "./world.js";

const FIELDS = { notes: "string", list: "{type: list, of: {name: string}}" };

for (const [client, start] of Object.entries(CLIENTS))
  knownBug(`a held save is not repeated after an erasure, in ${client}`, /doubled/, async () => {
    const w = await World.start([jobsWith(FIELDS, client)]);
    for (const id of ["j", "k"]) await w.post(1, { op: "create", collection: "jobs", id });
    const allow = "int(after.notes) > 0";
    w.publishRules(1, { name: "broken", collection: "jobs", on: "update", allow });
    const ana = await start(w);
    const shown = copyOf(await ana.read("j"));
    const save = async () => {
      await ana.save(copyOf(shown), { notes: "Gate", list: [{ name: "Valve" }] });
      await ana.sync();
    };
    await save();
    w.cli("erase", "record", SPACE, "jobs", "k", "--version", 1);
    await ana.sync();
    await ana.relaunch();
    await save();
    w.publishRules(1);
    await w.until(() => ana.sync().then(async () => (await ana.rejected()).length === 0));
    assert.equal((await w.get(1, "jobs", "j")).list.length, 1, "it is doubled");
  });
