// What happens to the cluster while the crews work: releases, a restore from a backup, bad links and failing nodes.

import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import type { Cluster } from "../../harness/cluster.ts";
import { Random } from "../../harness/random.ts";
import type { Turmoil } from "../../harness/turmoil.ts";
import type { IsOn } from "./switches.ts";
import type { Releases } from "./workload/crew.ts";

const APP = fileURLToPath(new URL("app", import.meta.url));

/** A season has this many stretches of work, and at most one release in each. */
export const STRETCHES = 8;
/** Nodes of the previous release are upgraded in the second and third stretch, which leaves five for the devices. */
const UPGRADES = { first: 1, last: 2 };

interface Release {
  stretch: number;
  text: string;
  command: string[];
  after: Releases;
}

export class Faults {
  /** The migrations from which the apps are built. */
  readonly migrations: string;
  releases: Releases;

  private readonly plan: Release[] = [];
  /** The backup is taken before this stretch, and restored one or two stretches later. */
  private readonly backupAt: number;
  private readonly restoreAt: number;

  constructor(
    private readonly cluster: Cluster,
    private readonly dir: string,
    private readonly random: Random,
    private readonly isOn: IsOn,
    private readonly turmoil?: Turmoil,
  ) {
    this.migrations = `${dir}/migrations`;
    fs.cpSync(`${APP}/migrations`, this.migrations, { recursive: true });
    const mended = `${dir}/004.yaml`;
    fs.writeFileSync(mended, fs.readFileSync(this.file(4), "utf8").replace('" | "', '" / "'));
    if (!isOn("amendments")) fs.copyFileSync(mended, this.file(4));

    const first = isOn("migrations") ? 2 : 1;
    this.releases = { newest: first, current: first };
    const plan = (
      stretch: number,
      verb: string,
      target: string,
      newest: number,
      current = newest,
    ) => {
      const text = `${verb} of version ${newest}`;
      this.plan.push({
        stretch,
        text,
        command: ["migrate", verb, target],
        after: { newest, current },
      });
    };
    if (isOn("migrations")) {
      plan(1, "publish", this.file(3), 3);
      plan(2, "publish", this.file(4), 4);
      this.plan.at(-1)!.command.push("--allow-loss", "--max-failing=100");
      if (isOn("amendments")) plan(4, "amend", mended, 4);
      if (isOn("rollbacks")) plan(5, "publish", this.file(5), 5);
      if (isOn("rollbacks")) plan(7, "rollback", "5", 5, 4);
    }
    this.backupAt = isOn("restores") ? 1 + random.below(STRETCHES - 3) : Infinity;
    this.restoreAt = this.backupAt + 1 + random.below(2);
  }

  async publishFirstVersions(): Promise<void> {
    for (let version = 1; version <= this.releases.newest; version++) {
      await this.cluster.command("migrate", "publish", this.file(version));
    }
    if (this.isOn("close")) await this.cluster.command("rules", "publish", `${APP}/rules.yaml`);
  }

  /** Takes or restores the backup if it is due before this stretch, and says which it did. */
  async before(stretch: number): Promise<"backup" | "restore" | undefined> {
    const { cluster } = this;
    const backup = `${this.dir}/backup`;
    if (stretch === this.backupAt) {
      await cluster.command("backup", backup);
      return "backup";
    }
    if (stretch !== this.restoreAt) return;
    await cluster.wipe();
    await cluster.command("restore", backup, "--keep-tokens");
    const lost = this.plan.filter((r) => r.stretch >= this.backupAt && r.stretch < stretch);
    for (const release of lost) await cluster.command(...release.command);
    return "restore";
  }

  /** Makes the release and the faults of one stretch, while the crews work. */
  async during(
    stretch: number,
    work: Promise<unknown>,
    announce: (text: string) => void,
  ): Promise<void> {
    const { cluster, random, isOn } = this;
    const isBad = isOn("bad-links") && random.chance(0.5);
    const noise = new Random(`${random.fraction()}`);
    for (const { proxy } of cluster.nodes) proxy.faults.breaks = () => isBad && noise.chance(0.02);

    const release = this.plan.find((release) => release.stretch === stretch);
    if (release) {
      await cluster.command(...release.command);
      this.releases = release.after;
      announce(release.text);
    }

    await this.upgradeNodes(stretch, announce);
    if (this.turmoil && isOn("node-faults")) return this.turmoil.during(work);
    if (!isOn("node-faults") || !random.chance(0.35)) return;
    const node = random.pick(cluster.nodes);
    const signal = random.pick(["SIGKILL", "SIGTERM", "SIGSTOP"] as const);
    const outage = () => sleep(200 + random.below(1500));
    if (signal === "SIGSTOP") return cluster.pauseNode(node, outage);
    await node.stop(signal);
    await outage();
    await cluster.startNode(node);
  }

  private async upgradeNodes(stretch: number, announce: (text: string) => void): Promise<void> {
    if (stretch < UPGRADES.first) return;
    const { outdated } = this.cluster;
    const count = stretch < UPGRADES.last ? Math.ceil(outdated.length / 2) : outdated.length;
    for (const node of this.random.shuffle(outdated).slice(0, count)) {
      await this.cluster.upgradeNode(node);
      this.turmoil?.count("upgrades of nodes");
      announce(`a node is upgraded, and ${this.cluster.outdated.length} are not`);
    }
  }

  private file(version: number): string {
    return `${this.migrations}/00${version}.yaml`;
  }
}
