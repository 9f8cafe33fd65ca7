// Fails the nodes of a cluster in one way after another, for as long as some work goes on.

import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import type { Cluster } from "./cluster.ts";
import type { Node } from "./node.ts";
import type { Random } from "./random.ts";

/** A node is missed after about a second, so most faults outlast that. */
const FAULT_MS = { least: 300, spread: 2700 };
const LONGEST_CALM_MS = 1500;
/** A starved node runs for a tenth of the time. */
const STARVED_MS = { stopped: 180, running: 20 };

/** What the nodes' logs say of each change of leader. */
const LOGGED = { elections: "won an election", handovers: "handing over the lead" };

type Fault = (cluster: Cluster, node: Node, ms: number) => Promise<unknown>;

const FAULTS: Record<string, Fault> = {
  kills: (cluster, node, ms) => restart(cluster, [node], "SIGKILL", ms),
  "kills of all": (cluster, _, ms) => restart(cluster, cluster.nodes, "SIGKILL", ms),
  restarts: (cluster, node, ms) => restart(cluster, [node], "SIGTERM", ms),
  pauses: (cluster, node, ms) => cluster.pauseNode(node, () => sleep(ms)),
  partitions: cutOff,
  starvations: starve,
};

async function restart(cluster: Cluster, nodes: Node[], signal: "SIGKILL" | "SIGTERM", ms: number) {
  await Promise.all(nodes.map((node) => node.stop(signal)));
  await sleep(ms);
  await Promise.all(nodes.map((node) => cluster.startNode(node)));
}

/** Clients still reach the node. */
async function cutOff({ nodes }: Cluster, node: Node, ms: number) {
  for (const other of nodes)
    other.peerProxy.faults.holds = (greeting) => other === node || greeting.includes(node.address);
  await sleep(ms);
  for (const { peerProxy } of nodes) {
    peerProxy.faults.holds = undefined;
    peerProxy.release();
  }
}

async function starve(cluster: Cluster, node: Node, ms: number) {
  for (const end = performance.now() + 2 * ms; performance.now() < end;) {
    await cluster.pauseNode(node, () => sleep(STARVED_MS.stopped));
    await sleep(STARVED_MS.running);
  }
}

export class Turmoil {
  private readonly counts: Record<string, number> = {};
  /** The faults that are still to come before any is repeated. */
  private deck: string[] = [];

  /** The cluster must be harsh, or no node can be cut off. */
  constructor(
    private readonly cluster: Cluster,
    private readonly random: Random,
  ) {}

  /** Ends once `work` has ended, and every node is back. */
  async during(work: Promise<unknown>): Promise<void> {
    const { cluster, random } = this;
    let hasEnded = false;
    const end = () => (hasEnded = true);
    const isOver = () => hasEnded;
    work.then(end, end);
    do {
      if (this.deck.length === 0) this.deck = random.shuffle(Object.keys(FAULTS));
      const name = this.deck.pop()!;
      await sleep(random.below(LONGEST_CALM_MS));
      this.count(name);
      const ms = FAULT_MS.least + random.below(FAULT_MS.spread);
      await FAULTS[name](cluster, random.pick(cluster.nodes), ms);
    } while (!isOver());
  }

  count(what: string): void {
    this.counts[what] = (this.counts[what] ?? 0) + 1;
  }

  /** What the cluster has been through. */
  get tally(): Record<string, number> {
    const logs = this.cluster.nodes.map(({ log }) => fs.readFileSync(log, "utf8")).join();
    const logged = Object.entries(LOGGED).map(([what, line]) => [
      what,
      logs.split(line).length - 1,
    ]);
    return { ...this.counts, ...Object.fromEntries(logged) };
  }
}
