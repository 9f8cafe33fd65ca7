// X11. Ana closes a job, and 1,100 other writers then write the same status. Bo, who has seen none of them, blocks it.
// CONTROL=1 has 20 other writers.
import { A, CONTROL, create, finish, start, update } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {status: string}}"]);
await n.edit(1, create("jobs", "j", { status: "open" }));
const [ana, bo] = [await n.device("ana"), await n.device("bo")];
await ana.s.jobs.update("j", { status: "done" });
await ana.sync();
for (let i = 0; i < (CONTROL ? 20 : 1100); i += 20)
  await Promise.all(
    Array.from({ length: 20 }, (_, k) =>
      n.edit(1, update("jobs", "j", { status: "done" }), A, { writer: `w${i + k}` }),
    ),
  );
await bo.s.jobs.update("j", { status: "blocked" });
await n.settle();
const { status } = await n.record("jobs", "j");
finish(
  status === "done" || ana.told > 0,
  "a conflict on Ana's tablet",
  `the status ${status}; Ana has ${ana.told} conflicts, and Bo ${bo.told}`,
);
