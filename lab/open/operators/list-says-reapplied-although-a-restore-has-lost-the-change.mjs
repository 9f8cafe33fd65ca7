// A space keeps a refused edit, and its job moves to another shard. An admin applies the edit while a backup runs. After a restore the job lacks the
// change, and the list of rejections still marks it as `reapplied`, until she applies it again. With CONTROL=1 she applies it just after the backup.
// Written by a model.
import { call, cluster, dir, finish, sure } from "./lib/world.mjs";
import { tornBackup } from "./lib/torn-backup.mjs";

const old = await cluster("old"),
  CREWS = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9];
await old.publish(1, "  - create: jobs\n    fields: {hours: int}\n");
await old.rules("version: 1\nrules:\n  - {name: frozen, collection: jobs, valid: 'hours < 1'}\n");
for (const i of CREWS) {
  await old.create(`a${i}:x`, "j", { hours: 0 });
  await call(`${old.url}/v1/spaces/a${i}:x/edits`, {
    version: 1,
    writer: "erp",
    edits: [{ seq: 1, ops: [{ op: "update", collection: "jobs", id: "j", set: { hours: 5 } }] }],
  });
  await sure(old.cli("space", "move", `a${i}:x`, "jobs", "j", "--to", `b${i}:x`, "--version", 1));
}
await old.rules("version: 1\nrules: []\n");
await tornBackup(old, `${dir}/backups/b`, async () => {
  for (const i of CREWS) await sure(old.cli("space", "reapply", `a${i}:x`, 2));
});
await old.kill();

const restored = await cluster("new", { ports: old.ports });
await sure(restored.cli("restore", `${dir}/backups/b`, "--since", old.nodes[0].data));
let wrong = 0;
for (const { space, record } of await restored.export()) {
  const { rejections } = (await call(`${restored.url}/v1/spaces/a${space[1]}:x/rejections`)).json;
  if (rejections[0].reapplied && record.hours !== 5) wrong++;
}
finish(
  !wrong,
  `expected each edit that is listed as reapplied to be in its job; ${wrong} of ${CREWS.length} are not`,
);
