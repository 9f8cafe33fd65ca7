// Ana, offline, changes a figure in a short note 3,000 times. A colleague meanwhile pastes 800 KB of a logger's output below it. Ana returns.
// Twenty devices of other groups time their verdicts meanwhile. CONTROL=1 has the colleague paste 800 bytes.
// The node has two cores, and it needs four in all. SERVER=FILE plays another release.
import crypto from "node:crypto";
import {
  CONTROL,
  bystanders,
  cluster,
  cores,
  create,
  finish,
  limit,
  must,
  range,
  say,
  sleep,
  update,
} from "./lib/world.mjs";
const own = Number(process.env.NODE_CORES ?? 2);
limit(115);
must(cores.length >= own + 2, "it needs four cores");
const c = await cluster({ size: 1, on: () => cores.slice(0, own) }),
  [node] = c.nodes;
await c.publish(
  "version: 1\nsteps:\n  - create: jobs\n    fields: {title: string, notes: {type: string, merge: text}}\n",
);
const note = (bar) => `Pressure ${bar} bar.\nLog:`,
  token = (user) => c.token(user, { spaces: { write: ["north:crew"] } });
await c.post("north:crew", [[create("jobs", "j", { title: "Valve", notes: note(0) })]]);
const ana = await c.device("ana", ["north:crew"], { token: token("ana") });
await ana.synced();
ana.disconnect();
const pasted = range(CONTROL ? 20 : 20000)
  .map((i) => `${crypto.randomBytes(16).toString("hex")} ${i}\n`)
  .join("");
await c.post(
  "north:crew",
  [[update("jobs", "j", { notes: `${note(0)}\n${pasted}` }, { notes: note(0) })]],
  { writer: "bo", token: token("bo") },
);
for (let i = 0; i < 3000; i += 200)
  await Promise.all(
    range(200).map((k) => ana.space("north:crew").jobs.update("j", { notes: note(i + k + 1) })),
  );

const verdicts = await bystanders(c, cores.slice(-1));
await sleep(5000);
const before = await verdicts();
say("before:", before.text);
must(before.p99 < 150, "the machine is too busy");
let peak = 0;
setInterval(() => (peak = Math.max(peak, node.MiB())), 100);
ana.connect();
await sleep(40000);
const during = await verdicts();
say(
  `Ana still has ${ana.pending.length} of 3,000 edits pending. The node has held up to ${peak} MiB.`,
);
finish(
  during.p99 <= 250,
  "other groups' ack p99 to stay within 250 ms (P17)",
  `${during.text}, against ${before.text} before`,
);
