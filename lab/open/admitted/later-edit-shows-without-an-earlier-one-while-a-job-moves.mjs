// For 40 s, Ana numbers a job and then a permit, while the office moves the job to and fro. Eight tablets that follow both spaces keep reconnecting.
// Neither may show the permit with a higher number than the job. With CONTROL=1 the job stays. It depends on timing. Written by a model.
import { A, B, CONTROL, create, finish, sleep, start } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {n: int}}"], { shards: 8 }),
  end = Date.now() + 40_000,
  wrong = [];
await n.edit(1, [create("jobs", "job", { n: 0 }), create("jobs", "permit", { n: 0 })]);
const [ana, ...readers] = await Promise.all(
    Array.from({ length: 9 }, (_, i) => n.device(`user${i}`, 1, [A, B])),
  ),
  holding = (device) =>
    [A, B].map((space) => device.db.space(space).jobs).find((jobs) => jobs.get("job"));
let looks = 0,
  moves = 0,
  number = 0;

async function write() {
  ana.db.connect();
  for (; Date.now() < end; await sleep(5)) {
    const jobs = holding(ana);
    if (jobs && ana.db.pending.length < 20)
      await Promise.all([
        jobs.update("job", { n: ++number }),
        ana.s.jobs.update("permit", { n: number }),
      ]);
  }
}
async function move() {
  for (
    let way = [A, B];
    !CONTROL && Date.now() < end;
    way = way.toReversed(), moves++, await sleep(Math.random() * 60)
  )
    await n.move("jobs/job", 1, ...way);
}
async function read(device) {
  const look = () => {
    const [job, permit] = [holding(device)?.get("job").n, device.s.jobs.get("permit").n];
    looks++;
    if (job < permit) wrong.push(`the permit at ${permit} beside the job at ${job}`);
  };
  for (const space of [A, B]) device.db.space(space).jobs.watch({}, look);
  for (; Date.now() < end; await sleep(Math.random() * 300)) {
    device.db.connect();
    await sleep(Math.random() * 300);
    device.db.disconnect();
  }
}
await Promise.all([write(), move(), ...readers.map(read)]);
finish(
  !wrong.length,
  "no later edit without the earlier",
  `${wrong.length} in ${looks} looks, ${number} pairs and ${moves} moves, with ${ana.db.rejected.length} rejected ${wrong[0] ?? ""}`,
);
