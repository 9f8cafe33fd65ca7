// Written by a model. Two of five nodes are killed, so that one crew's shard has no quorum while another's has. The ERP changes a row of the first crew,
// and then cancels a job of the second, which never hears of it. CONTROL=1 leaves out the first change.
import { postgres } from "./lib/postgres.mjs";
import { CONTROL, admin, dir, finish, freePort, must, sleep, start, until } from "./lib/world.mjs";

const [pg, nodes, peers, crews] = [
  await postgres(),
  [],
  [],
  Array.from({ length: 40 }, (_, i) => `c${i}`),
];
for (let i = 0; i < 5; i++) {
  nodes.push(await start([], { shards: 10, isIdle: true }));
  peers.push(`127.0.0.1:${await freePort()}`);
}
for (const [i, n] of nodes.entries())
  n.flags = [
    "--seeds",
    peers.join(),
    "--advertise",
    peers[i],
    "--peer-listen",
    peers[i],
    "--peer-insecure",
    "--files",
    `${dir}/files`,
  ];
await Promise.all(nodes.map((n) => n.found()));
const [n] = nodes;
await n.publish("{create: jobs, fields: {status: string}}");
await pg.query(
  `CREATE TABLE wo (id text PRIMARY KEY, crew text, status text); INSERT INTO wo VALUES ${crews.map((c) => `('${c}', '${c}', 'open')`)}`,
);
const source = pg.source(n, ["--space", "{crew}:jobs"]);
const status = (crew) =>
  fetch(`${n.url}/v1/spaces/${crew}:jobs/records/jobs/${crew}?version=1`, {
    headers: { authorization: `Bearer ${admin}` },
    signal: AbortSignal.timeout(4000),
  })
    .then((r) => r.json())
    .then(
      (job) => (job.id ? job.status : undefined),
      () => {},
    );
must(
  await until(60_000, async () => (await Promise.all(crews.map(status))).every(Boolean)),
  source.said,
);
await Promise.all(nodes.slice(3).map((node) => node.kill()));
await sleep(8000);
const answers = await Promise.all(crews.map(status)),
  [down, up] = [crews.find((_, i) => !answers[i]), crews.find((_, i) => answers[i])];
must(down && up, "the kills did not part the shards");
if (!CONTROL) {
  await pg.query(`UPDATE wo SET status = 'done' WHERE id = '${down}'`);
  await sleep(2000);
}
await pg.query(`UPDATE wo SET status = 'cancelled' WHERE id = '${up}'`);
const isWell = await until(30_000, async () => (await status(up)) === "cancelled");
finish(isWell, "the healthy space's job cancelled within 30 s", `the status ${await status(up)}`);
