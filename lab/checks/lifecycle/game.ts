// One game: rounds of work on a cluster whose nodes are killed, which is backed up, lost and restored several times.

import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Cluster, type ClusterOptions } from "../../harness/cluster.ts";
import type { App } from "../../harness/devices/device.ts";
import { GoDevice } from "../../harness/devices/go.ts";
import { DeviceHost } from "../../harness/devices/host.ts";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { SdkDevice } from "../../harness/devices/sdk.ts";
import { generateSchema } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { Turmoil } from "../../harness/turmoil.ts";
import { until } from "../../harness/wait.ts";
import { erasedValuesIn, judgeEnding, type Ending, type Spaces } from "./judge.ts";
import { Ledger } from "./ledger.ts";
import { COLLECTIONS, Office, SPACES } from "./office.ts";
import { Technician } from "./technician.ts";

const MIGRATIONS = fileURLToPath(new URL("migrations", import.meta.url));
const STEPS_PER_ROUND = 40;

/** A late edit to a child that a restore has lost keeps its values for "about ten seconds": a leader's pause, and then its search. */
const LATE_ERASURE_MS = 12_000;

/** Those with one space are contractors. */
const USERS = [
  { user: "ana", client: "sdk", spaces: SPACES, blocksWebSockets: true },
  { user: "bo", client: "sdk", spaces: SPACES },
  { user: "cy", client: "sdk", spaces: [SPACES[0]] },
  { user: "di", client: "go", spaces: SPACES },
  { user: "ed", client: "go", spaces: [SPACES[1]] },
];

export interface Setting extends ClusterOptions {
  seed: string;
  restores: number;
}

/** Leaves the story in the setting's folder, beside the nodes' data and logs, and the ending too if there are findings. */
export async function play(setting: Setting): Promise<{ ledger: Ledger; ending: Ending }> {
  const cluster = await Cluster.start(setting);
  const go = new DeviceHost(setting.product.goDevice);
  const game = new Game(setting, cluster);
  try {
    await game.begin(go);
    const ending = await Promise.race([game.play(), cluster.crashed]);
    judgeEnding(game.ledger, ending);
    if (game.ledger.findings.length > 0)
      fs.writeFileSync(`${setting.dir}/ending.json`, JSON.stringify(ending));
    return { ledger: game.ledger, ending };
  } finally {
    fs.writeFileSync(`${setting.dir}/story.txt`, game.ledger.story.join("\n"));
    await game.everybody(({ device }) => device.close());
    go.close();
    await cluster.close();
  }
}

export async function publishApp({ product, dir }: ClusterOptions, cluster: Cluster): Promise<App> {
  await cluster.command("migrate", "publish", `${MIGRATIONS}/001.yaml`);
  const schema = await generateSchema(product, MIGRATIONS, 1, dir);
  return { version: 1, schema, migrations: MIGRATIONS, collections: COLLECTIONS, sums: ["total"] };
}

class Game {
  readonly ledger = new Ledger();
  private readonly technicians: Technician[] = [];
  private readonly random: Random;
  private readonly office: Office;
  private readonly turmoil?: Turmoil;
  private backups = 0;
  /** The addresses that each backup surely has. */
  private readonly backedUp = new Map<string, Set<string>>();

  constructor(
    private readonly setting: Setting,
    private readonly cluster: Cluster,
  ) {
    this.random = new Random(`${setting.seed}/faults`);
    if (setting.isHarsh) this.turmoil = new Turmoil(cluster, new Random(`${setting.seed}/turmoil`));
    this.office = new Office(cluster, new Random(`${setting.seed}/office`), this.ledger);
  }

  async begin(go: DeviceHost): Promise<void> {
    const [{ cluster, ledger, office }, { product, dir, seed, isHarsh }] = [this, this.setting];
    const app = await publishApp(this.setting, cluster);
    const sdk = await loadSdk(product, ...(isHarsh ? ["storage/sqlite"] : []));
    for (const { user, client, spaces, blocksWebSockets } of USERS) {
      const token = cluster.token(user, spaces);
      const urls = this.random.shuffle(cluster.proxyUrls);
      const file = isHarsh ? `${dir}/${user}.db` : undefined;
      const options = { user, spaces, app, token, urls, blocksWebSockets, file };
      const device = await (client === "go"
        ? GoDevice.open(go, options)
        : SdkDevice.open(sdk, options));
      const random = new Random(`${seed}/${user}`);
      this.technicians.push(new Technician(device, options, random, ledger, office));
    }
    const noise = new Random(`${seed}/links`);
    for (const { proxy } of cluster.nodes) proxy.faults.breaks = () => noise.chance(0.005);
    fs.mkdirSync(`${dir}/backups`);
  }

  everybody<T>(act: (technician: Technician) => Promise<T>): Promise<T[]> {
    return Promise.all(this.technicians.map(act));
  }

  async play(): Promise<Ending> {
    await this.everybody((each) => each.sync());
    await this.round();
    for (let i = 0; i < this.setting.restores; i++) {
      this.ledger.lately.clear();
      const began = performance.now();
      const backup = this.moment().then(() => this.backUp());
      const held = backup.then(() => this.ledger.mayBeHeldSince(began));
      await this.round(held);
      const theft = this.random.pick(this.technicians).loseToken();
      await Promise.all([theft, this.office.erase(this.random.pick(SPACES))]);
      await this.round();
      await this.restore(await backup);
      for (const op of await held) op.mayBeHeldAgain = true;
    }
    await this.round();
    Object.assign(this.ledger.activity, this.turmoil?.tally);
    return this.finish();
  }

  /** Lets a random part of a round pass. */
  private moment(): Promise<void> {
    return sleep(this.random.below(1000));
  }

  private async round(meanwhile?: Promise<unknown>): Promise<void> {
    const work = Promise.all([
      this.everybody((each) => each.work(STEPS_PER_ROUND)),
      this.office.work(STEPS_PER_ROUND),
      meanwhile,
    ]);
    await Promise.all([work, this.turmoil?.during(work) ?? this.killANode()]);
  }

  private async killANode(): Promise<void> {
    const node = this.random.pick(this.cluster.nodes);
    await this.moment();
    await node.stop("SIGKILL");
    await this.moment();
    await this.cluster.startNode(node);
    this.ledger.note("kills");
  }

  private async backUp(): Promise<string> {
    const backup = `${this.setting.dir}/backups/${++this.backups}`;
    this.backedUp.set(backup, new Set(this.ledger.stored));
    await this.cluster.command("backup", backup);
    this.ledger.note("backups", backup);
    return backup;
  }

  /** A later backup beside the one that is restored has the erasures and the revocations. Some devices are already waiting. */
  private async restore(backup: string): Promise<void> {
    await this.backUp();
    await this.cluster.wipe();
    this.ledger.note("restores", backup);
    this.ledger.restoreOnly(this.backedUp.get(backup)!);
    for (const op of this.ledger.additions.values()) op.reapplied &&= "perhaps";
    for (const job of this.ledger.lately) this.ledger.unmoved.add(job);
    const restore = this.cluster.command("restore", backup, "--keep-tokens");
    const eager = this.technicians.filter(() => this.random.chance(0.4));
    await Promise.all([
      restore,
      this.office.tryRevokedTokens(restore),
      ...eager.map((each) => each.sync()),
    ]);
  }

  private async finish(): Promise<Ending> {
    const { office } = this;
    await office.setRules("open");
    // A retry may need another's: a parted edit's, then a job's create, then a note's.
    for (let pass = 0; pass < 4; pass++) {
      await until("held edits", async () => !(await office.holdsEdits()) || undefined);
      await this.everybody((each) => each.sync());
      await this.everybody((each) =>
        each.retry((code) => code !== "rule_refused" || (pass === 0 && this.random.chance(0.5))),
      );
      await this.everybody((each) => each.sync());
    }
    const deadline = performance.now() + LATE_ERASURE_MS;
    const ending = await this.observe();
    await this.awaitLateErasures(ending, deadline);
    return ending;
  }

  /** The ending itself is judged. Only the values that may be late in it are looked for again. */
  private async awaitLateErasures(ending: Ending, deadline: number): Promise<void> {
    const { ledger } = this;
    let left = erasedValuesIn(ledger, ending).filter(({ mayBeLate }) => mayBeLate);
    for (let isLast = false; left.length > 0 && !isLast;) {
      ledger.note("waits for an erasure", left.map(({ description }) => description).join("; "));
      await sleep(Math.min(500, deadline - performance.now()));
      isLast = performance.now() >= deadline;
      left = erasedValuesIn(ledger, await this.observe());
    }
    for (const { description } of left) ledger.find("an erased value stays", description);
  }

  private async observe(): Promise<Ending> {
    const { office } = this;
    const screens = await this.everybody((each) => each.sync());
    const spaces: Spaces = {};
    for (const space of SPACES) spaces[space] = await office.records(space);
    const conflicts = await this.everybody(({ device }) => device.conflicts());
    const traces = {
      "the server's logs": await office.listed("log", "edits"),
      "the server's conflicts": await office.listed("conflicts"),
      "the devices' conflicts": JSON.stringify(conflicts),
    };
    return { spaces, screens, kept: await office.listed("rejections"), traces };
  }
}
