// A webhook of release 0.3 is begun with --from-now, after the office has made a job. It is upgraded, and the cluster is then restored twice from one backup.
// The webhook posts the earlier edit, which it was told to leave out. CONTROL=1 begins it with today's program. Written by a model.
import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";
import { restorable } from "./lib/restores.mjs";
import {
  admin,
  cluster,
  CONTROL,
  dir,
  finish,
  launchOf,
  must,
  NEW,
  sleep,
  sure,
  until,
} from "./lib/world.mjs";

const SPACE = "north:depot",
  w = await restorable(),
  posted = new Set(),
  receiver = http.createServer(async (request, reply) => {
    for (const { id } of JSON.parse(await text(request)).data?.ops ?? []) posted.add(id);
    reply.end();
  });
await once(receiver.listen(0, "127.0.0.1"), "listening");
const sink = (release) =>
  launchOf(
    release,
    ...`sink webhook --version 1 --from-now --secret whsec_${"A".repeat(43)}=`.split(" "),
    "--to",
    `http://127.0.0.1:${receiver.address().port}/`,
    "--state",
    `${dir}/hook.db`,
    "--url",
    w.c.url,
    "--token",
    admin.token,
  );
let made = 0;
/** Makes jobs until the receiver has been sent one of them. */
async function awaitDelivery() {
  const from = made,
    isSent = () => [...posted].some((id) => Number(id) >= from);
  must(
    "the webhook posts nothing",
    await until(
      30000,
      async () => (await w.c.create(SPACE, `${made++}`, { title: "Pump" }), isSent()),
      300,
    ),
  );
}
await w.c.create(SPACE, "earlier", { title: "Valve" });
await w.backup();
await sleep(1500);
must("SHAPESHIFT_03 is not set", process.env.SHAPESHIFT_03);
const first = sink(CONTROL ? NEW : process.env.SHAPESHIFT_03);
await awaitDelivery();
await sleep(2000); // so that it has stored its cursor
await first.kill();
await w.restore();
sink(NEW);
await awaitDelivery();
await sleep(2000);
must("the earlier edit was sent before the second restore", !posted.has("earlier"));
await w.c.kill();
w.c = await cluster("third", { ports: w.c.ports });
await sure(w.c.cli("restore", `${dir}/backups/one`));
await awaitDelivery();
finish(
  !posted.has("earlier"),
  `expected no edit from before --from-now; the receiver got ${[...posted].join(", ")}`,
);
