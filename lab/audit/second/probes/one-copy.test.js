// A device shows one copy of a moving record. That goes for a child that it added offline, too.

import assert from "node:assert/strict";
import { create, story, sync } from "../lib/story.js";
import { range } from "../lib/util.js";

const [A, B] = ["a:crew", "b:crew"];

story("a step that was added offline shows only once, and beside its ticket", {}, async (s) => {
  const ana = await s.device("ana", 3, [A, B]);
  const wrong = new Set();
  function look(when) {
    for (const { id, ticket_id } of ana.space(A).steps.list()) {
      if (ana.space(A).tickets.get(ticket_id)) continue;
      wrong.add(`${ana.space(B).steps.get(id) ? "in both spaces" : "without its ticket"}, ${when}`);
    }
  }
  for (const space of [A, B]) ana.space(space).tickets.watch({}, () => look("while syncing"));
  // The order in which the two spaces' changes and the verdict arrive varies, so try many times.
  for (const id of range(60).map((i) => `t${i}`)) {
    await s.admin.edit(A, 1, create(id));
    await sync(ana);
    ana.disconnect();
    await s.move(A, id, B);
    await ana.transact(A, ({ tickets, steps }) => {
      tickets.update(id, { reading: "late" });
      steps.create({ ticket_id: id, label: "late" });
    });
    await sync(ana);
    look("after a sync");
    assert.equal(ana.space(B).steps.list({ parent: id }).length, 1);
  }
  assert.deepEqual([...wrong], []);
});
