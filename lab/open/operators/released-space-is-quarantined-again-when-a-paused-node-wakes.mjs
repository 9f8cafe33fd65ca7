// One node of three is paused. The operator quarantines some spaces. Each command waits for that node, turns to the next, and succeeds.
// The operator then releases them all, and an edit to each is acknowledged. The node wakes, finds the abandoned requests in its sockets, and
// carries some out: those spaces are out of service again, and nobody has been told. docs/operations.md has a quarantine last until `release`.
// VARIANT=release swaps the two commands, so that a quarantine which was confirmed ends by itself.
// With CONTROL=1 the commands are not given the paused node's URL. RELEASE names another built checkout. Written by a model.
import { CONTROL, call, cluster, finish, sleep, sure } from "./lib/world.mjs";

const c = await cluster("c", { size: 3, shards: 6, release: process.env.RELEASE }),
  [paused, ...others] = c.nodes,
  rest = others.map((n) => n.url).join();
const SPACES = Array.from({ length: 30 }, (_, i) => `crew-${i}:jobs`),
  isSwapped = process.env.VARIANT === "release";
const [first, last] = isSwapped ? ["release", "quarantine"] : ["quarantine", "release"];
await c.publish(1, "  - create: jobs\n    fields: {title: string}\n");
for (const space of SPACES) await c.create(space, "j", { title: "Valve" });
const wrong = async () =>
  (await call(`${others[0].url}/v1/admin/spaces`)).json.spaces
    .filter((s) => !s.quarantined === isSwapped)
    .map((s) => s.name);

let undone = [],
  rounds = 0;
while (!undone.length && rounds++ < 4) {
  await sleep(4000);
  paused.run.child.kill("SIGSTOP");
  await Promise.all(
    SPACES.map(async (space) => {
      await sure(c.cli("space", first, space, "--url", CONTROL ? rest : c.urls));
      await sure(c.cli("space", last, space, "--url", rest));
      if (!isSwapped)
        await c.update(space, "j", { title: `round ${rounds}` }, { url: others[0].url });
    }),
  );
  if ((await wrong()).length) throw new Error("a command had no effect");
  await sleep(CONTROL ? 8000 : 0);
  paused.run.child.kill("SIGCONT");
  await sleep(4000);
  undone = await wrong();
}
finish(
  !undone.length,
  `expected every confirmed "space ${last}" to stand; ${undone.length} of ${SPACES.length} were undone when the node woke ${undone}`,
);
