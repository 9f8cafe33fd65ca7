// Written by a model. A dispatcher queues moves that also set a start of 5. A program in the new space sets each job's end to 3 as soon as it is there.
// A rule says that the start is not after the end. A move is rejected although its job has moved. CONTROL=1 has the program wait for the move's verdict.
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
let found;
for (const id of ids) {
  let verdict;
  const decided = (await dee.s.jobs.queueMove(id, B, { set: { starts: 5 } })).verdict.then(
    (v) => (verdict = v),
  );
  if (CONTROL) await decided;
  await Promise.all([
    decided,
    ...["w1", "w2", "w3"].map(async (writer) => {
      for (let tries = 0; tries < 50; tries++)
        if (
          (await n.tryEdit(1, update("jobs", id, { ends: 3 }), B, { writer })).code !==
            "record_missing" ||
          verdict
        )
          break;
    }),
  ]);
  if (verdict.status === "rejected" && (await n.record("jobs", id, 1, B))) {
    found = `${id} in the new space, whose move has the verdict ${verdict.code}: ${verdict.reason}`;
    break;
  }
}
finish(!found, "that no rejected edit has an effect", found ?? "none in 60 tries");
