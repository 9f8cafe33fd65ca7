// K95, X9. A dispatcher queues moves that also set a start of 5. At about the same moment the office changes that job's end from 9 to 3.
// A rule says that the start is not after the end. CONTROL=1 has the office write before each move.
import { A, B, CONTROL, create, fine, finish, start, update } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {starts: int, ends: int}}"], { shards: 8 }),
  ids = Array.from({ length: 60 }, (_, i) => `job-${i}`);
fine(
  await n.rules({
    version: 1,
    rules: [{ name: "order", collection: "jobs", valid: "starts <= ends" }],
  }),
);
await n.edit(
  1,
  ids.map((id) => create("jobs", id, { starts: 1, ends: 9 })),
);
const dee = await n.device("dee", 1, [A, B]);
dee.db.connect();
let tries = 0,
  found;
for (const id of ids) {
  const shorten = () => n.tryEdit(1, update("jobs", id, { ends: 3 }));
  if (CONTROL) await shorten();
  const move = await dee.s.jobs.queueMove(id, B, { set: { starts: 5 } });
  await new Promise((done) => setTimeout(done, tries++ % 12));
  const [verdict] = await Promise.all([move.verdict, CONTROL || shorten()]);
  if (verdict.status === "rejected" && (await n.record("jobs", id, 1, B))) {
    found = verdict;
    break;
  }
}
finish(
  !found,
  "that no rejected edit has an effect",
  found
    ? `a job in the new space at try ${tries}, whose move has the verdict ${found.code}: ${found.reason}`
    : `none in ${tries} tries`,
);
