// A single node with tokens, which a script can back up and replace by a restored one at the same URL. Written by a model.
import { cluster, device, dir, must, sleep, sure, token, withAuth } from "./world.mjs";

export const JOBS = `  - create: jobs
    fields:
      title: string
      assignee: string
      hours: {type: int, merge: sum}
`;
export async function restorable({ steps = JOBS, flags = [], release } = {}) {
  await withAuth();
  const w = { c: await cluster("first", { flags, release }), devices: {} };
  await w.c.publish(1, steps);
  w.device = async (
    user,
    spaces,
    grants = spaces.flatMap((space) => ["--write", space]),
    options = {},
  ) => {
    w.devices[user] = await device(w.c.url, {
      spaces,
      release,
      token: await token(user, ...grants),
      ...options,
    });
    return (await w.sync(w.devices[user]), w.devices[user]);
  };
  w.sync = async (...devices) => {
    for (const d of devices) must("a device did not sync", await d.sync());
  };
  /** Has a device make an edit and sync, and fails unless that is acknowledged as applied. */
  w.applied = async (d, making) => {
    const { verdict } = await making;
    await w.sync(d);
    must(JSON.stringify(await verdict), (await verdict).status === "applied");
  };
  w.backup = () => sure(w.c.cli("backup", `${dir}/backups/one`));
  w.restore = async (...more) => {
    const old = w.c;
    await old.kill();
    w.c = await cluster("second", { ports: old.ports, flags, release });
    return sure(w.c.cli("restore", `${dir}/backups/one`, "--since", old.nodes[0].data, ...more));
  };
  /** Gives the server time to retry what it holds, and every device time to hear of that. */
  w.settle = async () => {
    for (let round = 0; round < 4; round++) {
      await w.sync(...Object.values(w.devices));
      await sleep(1000);
    }
  };
  w.told = () =>
    Object.entries(w.devices).flatMap(([user, { db }]) => [
      ...db.rejected.filter((e) => !e.reapplied).map((e) => `${user}: ${e.code} (${e.reason})`),
      ...db.conflicts.map(() => `${user}: a conflict`),
      ...db.setAside.map(() => `${user}: set aside`),
    ]);
  return w;
}
