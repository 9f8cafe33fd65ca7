// A season is the life of one cluster: its crews work side by side, through every release and fault.

import fs from "node:fs";
import { Cluster } from "../../harness/cluster.ts";
import type { Product } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { Turmoil } from "../../harness/turmoil.ts";
import { Faults, STRETCHES } from "./faults.ts";
import type { Event } from "./history.ts";
import { Libraries } from "./libraries.ts";
import { switches } from "./switches.ts";
import { Crew, type World } from "./workload/crew.ts";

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
  /** These two are as in `ClusterOptions`. */
  isHarsh?: boolean;
  previous?: Product;
}

/** Plays a season, and returns the history of each crew by its name. */
export async function playSeason(season: Season): Promise<Record<string, Event[]>> {
  const { product, dir, seed } = season;
  // The previous release has no Kotlin library.
  const isOn = switches([...season.without, ...(season.previous ? ["kotlin"] : [])]);
  fs.mkdirSync(dir, { recursive: true });
  const cluster = await Cluster.start(season);
  const turmoil = season.isHarsh ? new Turmoil(cluster, new Random(`${seed}/turmoil`)) : undefined;
  const libraries: Libraries[] = [];
  try {
    const faults = new Faults(cluster, dir, new Random(`${seed}/faults`), isOn, turmoil);
    await faults.publishFirstVersions();
    const newest = isOn("migrations") ? 5 : 1;
    for (const release of season.previous ? [season.previous, product] : [product]) {
      const setting = {
        isOn,
        isHarsh: season.isHarsh,
        product: release,
        dir: `${dir}/apps-${libraries.length}`,
      };
      libraries.push(await Libraries.build(setting, faults.migrations, newest));
    }
    const [first, last] = [libraries[0], libraries.at(-1)!];
    // Apps get the new clients only once every node has been upgraded, as the changelog asks.
    const shipped = () => (cluster.outdated.length > 0 ? first : last);
    const world: World = {
      seed,
      isOn,
      cluster,
      get apps() {
        return shipped().apps;
      },
      openDevice(client, options) {
        const file = season.isHarsh ? `${dir}/${options.user}.db` : undefined;
        return shipped().open(client, { ...options, file });
      },
      count: turmoil && ((what) => turmoil.count(what)),
    };
    const length = Math.ceil(season.saves / SAVES_PER_CREW);
    const crews = Array.from({ length }, (_, i) => new Crew(world, String(i + 1)));
    await Promise.race([play(crews, faults, season.saves), cluster.crashed]);
    if (turmoil) console.error(`season ${seed}: ${describe(turmoil.tally)}`);
    return Object.fromEntries(crews.map((crew) => [crew.name, crew.history]));
  } finally {
    for (const each of libraries) each.close();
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
    const work = all((crew) => crew.work(target, faults.releases));
    await Promise.all([
      work,
      faults.during(stretch, work, (text) =>
        all((crew) => crew.history.push({ type: "notice", text })),
      ),
    ]);
  }
  await all((crew) => crew.finish());
}

function describe(tally: Record<string, number>): string {
  return Object.entries(tally)
    .map(([what, count]) => `${count} ${what}`)
    .join(", ");
}
