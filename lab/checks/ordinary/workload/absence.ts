// A loser who is away while her conflict leaves her space. Every member of a crew follows all its jobs, as the judge needs,
// so two more people play this on jobs of their own.

import { Api } from "../../../harness/api.ts";
import type { Cluster } from "../../../harness/cluster.ts";
import type { App, Client, Device, DeviceOptions } from "../../../harness/devices/device.ts";
import type { Absence } from "../history.ts";
import { pagesOf } from "./screen.ts";

interface World {
  cluster: Cluster;
  apps: Record<number, App>;
  openDevice(client: Client, options: DeviceOptions): Promise<Device>;
}

export async function playAbsences(
  { cluster, apps, openDevice }: World,
  crew: string,
  client: Client,
): Promise<Absence[]> {
  const [here, there] = [`east-${crew}:crew`, `west-${crew}:crew`];
  const open = (kind: Client, user: string) =>
    openDevice(kind, {
      user,
      app: apps[1],
      urls: cluster.urls,
      spaces: [here],
      token: cluster.token(user, [here]),
    });
  const user = `fay-${crew}`;
  const [loser, winner] = [await open(client, user), await open("sdk", `gus-${crew}`)];
  const api = new Api(cluster.urls, cluster.token("office", [here, there]));
  const events: Absence[] = [];
  for (const [i, cause] of (["the winner kept his side", "the job moved"] as const).entries()) {
    const id = `job${i + 1}`;
    await winner.save(
      here,
      [{ op: "create", collection: "jobs", values: { id, status: "open" } }],
      "spread",
    );
    for (const device of [winner, loser]) await device.sync();
    for (const [device, status] of [
      [loser, "unsafe"],
      [winner, "fine"],
    ] as const) {
      const shown = pagesOf(await device.read()).find(({ job }) => job.id === id)!.job;
      await device.save(
        here,
        [{ op: "update", collection: "jobs", shown, change: (job) => void (job.status = status) }],
        "spread",
      );
      await device.sync();
    }
    if (cause === "the job moved")
      await api.must(`/v1/spaces/${here}/records/jobs/${id}/move?version=1`, { to: there });
    else for (const { key } of await winner.conflicts()) await winner.keep!(key, "won");
    for (const device of [winner, loser]) await device.sync();
    const isTold = (await loser.conflicts()).some((c) => c.id === id && c.lost.subject === user);
    events.push({ type: "absence", user, cause, isTold });
  }
  for (const device of [loser, winner]) await device.close();
  return events;
}
