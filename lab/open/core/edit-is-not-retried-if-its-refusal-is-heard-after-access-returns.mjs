// Written by a model. Ana's token loses the right to write to her crew's space for a while. Her tablet sends an edit, and the link drops before the verdict comes.
// When she is next in range her token may write again. The tablet sends the edit again, hears `forbidden` from the server's receipt, and does not retry it,
// although spaces.md and P3 say that the clients do once the token lists the space. It stays `held` for as long as that connection lives. CONTROL=1 lets the first verdict arrive.
import * as w from "./lib/world.mjs";
const c = await w.cluster({ size: 1 }),
  [n] = c.nodes,
  S = "g:s",
  wait = +(process.env.WAIT ?? 20);
await c.publish(1, ["{create: jobs, fields: {t: string}}"]);
await c.post(S, 1, w.create("jobs", "j", { t: "old" }));
const good = c.token("ana"),
  bad = c.token("ana", "--read", "*");
let token = bad;
const d = await c.device("ana", 1, [S], { token: () => token });
d.db.connect();
await d.db.synced();
n.mute.down = !w.CONTROL;
await d.db.space(S).jobs.update("j", { t: "new" });
await w.sleep(2000);
d.db.disconnect();
n.front.reset();
n.mute.down = false;
token = good;
await d.launch();
d.db.connect();
const began = Date.now(),
  ok = await w.until(wait * 1000, async () => (await c.get(S, 1, "jobs", "j")).t === "new");
w.finish(
  ok,
  "the edit to be retried and applied",
  `after ${Date.now() - began} ms: status ${d.db.status} (${d.db.details.reason}), rejected ${w.show(d.db.rejected.map((e) => e.code))}, server has ${(await c.get(S, 1, "jobs", "j")).t}`,
);
