// Written by a model. All three nodes are put back to a snapshot of their disks, and nobody runs `cluster abandon`. Ana, who holds a part of the space,
// had an edit acknowledged after the snapshot. The office's new edits pass her cursor before she returns. Her edit is gone, and nobody is told. CONTROL=1 only restarts the nodes.
import fs from "node:fs";
import {
  A,
  CONTROL,
  cluster,
  create,
  fine,
  finish,
  must,
  scoped,
  show,
  until,
} from "./lib/world.mjs";

const nodes = await cluster(["{create: jobs, fields: {assignee: string}}"]),
  n = nodes[0],
  job = (id) => create("jobs", id, { assignee: "ana" });
fine(
  await n.rules({
    version: 1,
    scopes: [{ collection: "jobs", match: [{ record: "assignee", token: "auth.sub" }] }],
  }),
);
await n.edit(1, job("old"));
const ana = await n.device("ana", 1, [A], { token: scoped("ana") });
const down = () => Promise.all(nodes.map((node) => node.kill())),
  up = () => Promise.all(nodes.map((node) => node.serve()));
await down();
for (const { data } of nodes) fs.cpSync(data, `${data}-snapshot`, { recursive: true });
await up();
await ana.s.jobs.create({ id: "ana-1", assignee: "ana" });
await ana.sync();
await down();
if (!CONTROL)
  for (const { data } of nodes) {
    fs.rmSync(data, { recursive: true });
    fs.renameSync(`${data}-snapshot`, data);
  }
await up();
must(
  await until(30_000, async () => (await n.get("records/jobs", 1)).status === 200),
  "the cluster did not return",
);
for (const id of ["new-1", "new-2", "new-3", "new-4"]) await n.edit(1, job(id));
await ana.trySync(20_000);
await ana.launch();
const isSynced = await ana.trySync(20_000),
  ids = (jobs) => show(jobs.map(({ id }) => id).sort());
const [hers, servers] = [ids(ana.s.jobs.list()), ids(await n.records("jobs"))];
finish(
  !isSynced || (hers === servers && (servers.includes("ana-1") || ana.told > 0)),
  "her acknowledged job ana-1 back on both sides, or a tablet that tells of its loss",
  `${hers} on the tablet and ${servers} on the server, with the status ${ana.db.status} and ${ana.told} entries`,
);
