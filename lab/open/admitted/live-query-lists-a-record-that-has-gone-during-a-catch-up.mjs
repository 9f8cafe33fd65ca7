// Written by a model. While Ana is away, the office deletes her jobs among many other edits. As she catches up over a slow link, her live query still lists a job
// to which an edit throws. CONTROL=1 has the office change those jobs instead.
import net from "node:net";
import {
  CONTROL,
  create,
  finish,
  freePort,
  must,
  refusal,
  sleep,
  start,
  update,
} from "./lib/world.mjs";

const n = await start([
    "{create: jobs, fields: {title: string}}",
    "{create: notes, fields: {text: string}}",
  ]),
  ids = Array.from({ length: 40 }, (_, i) => `job-${i}`),
  port = await freePort();
net
  .createServer(async (near) => {
    const far = net.connect(n.port, "127.0.0.1");
    near
      .on("error", () => {})
      .on("close", () => far.destroy())
      .pipe(far);
    try {
      for await (const data of far) {
        near.write(data);
        await sleep(15);
      }
    } catch {}
    near.end();
  })
  .listen(port, "127.0.0.1");
await n.edit(
  2,
  ids.map((id) => create("jobs", id, { title: "Pump" })),
);
const ana = await n.device("ana", 2, undefined, { url: `http://127.0.0.1:${port}` }),
  noise = () => Buffer.from(crypto.getRandomValues(new Uint8Array(60_000))).toString("base64");
for (const id of ids)
  await n.edit(2, [
    CONTROL ? update("jobs", id, { title: "Valve" }) : { op: "delete", collection: "jobs", id },
    create("notes", id, { text: noise() }),
  ]);
let listed, code, isDone;
ana.s.jobs.watch({}, (jobs) => (listed = jobs));
const syncing = ana.trySync().finally(() => (isDone = true));
for (; !isDone && !code; await sleep(2)) {
  const gone = listed.find((job) => !ana.s.jobs.get(job.id));
  if (gone) code = await refusal(() => ana.s.jobs.update(gone.id, { title: "Mine" }));
}
must(await syncing, "the tablet did not sync");
finish(
  !code,
  "that every job in a live query's latest result can be edited",
  code ? `an edit that threw ${code}` : "no such job",
);
