// A job leaves Ana's space with a cut-off. Later another follows without one, and the office gives its part to the first job.
// Ana is then cut off from the part. But once the first move is older than the retention, she can change the part again.
// With CONTROL=1 the retention is an hour. Written by a model.
import * as w from "./lib/releases.mjs";
w.limit(120);
const A = "s:a",
  B = "s:b",
  ana = w.token("ana", { spaces: { write: [A] } });
const c = await w.cluster(
  [
    `  - {create: jobs, fields: {notes: string}}
  - {create: parts, fields: {cost: int, job: {type: ref, to: jobs, on_delete: cascade}}}`,
  ],
  { flags: ["--retention", w.CONTROL ? "1h" : "16s"] },
);
async function move(id, cutOff) {
  const reply = await c.call(`/v1/spaces/${A}/records/jobs/${id}/move?version=1`, w.admin, {
    to: B,
    cutOff,
  });
  w.must(reply.status === 200, reply.text);
}
async function isApplied(cost) {
  const reply = await c.call(`/v1/spaces/${A}/edits`, ana, {
    version: 1,
    writer: `ana${cost}`,
    edits: [{ seq: 1, ops: [w.update("parts", "p", { cost })] }],
  });
  return reply.json.verdicts[0].status === "applied";
}
await c.post(
  1,
  [
    w.create("jobs", "first", {}),
    w.create("jobs", "second", {}),
    w.create("parts", "p", { job: "second" }),
  ],
  { space: A },
);
w.must(await isApplied(0), "she cannot write at all");
await move("first", true);
await w.sleep(12000);
await move("second", false);
await c.post(1, w.update("parts", "p", { job: "first" }), { space: B });
w.must(!(await isApplied(1)), "she was never cut off");
let hasLapsed = false;
for (let i = 2; i < 32 && !hasLapsed; i++) {
  await c.post(1, w.create("jobs", `other${i}`, {}), { space: A });
  await w.sleep(1000);
  hasLapsed = await isApplied(i);
}
w.finish(!hasLapsed, "that she stays cut off", hasLapsed ? "an applied edit" : "only refusals");
