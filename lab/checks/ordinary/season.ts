// A season is the life of one cluster: its crews work side by side, through every release and fault.

import fs from "node:fs";
import { Cluster } from "../../harness/cluster.ts";
import type { App } from "../../harness/devices/device.ts";
import { GoDevice } from "../../harness/devices/go.ts";
import { DeviceHost } from "../../harness/devices/host.ts";
import { HttpDevice } from "../../harness/devices/http.ts";
import { KotlinDevice } from "../../harness/devices/kotlin.ts";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { SdkDevice } from "../../harness/devices/sdk.ts";
import { generateSchema, type Product } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { Faults, STRETCHES } from "./faults.ts";
import type { Event } from "./history.ts";
import { switches } from "./switches.ts";
import { Crew, type World } from "./workload/crew.ts";
import { collectionsOf } from "./workload/screen.ts";

export const SAVES_PER_CREW = 160;

export interface Season {
  product: Product;
  /** A folder that the season may create, for the nodes' data and logs. */
  dir: string;
  seed: string;
  saves: number;
  nodes: number;
  without: string[];
  firstPort?: number;
}

/** Plays a season, and returns the history of each crew by its name. */
export async function playSeason(season: Season): Promise<Record<string, Event[]>> {
  const { product, dir, seed } = season;
  const isOn = switches(season.without);
  fs.mkdirSync(dir, { recursive: true });
  const cluster = await Cluster.start(season);
  const go = isOn("go") ? new DeviceHost(product.goDevice) : undefined;
  const kotlin = isOn("kotlin") ? KotlinDevice.startHost(product) : undefined;
  try {
    const faults = new Faults(cluster, dir, new Random(`${seed}/faults`), isOn);
    await faults.publishFirstVersions();
    const sdk = isOn("sdk") ? await loadSdk(product) : undefined;
    let sdkDevices = 0;
    const world: World = {
      seed,
      isOn,
      cluster,
      apps: await buildApps(season, faults.migrations, isOn("migrations") ? 5 : 1),
      async openDevice(client, options) {
        if (client === "http") return new HttpDevice(options);
        if (client === "go") return GoDevice.open(go!, options);
        if (client === "kotlin") return KotlinDevice.open(kotlin!, options);
        options.blocksWebSockets = isOn("polling") && sdkDevices++ % 3 === 0;
        return SdkDevice.open(sdk!, options);
      },
    };
    const length = Math.ceil(season.saves / SAVES_PER_CREW);
    const crews = Array.from({ length }, (_, i) => new Crew(world, String(i + 1)));
    await Promise.race([play(crews, faults, season.saves), cluster.crashed]);
    return Object.fromEntries(crews.map((crew) => [crew.name, crew.history]));
  } finally {
    go?.close();
    kotlin?.close();
    await cluster.close();
  }
}

async function play(crews: Crew[], faults: Faults, saves: number): Promise<void> {
  const all = (act: (crew: Crew) => unknown) => Promise.all(crews.map(act));
  await all((crew) => crew.start(faults.releases));
  for (let stretch = 0; stretch < STRETCHES; stretch++) {
    const done = await faults.before(stretch);
    if (done === "backup") await all((crew) => crew.history.push({ type: "backup" }));
    if (done === "restore") await all((crew) => crew.recover());
    const target = Math.ceil((saves * (stretch + 1)) / STRETCHES / crews.length);
    await Promise.all([
      all((crew) => crew.work(target, faults.releases)),
      faults.during(stretch, (text) => all((crew) => crew.history.push({ type: "notice", text }))),
    ]);
  }
  await all((crew) => crew.finish());
}

async function buildApps({ product, dir }: Season, migrations: string, newest: number) {
  const apps: Record<number, App> = {};
  for (let version = 1; version <= newest; version++) {
    const schema = await generateSchema(product, migrations, version, dir);
    apps[version] = {
      version,
      schema,
      migrations,
      collections: collectionsOf(version),
      sums: ["hours"],
    };
  }
  return apps;
}
