// A restore has lost a program's edit 1, to a moved job, and kept its edit 2. The program retries 2 and adds edit 3, for a job that is moving just then. It gets a `gap`
// whose `next` is 3, which it has just sent, and not 1. Only its next request gets the right one. CONTROL=1 has the edits come just after the backup. Written by a model.
import { call, cluster, dir, finish, must, sleep, sure } from "./lib/world.mjs";
import { tornBackup } from "./lib/torn-backup.mjs";

const old = await cluster("old", { shards: 2 }),
  JOBS = ["moved", "stayed", "moving"],
  writers = Array.from({ length: 80 }, (_, i) => i);
const spaceOf = (i) => `a${i % 10}:x`,
  at = (i) => `${old.url}/v1/spaces/${spaceOf(i)}`;
const send = (i, ...seqs) =>
  call(`${at(i)}/edits`, {
    version: 1,
    writer: `w${i}`,
    edits: seqs.map((seq) => ({
      seq,
      ops: [{ op: "update", collection: "jobs", id: JOBS[seq - 1] + i, set: { hours: 5 } }],
    })),
  });
async function move(i, job) {
  const reply = await call(`${at(i)}/records/jobs/${job}${i}/move?version=1`, {
    to: `b${i % 10}:x`,
  });
  must(reply.text, reply.status === 200);
}
await old.publish(1, "  - create: jobs\n    fields: {hours: int}\n");
for (const i of writers) {
  await old.apply(
    spaceOf(i),
    JOBS.map((job) => ({ op: "create", collection: "jobs", id: job + i, set: { hours: 0 } })),
  );
  await move(i, "moved");
}
await tornBackup(old, `${dir}/backups/b`, async () => {
  for (const i of writers) await send(i, 1, 2);
});
await old.kill();

const restored = await cluster("new", { shards: 2, ports: old.ports });
await sure(restored.cli("restore", `${dir}/backups/b`, "--since", old.nodes[0].data));
let wrong = 0;
for (const i of writers) {
  await send(i, 2);
  const [, reply] = await Promise.all([move(i, "moving"), sleep(i % 4).then(() => send(i, 2, 3))]);
  if (reply.json.code === "gap" && reply.json.next !== 1) wrong++;
}
finish(!wrong, `expected every gap to lead to edit 1; ${wrong} lead to another`);
