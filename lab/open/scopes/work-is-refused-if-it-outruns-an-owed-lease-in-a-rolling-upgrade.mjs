// Two of three nodes have been upgraded from 0.4. Users download whole spaces through one of those, which owes their leases to the leaders of 0.4, and work offline. The last
// node is stopped for its upgrade. They return to the same node with tokens for a part that lacks the job. Their edits do not wait for those leases, and some are refused.
// With CONTROL=1 they return half a minute later. Written by a model.
import * as w from "./lib/releases.mjs";
w.limit(170);
const upgraded = process.env.NODE_BIN ?? w.BIN,
  spaces = [0, 1, 2, 3, 4, 5].map((i) => `g${i}:depot`);
w.release.program = w.OLD;
const c = await w.cluster(["  - {create: jobs, fields: {crew: string, notes: string}}"], {
    size: 3,
    flags: ["--shards", 6],
  }),
  [first, second, last] = c.nodes;
await c.rules(1, "scopes:\n  - {collection: jobs, match: [{record: crew, token: auth.crew}]}\n");
for (const space of spaces) await c.post(1, w.create("jobs", "j", { crew: "a" }), { space });
w.release.program = upgraded;
for (const n of [first, second]) {
  await n.run.kill("SIGTERM");
  n.start();
  w.must(await n.ready(), "no start");
}
await w.sleep(4000);
const users = await Promise.all(
  spaces.flatMap((space) =>
    [0, 1, 2, 3, 4, 5, 6, 7].map(async (i) => {
      const device = await c.device(w.whole(`u${i}`), 1, { spaces: [space], url: first.url });
      await device.s.jobs.update("j", { notes: `u${i}` });
      return { device, token: w.token(`u${i}`, { crew: "b", spaces: { write_part: [space] } }) };
    }),
  ),
);
await w.sleep(2000);
await last.run.kill("SIGTERM");
await w.sleep(w.CONTROL ? 30000 : 0);
await Promise.all(
  users.map(({ device, token }) => {
    device.db.setToken(token);
    return device.sync();
  }),
);
const codes = users.flatMap(({ device }) => device.db.rejected.map((r) => r.code));
w.finish(
  !codes.length,
  `${users.length} edits to be applied`,
  `${codes.length} refusals: ${[...new Set(codes)].join()}`,
);
