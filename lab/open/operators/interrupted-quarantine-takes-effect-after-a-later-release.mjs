// One node of three is paused. The operator's `space quarantine` hangs on it, so she interrupts it, and runs it again without that node.
// She later releases the spaces. The node wakes, and carries out the interrupted requests, whose keys no space has seen.
// docs/operations.md has a space in service after `release`. With CONTROL=1 no command is interrupted. Written by a model.
import { CONTROL, call, cluster, finish, sleep, sure } from "./lib/world.mjs";

const c = await cluster("c", { size: 3, shards: 6, release: process.env.RELEASE }),
  [paused, ...others] = c.nodes,
  rest = others.map((n) => n.url).join();
const SPACES = Array.from({ length: 30 }, (_, i) => `crew-${i}:jobs`);
await c.publish(1, "  - create: jobs\n    fields: {title: string}\n");
for (const space of SPACES) await c.create(space, "j", { title: "Valve" });
const quarantined = async () =>
  (await call(`${others[0].url}/v1/admin/spaces`)).json.spaces.filter((s) => s.quarantined);

let undone = [];
for (let round = 0; !undone.length && round < 4; round++) {
  await sleep(4000);
  paused.run.child.kill("SIGSTOP");
  await Promise.all(
    SPACES.map(async (space) => {
      const first = c.launch("space", "quarantine", space, "--url", CONTROL ? c.urls : paused.url);
      await (CONTROL ? sure(first.ended) : sleep(4000).then(() => first.kill("SIGINT")));
      await sure(c.cli("space", "quarantine", space, "--url", rest));
      await sure(c.cli("space", "release", space, "--url", rest));
    }),
  );
  if ((await quarantined()).length) throw new Error("a release had no effect");
  paused.run.child.kill("SIGCONT");
  await sleep(4000);
  undone = await quarantined();
}
finish(
  !undone.length,
  `expected every confirmed release to stand; ${undone.length} of ${SPACES.length} were undone when the node woke`,
);
