// lab/scenarios/hot-crew-merging.yaml with 600 devices in place of 150, on three nodes that have the settings of a container of 2 GiB.
// Their other bounds are lowered, so that all of them fit by the sum in docs/operations.md. As the kernel would, the script kills a node
// that passes 2 GiB, and starts it again. CONTROL=1 plays the scenario at its own size. It needs five cores, and takes about two minutes.
// It ends with the first kill. KILLS=3 goes on, to show that the next leaders die too.
import path from "node:path";
import {
  CONTROL,
  cluster,
  cores,
  dir,
  finish,
  limit,
  must,
  say,
  sleep,
  within,
} from "./lib/world.mjs";
limit(400);
must(cores.length >= 5, "it needs five cores");
const CONTAINER = 2048,
  DEVICES = Number(process.env.DEVICES ?? (CONTROL ? 150 : 600)),
  bound = CONTAINER / 4;
const c = await cluster({
  on: () => cores.slice(0, 3),
  env: { GOMEMLIMIT: `${Math.floor(CONTAINER * 0.8)}MiB` },
  flags: [
    "--indexed-ids",
    Math.floor((bound * 2 ** 20) / 60),
    "--cache-bytes",
    64 << 20,
    "--memory-bytes",
    512 << 20,
  ],
});
const fleet = c.fleet(
  "run",
  `extends: ${path.relative(dir, "lab/scenarios/hot-crew-merging.yaml")}
fleet: {devices: ${DEVICES}, crew_size: ${DEVICES}}
waves: [{devices: ${DEVICES}, edits: 1500, over: 1s}]
checks: {history_records: 0, replicas: 0}`,
  { on: cores.slice(3) },
);
const kills = [];
let marks = 0,
  peak = 0;
for (const n of c.nodes)
  (async () => {
    for (; ; await sleep(50)) {
      const held = n.MiB();
      if (((peak = Math.max(peak, held)), held > CONTAINER)) {
        say(`node ${n.i} holds ${held} MiB, and is killed`);
        kills.push(n.i);
        await n.run.kill();
        await sleep(1000);
        n.start();
      }
    }
  })();
for (
  const end = Date.now() + 200000;
  !fleet.over && Date.now() < end && kills.length < Number(process.env.KILLS ?? 1);
) {
  await within(5000, fleet.ended);
  const all = await Promise.all(
    c.nodes.map(async (n) => Math.round((await n.metrics(1500))("marks_bytes") / 2 ** 20)),
  );
  marks = Math.max(marks, ...all);
  say(
    `MiB: ${c.nodes.map((n) => n.MiB())}, of which marks ${all};`,
    fleet
      .log()
      .trim()
      .split("\n")
      .at(-1)
      .replace(/, ack p99 [^,]*|; cores.*/g, "")
      .slice(0, 100),
  );
}
must(
  kills.length || !fleet.over || fleet.code === 0,
  `the generator failed: ${fleet.log().slice(-600)}`,
);
finish(
  !kills.length,
  `the nodes to keep within ${CONTAINER} MiB, with marks of about ${bound} at most`,
  `${kills.length ? `nodes ${kills} were killed in turn` : `a peak of ${peak} MiB`}, with marks of up to ${marks} MiB`,
);
