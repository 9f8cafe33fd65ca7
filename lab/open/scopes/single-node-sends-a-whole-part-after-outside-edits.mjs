// Nothing changes in Ana's scope while she is away, but others write more than the log keeps. A single node then sends her whole scope again.
// CONTROL=1 has three nodes.
import crypto from "node:crypto";
import {
  BY_ASSIGNEE,
  CONTROL,
  cluster,
  create,
  finish,
  limit,
  link,
  sleep,
  token,
} from "./lib/world.mjs";
limit(115);
const c = await cluster(
  [
    `  - create: jobs
    fields: {assignee: string, notes: string}`,
  ],
  { size: CONTROL ? 3 : 1 },
);
await c.rules(1, BY_ASSIGNEE);
const jobs = (assignee, batch, count) =>
  Array.from({ length: count }, (_, i) =>
    create("jobs", `${assignee}-${batch}-${i}`, {
      assignee,
      notes: crypto.randomBytes(1500).toString("base64"),
    }),
  );
await c.post(1, jobs("ana", 0, 200));
const radio = await link(c.nodes[0].port),
  tablet = await c.device(token("ana"), 1, { url: radio.url });
for (let k = 0; k < 400; k++) await c.post(1, jobs("bo", k, 50));
await sleep(3000);
radio.down = 0;
await tablet.sync();
const builds = Math.max(
  ...(await Promise.all(
    c.nodes.map(
      async (n) =>
        +(await c.call("/metrics", undefined, undefined, n)).text.match(
          /^shapeshift_scope_builds_total (\d+)/m,
        )[1],
    ),
  )),
);
finish(
  radio.down < 20_000 || builds > 1,
  "a return of a few hundred bytes, unless the index was rebuilt",
  `${radio.down} bytes, with the index built ${builds} time(s)`,
);
