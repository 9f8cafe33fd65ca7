// A contractor's token may write only to its own group. One of its jobs has been moved to the utility's space, which is on a lower shard.
// Its tablet sends pushes in which tiny late edits to that job take turns with costly merges of texts in its own space.
// The utility's own writer must keep an ack p99 of 250 ms (P17). CONTROL=1: the same edits, with the late ones first.
import * as w from "./lib/world.mjs";
w.limit(115);
const c = await w.cluster({
    size: 1,
    flags: ["--shards", 2],
    program: process.env.SERVER ?? w.BIN,
  }),
  OWN = "south:contractor",
  OFFICE = "north:office",
  WORDS = +(process.env.WORDS ?? 3000),
  token = c.token("contractor", "--write", OWN);
await c.publish(1, ["{create: jobs, fields: {n: int, notes: {type: string, merge: text}}}"]);
const text = () =>
    Array.from({ length: WORDS }, () => "abcdefgh"[Math.floor(Math.random() * 8)]).join(" "),
  ids = Array.from({ length: 12 }, (_, i) => `j${i}`);
await c.post(OFFICE, 1, w.create("jobs", "own", {}));
await c.post(OWN, 1, w.create("jobs", "pump", {}));
for (const id of ids) await c.post(OWN, 1, w.create("jobs", id, { notes: text() }));
// The tablet is offline while a second one of the same user writes rival texts, and while the job moves.
const [tablet, rival] = [
  await c.device("contractor", 1, [OWN], { token }),
  await c.device("contractor", 1, [OWN], { token }),
];
const measure = `const all = []; for (let seq = 1, end = Date.now() + 20000, waits = []; Date.now() < end || (await Promise.all(waits), false); seq++, await new Promise((r) => setTimeout(r, 50))) { const t = Date.now(); waits.push(fetch(process.argv[1], { method: "POST", headers: { authorization: "Bearer " + process.argv[2] }, body: JSON.stringify({ version: 1, writer: "w" + seq, edits: [{ seq: 1, ops: [{ op: "create", collection: "jobs", id: "r" + seq, set: {} }] }] }) }).then((r) => r.text()).then(() => seq > 10 && all.push(Date.now() - t))); } console.log(all.sort((a, b) => a - b)[Math.floor(all.length * 0.99)], all.length);`;
for (const id of ids) await rival.db.space(OWN).jobs.update(id, { notes: text() });
w.must(await rival.sync(), "the second tablet did not sync");
let n = 0;
for (let round = 0; round < +(process.env.ROUNDS ?? 25); round++) {
  const late = () => tablet.db.space(OWN).jobs.update("pump", { n: ++n });
  if (w.CONTROL) for (const _ of ids) await late();
  for (const id of ids) {
    if (!w.CONTROL) await late();
    await tablet.db.space(OWN).jobs.update(id, { notes: text() });
  }
}
await c.move(OWN, 1, "jobs", "pump", OFFICE);
const office = w.launch(
  [
    "--input-type=module",
    "-e",
    measure,
    `${c.nodes[0].direct}/v1/spaces/${OFFICE}/edits`,
    c.token("clerk", "--write", OFFICE),
  ],
  { program: process.execPath },
);
await w.sleep(1500);
const began = Date.now(),
  count = tablet.db.pending.length;
tablet.db.connect();
await w.until(18000, () => !tablet.db.pending.length);
const took = Date.now() - began;
await office.ended;
const [p99, acks] = office.said.trim().split(" ").map(Number);
w.must(acks > 100, office.said);
w.finish(
  p99 <= 250,
  "another group's ack p99 to stay within 250 ms",
  `${p99} ms over ${acks} edits, while the token had ${count - tablet.db.pending.length} of ${count} edits decided in ${took} ms (${tablet.db.rejected.length} rejected)`,
);
