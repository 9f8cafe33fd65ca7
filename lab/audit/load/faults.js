// Each fault lasts as long as `hold`, and leaves every node started again.
import {
  cpSync,
  readFileSync,
  readdirSync,
  renameSync,
  rmSync,
  statSync,
  writeFileSync,
} from "node:fs";

const DAMAGED_BYTES = 64;

/** Stops the node, lets `meddle` at its disk, and starts it again. */
const outage =
  (meddle, signal) =>
  async ({ node, rng, hold }) => {
    await node.stop(signal);
    meddle(node, rng);
    await hold();
    await node.start();
  };

const wipe = (node) => rmSync(node.data, { recursive: true });

async function blackout({ cluster, hold }, meddle) {
  await Promise.all(cluster.nodes.map((node) => node.stop()));
  meddle?.();
  await hold();
  await Promise.all(cluster.nodes.map((node) => node.start()));
}

function putBack(node) {
  wipe(node);
  renameSync(`${node.data}.old`, node.data);
}

/** Keeps a copy of the node's disk, and lets the node go on and acknowledge more. */
async function age(context) {
  await outage((node) => cpSync(node.data, `${node.data}.old`, { recursive: true }))(context);
  await context.cluster.ready();
  await context.hold();
}

function damage(node, rng) {
  node.mayStop = true;
  const paths = readdirSync(node.data, { recursive: true }).map((name) => `${node.data}/${name}`);
  const large = paths.filter((path) => statSync(path).isFile() && statSync(path).size > 4096);
  for (const path of large.sort()) {
    const bytes = readFileSync(path);
    const written = bytes.findLastIndex((byte) => byte !== 0);
    const start = rng.below(Math.max(1, written - DAMAGED_BYTES));
    writeFileSync(path, bytes.fill(0xa5, start, start + DAMAGED_BYTES));
  }
}

export const FAULTS = {
  "kill one": outage(() => {}),
  "stop one": outage(() => {}, "SIGTERM"),
  "empty disk": outage(wipe),
  "damaged disk": outage(damage),
  "kill all": (context) => blackout(context),

  async "old disk"(context) {
    await age(context);
    await outage(putBack)(context);
  },

  /** The worst case for a quorum: only two nodes have the last edits, and one of them forgets. */
  async "old disk beside a node that lags"(context) {
    const { cluster, node, rng, hold } = context;
    await age(context);
    cluster.cutOff(rng.pick(cluster.nodes.filter((other) => other !== node)));
    await hold();
    await blackout(context, () => {
      putBack(node);
      cluster.mend();
    });
  },

  async pause({ node, hold }) {
    node.signal("SIGSTOP");
    await hold();
    node.signal("SIGCONT");
  },

  async "cut off"({ cluster, node, hold, ask }) {
    cluster.cutOff(node);
    const [answer] = await Promise.all([ask(node), hold()]);
    cluster.mend();
    if (answer === 200) throw new Error(`${node.name} answered a read while it was cut off`);
  },

  async "lose answers"({ cluster, hold }) {
    for (const node of cluster.nodes) node.proxy.faults.loses = (_, isAnswer) => isAnswer;
    await hold();
    cluster.mend();
  },
};
