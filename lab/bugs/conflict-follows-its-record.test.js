// Promised (docs/sdk.md): a side of a conflict says what the app would show if that side were kept.
import assert from "node:assert/strict";
import { story, World } from "./world.js";

for (const who of ["ana", "bo"])
  story(`a listed conflict has the street that ${who} has since written`, async () => {
    const w = await World.start([
      "{create: jobs, fields: {address: string}}",
      '{split: jobs.address, into: [street, postcode], separator: ", "}',
    ]);
    const [ana, bo] = [await w.device(1), await w.device(2)];
    await ana.s.jobs.create({ id: "j", address: "Old St, LS1" });
    await w.settle();
    await ana.off().s.jobs.update("j", { address: "Old St, LS2" });
    await bo.off().s.jobs.update("j", { postcode: "LS3" });
    await w.settle();
    const listed = ana.db.conflicts;
    await bo.s.jobs.create({ id: "other" });
    await w.settle();
    assert.equal(ana.db.conflicts, listed, "a change to another record leaves the list as it is");

    let heard;
    ana.db.subscribe(() => (heard = ana.db.conflicts[0]));
    if (who === "bo") await bo.s.jobs.update("j", { street: "New Rd" });
    else await ana.s.jobs.update("j", { address: "New Rd, LS3" });
    await w.settle();
    const { key, lost, won, keep } = heard;
    assert.deepEqual(
      [key, lost.set.address, won.set.address],
      [listed[0].key, "New Rd, LS2", "New Rd, LS3"],
    );
    await keep("lost");
    await w.settle();
    assert.equal(ana.s.jobs.get("j").address, "New Rd, LS2");
  });
