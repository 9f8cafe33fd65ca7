// One writer makes 350,000 spaces of one small record in its own 64 groups, and stops. Devices of another group then make 20 edits a second.
// To save time the writer has an admin's token, which has no pace. With ONE_TOKEN=1 it has an ordinary one, on three nodes, which takes
// about twenty minutes. CONTROL=1 writes the same records to 64 spaces. It needs three cores. SERVER=FILE plays another release.
import {
  CONTROL,
  cluster,
  cores,
  create,
  finish,
  limit,
  must,
  quantile,
  range,
  say,
  sleep,
} from "./lib/world.mjs";
const SPACES = Number(process.env.SPACES ?? 350000),
  isPlain = process.env.ONE_TOKEN === "1";
limit(isPlain ? 2400 : 600);
must(cores.length >= 3, "it needs three cores");
const c = await cluster({
  size: isPlain ? 3 : 1,
  on: (i) => [cores[i], cores[(i + 1) % Math.min(cores.length, 4)]],
});
await c.publish("version: 1\nsteps:\n  - create: jobs\n    fields: {title: string}\n");
const crew = await Promise.all(range(20).map((i) => c.device(`user${i}`, [`south:crew-${i}`])));
async function timeVerdicts(seconds) {
  await Promise.all(crew.map((db) => db.synced()));
  const all = [],
    cpu = c.nodes.map((n) => n.cpu());
  for (let i = 0; i < 20 * seconds; i++, await sleep(50)) {
    const began = Date.now();
    all.push(
      crew[i % 20]
        .space(`south:crew-${i % 20}`)
        .jobs.create({ title: "Valve" })
        .then((edit) => edit.verdict)
        .then(() => Date.now() - began),
    );
  }
  const took = await Promise.all(all),
    p99 = quantile(took, 0.99);
  return {
    p99,
    text: `p50 ${quantile(took, 0.5)} ms, p90 ${quantile(took, 0.9)} ms, p99 ${p99} ms (cores ${c.nodes.map((n, i) => ((n.cpu() - cpu[i]) / seconds).toFixed(2))}; MiB ${c.nodes.map((n) => n.MiB())})`,
  };
}
const before = await timeVerdicts(8);
say("before:", before.text);
must(before.p99 < 200, "the machine is too busy");
const token = isPlain ? c.token("ana", { spaces: { write: ["north-*:*"] } }) : c.admin;
let next = 0;
await Promise.all(
  range(64).map(async (k) => {
    for (let i; (i = next++) < SPACES;) {
      const [verdict] = await c.post(
        `north-${k}:job-${CONTROL ? 0 : i}`,
        [[create("jobs", `j${i}`, { title: "Valve" })]],
        { token, node: c.nodes[k % c.nodes.length] },
      );
      must(verdict.status === "applied", JSON.stringify(verdict));
      if (i % 50000 === 49999) say(`${i + 1} written`);
    }
  }),
);
await sleep(5000);
const after = await timeVerdicts(20);
say("afterwards:", after.text);
if (process.env.RESTART) {
  for (const n of c.nodes) {
    await n.run.kill("SIGTERM");
    n.start();
    await n.ready();
  }
  await sleep(20000);
  say("after a restart:", (await timeVerdicts(20)).text);
}
finish(
  after.p99 <= 250,
  "another group's ack p99 to stay within 250 ms (P17)",
  `${after.text}, against ${before.text} before`,
);
