// Three nodes of one core, and three busy groups whose shards happen to have one leader. The load is steady for 90 s.
// CONTROL=1 chooses three groups that have different leaders. It needs five cores. SERVER=FILE plays another release.
import { CONTROL, cluster, cores, finish, limit, must, say, sleep, until } from "./lib/world.mjs";
limit(400);
must(cores.length >= 5, "it needs five cores");
const RATE = Number(process.env.RATE ?? 5000),
  LENGTH = Number(process.env.LENGTH ?? 90),
  rest = cores.slice(3);
const c = await cluster({ on: (i) => [cores[i]] });
await c.publish(
  "version: 1\nsteps:\n  - create: chores\n    fields: {title: string, notes: string, depth: int}\n",
);
must(await until(30000, async () => (await c.status()).settled), "the cluster did not settle");
const scenario = (
  name,
  devices,
) => `fleet: {devices: ${devices}, depots: 3, crew_size: 5, move: true}
data: {name: ${name}, crew_records: 20}
edits: {lensed: 0}
live: {rate: ${RATE}}
duration: ${LENGTH}s
timeout: 60s
checks: {history_records: 0, replicas: 0}`;
const leadersOf = async (shards) => {
  const { placement } = await c.status();
  return shards.map((s) => c.nodes.findIndex((n) => n.peer === placement[s].leader));
};
let name, shards;
for (let i = 0; ; i++) {
  // a group's name decides its shard
  must(
    (await c.fleet("load", scenario((name = `try${i}x`), 15), { on: rest }).ended) === 0,
    "the generator could not load",
  );
  const { spaces } = (await c.ask("/v1/admin/spaces?limit=10000")).json;
  shards = [
    ...new Set(spaces.filter((s) => (s.space ?? s.name).startsWith(name)).map((s) => s.shard)),
  ];
  if (shards.length === 3 && new Set(await leadersOf(shards)).size === (CONTROL ? 3 : 1)) break;
}
say(`the busy shards are ${shards}, led by nodes ${await leadersOf(shards)}`);
const fleet = c.fleet("run", scenario(name, 6000), { on: rest, name: "run" });
must(
  await until(90000, () => /^ *\d+ s: /m.test(fleet.log())),
  `the load did not begin: ${fleet.log().slice(-500)}`,
);
const applied = async () => {
  const { placement } = await c.status();
  return shards.reduce(
    (sum, s) => sum + Math.max(...placement[s].replicas.map((r) => r.applied)),
    0,
  );
};
let leaders, figures;
for (let t = 15; t < LENGTH; t += 10) {
  const [cpu, entries, began] = [c.nodes.map((n) => n.cpu()), await applied(), Date.now()];
  await sleep(10000);
  const s = (Date.now() - began) / 1000,
    use = c.nodes.map((n, i) => `${Math.round((100 * (n.cpu() - cpu[i])) / s)}%`);
  leaders = await leadersOf(shards);
  figures = `leaders ${leaders}, cores ${use.join(" ")}, ${Math.round(((await applied()) - entries) / s)} Raft entries a second, ${
    /^ *\d+ s: (.*?ack p99 [^,]*)/.exec(
      fleet
        .log()
        .trim()
        .split("\n")
        .findLast((l) => /ack p99/.test(l)),
    )?.[1]
  }`;
  say(figures);
}
finish(
  new Set(leaders).size > 1,
  `the three busy shards to be spread over the nodes within ${LENGTH - 5} s`,
  figures,
);
