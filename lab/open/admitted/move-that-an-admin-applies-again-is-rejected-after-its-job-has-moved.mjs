// A dispatcher's queued moves also set a start of 5, and a rule rejects them. The rule is mended, and an admin applies each again, just as the office changes
// that job's end from 9 to 3. Another rule says that the start is not after the end. One of them is rejected although its job has moved.
// It is a race, which is tried 60 times. CONTROL=1 has the office write first. Written by a model.
import { A, B, CONTROL, create, fine, finish, sleep, start, update } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {starts: int, ends: int}}"], { shards: 8 }),
  ids = Array.from({ length: 60 }, (_, i) => `job-${i}`),
  order = { name: "order", collection: "jobs", valid: "starts <= ends" };
fine(
  await n.rules({
    version: 1,
    rules: [order, { name: "early", collection: "jobs", valid: "starts < 5" }],
  }),
);
await n.edit(
  1,
  ids.map((id) => create("jobs", id, { starts: 1, ends: 9 })),
);
const dee = await n.device("dee", 1, [A, B]);
dee.db.connect();
for (const id of ids) await (await dee.s.jobs.queueMove(id, B, { set: { starts: 5 } })).verdict;
fine(await n.rules({ version: 1, rules: [order] }));
const { rejections } = fine(await n.call(`/v1/spaces/${A}/rejections`)).json;
if (rejections.length !== ids.length) throw new Error(`${rejections.length} moves were rejected`);
const parted = [];
for (const [i, { position }] of rejections.entries()) {
  const shorten = () => n.tryEdit(1, update("jobs", ids[i], { ends: 3 }));
  if (CONTROL) await shorten();
  const [reply] = await Promise.all([
    n.call(`/v1/admin/spaces/${A}/rejections/${position}/apply`, {}),
    CONTROL || sleep(i % 12).then(shorten),
  ]);
  if ((await n.record("jobs", ids[i], 1, B))?.starts === 1) parted.push(reply.text.trim());
}
finish(
  !parted.length,
  "that no job moves without its start",
  `${parted.length} that did ${parted[0] ?? ""}`,
);
