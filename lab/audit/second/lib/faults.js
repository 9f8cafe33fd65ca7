// The faults. Each returns once it has been undone, and at most one disk is bad at a time.

import fs from "node:fs";
import { now, sleep } from "./util.js";
import { SPACES } from "./workload.js";

const remove = (path) => fs.rmSync(path, { recursive: true, force: true });

function replace(to, from) {
  remove(to);
  fs.cpSync(from, to, { recursive: true });
}

export function nodeFaults(cluster, random) {
  const pick = () => random.pick(cluster.nodes);
  const linger = () => sleep(500 + random.below(5000));

  async function restart(nodes, signal, meanwhile = linger) {
    await Promise.all(nodes.map((node) => node.stop(signal)));
    await meanwhile();
    nodes.forEach((node) => cluster.start(node));
  }

  /** Keeps a copy of the node's disk, for a later fault to put back. */
  function copyDisk(node) {
    replace(`${node.data}.old`, node.data);
  }

  async function badDisk(node, others, spoil) {
    await cluster.settled();
    await restart([node, ...others], "SIGKILL", spoil);
    await cluster.settled();
  }

  async function oldDisk(withAnother) {
    const node = cluster.nodes.find(({ data }) => fs.existsSync(`${data}.old`)) ?? pick();
    if (!fs.existsSync(`${node.data}.old`)) {
      await restart([node], "SIGKILL", () => copyDisk(node));
      await sleep(3000);
    }
    const others = withAnother ? [random.pick(cluster.nodes.filter((n) => n !== node))] : [];
    await badDisk(node, others, () => replace(node.data, `${node.data}.old`));
    remove(`${node.data}.old`);
  }

  return {
    async kill(node = pick()) {
      await restart([node], "SIGKILL", () => (copyDisk(node), linger()));
    },
    terminate: () => restart([pick()], "SIGTERM"),
    "kill-all": () => restart(cluster.nodes, "SIGKILL", () => sleep(300)),
    async pause(node = pick()) {
      node.process?.kill("SIGSTOP");
      await linger();
      node.process?.kill("SIGCONT");
    },
    async "cut-off"(node = pick()) {
      node.cutOff = true;
      await linger();
      node.cutOff = false;
    },
    // P14: with one node long silent, another restarts, and every shard must then go on without the first.
    async "down-and-restart"(down = pick()) {
      await cluster.settled();
      await restart([down], "SIGKILL", async () => {
        await sleep(5000);
        await restart([random.pick(cluster.nodes.filter((node) => node !== down))], "SIGKILL");
        const op = { op: "delete", collection: "pings", id: "none" };
        await Promise.all(SPACES.map((space) => cluster.admin.edit(space, 2, op)));
      });
    },
    "empty-disk": (node = pick()) => badDisk(node, [], () => remove(node.data)),
    "old-disk": () => oldDisk(false),
    "old-disk-and-kill": () => oldDisk(true),
    async "split-and-kill"() {
      // Every original shard is split, since nothing outside says which holds a space.
      const shards = [0, 1, 2].map(String);
      const split = cluster.run("cluster", "split", ...shards);
      await sleep(random.below(1500));
      await restart([pick()], "SIGKILL", () => sleep(500));
      await split;
    },
  };
}

export function deviceFaults(fleet, cluster, random, { restores, record }) {
  const pick = () => random.pick(fleet.devices);
  const storage = (device) => `${cluster.dir}/device-${device.w}`;
  return {
    "kill-device": (device = pick()) =>
      fleet.relaunch(device, () => {
        if (!fs.existsSync(`${storage(device)}.old`)) {
          replace(`${storage(device)}.old`, storage(device));
          device.copiedAt = now();
        }
      }),
    // The first two devices stay on version 1 until it is retired.
    async "change-version"(device = random.pick(fleet.devices.slice(2))) {
      device.version = 2 + random.below(fleet.told.newest - 1);
      await fleet.relaunch(device);
    },
    async "old-device"(device = pick()) {
      if (!restores || !fs.existsSync(`${storage(device)}.old`)) return;
      await fleet.relaunch(device, () => {
        replace(storage(device), `${storage(device)}.old`);
        remove(`${storage(device)}.old`);
        record("restored", { w: device.w, date: Date.now(), copiedAt: device.copiedAt });
      });
    },
    revoke: (device = pick()) => cluster.run("token", "revoke", `user${device.w}`),
  };
}
