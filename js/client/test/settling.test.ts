import { expect, test } from "vitest";
import { crew } from "./support/crew.js";

test.each(["keep", "dismiss"])(
  "conflicts that are settled or dismissed at once share their commits: %s",
  async (how) => {
    const ids = Array.from({ length: 200 }, (_, i) => `j${i}`);
    const { ana, bo } = await crew({ hours: 0 });
    await Promise.all(ids.map((id) => ana.jobs.create({ id, status: "Pump" })));
    for (const { db } of [ana, bo]) await db.synced();
    ana.db.disconnect();
    await Promise.all(ids.map((id) => bo.jobs.update(id, { status: "Valve" })));
    await bo.db.synced();
    await Promise.all(ids.map((id) => ana.jobs.update(id, { status: "Meter" })));
    ana.db.connect();
    await ana.db.synced();
    ana.db.disconnect();
    const { conflicts } = ana.db;
    expect(conflicts).toHaveLength(ids.length);

    let changes = 0;
    ana.db.subscribe(() => (changes++, ana.db.conflicts));
    await Promise.all(
      conflicts.map((each) => (how === "keep" ? each.keep("won") : each.dismiss())),
    );
    expect(ana.db.conflicts).toEqual([]);
    expect(changes).toBeLessThan(ids.length / 4);
  },
);
