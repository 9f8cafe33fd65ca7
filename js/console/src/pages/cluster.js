// Nodes, and where every shard's replicas and leader are.

import { get } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, plural } from "../lib/format.js";
import { poll } from "../ui/loading.js";
import { badge, card, heading, stat, table } from "../ui/parts.js";

/** @import { Visit } from "../lib/route.js" */

const REFRESH_MS = 2000;

/** The map numbers at most about this many of its columns. */
const MAX_LABELS = 16;

const ROLES = { leader: "Leader", follower: "Follower", behind: "Joining or behind", down: "Down" };

/** @param {Visit} visit */
export function clusterPage({ signal }) {
  const content = h("div.slot");
  let shown = "";
  /** @type {Api.Member[]} */
  let known = [];
  const status = poll(
    signal,
    REFRESH_MS,
    async () => {
      /** @type {Api.Cluster} */
      const cluster = await get("admin/cluster");
      // Drawing again would take a tooltip or a selection from under the reader.
      const state = JSON.stringify(cluster, (name, value) =>
        name === "applied" ? undefined : value,
      );
      if (state !== shown)
        fill(content, summary(cluster), shardMap(cluster), troubles(cluster), nodesCard(cluster));
      [shown, known] = [state, cluster.nodes];
    },
    () => {
      if (shown) fill(content, unknown(known));
      shown = "";
    },
  );
  return [heading("Cluster", "Nodes, shards and their leaders."), status, content];
}

/** @param {Api.Member[]} nodes as they were last known */
function unknown(nodes) {
  const links = nodes.flatMap(({ url }) => {
    const base = url.replace(/^ws/, "http").replace(/\/$/, "");
    const isOther = base.startsWith("http") && base !== location.origin;
    return isOther ? h("a", { href: `${base}/console/#/cluster` }, base) : [];
  });
  return [
    h("div.stats", stat("State", h("span.warn", "Unknown"), "This node cannot say")),
    links.length > 0 && card("Ask another node", null, h("div.list", links)),
  ];
}

/** @param {Api.Cluster} cluster */
function summary({ nodes, placement, shards, replicas, directory, settled }) {
  const led = placement.filter((shard) => shard.leader).length;
  const up = nodes.filter((node) => node.live).length;
  const healthy = settled && up === nodes.length;
  const state =
    led < shards || !directory.leader
      ? h("span.bad", "Leaderless")
      : h(healthy ? "span.good" : "span.warn", healthy ? "Settled" : "Unsettled");
  return h(
    "div.stats",
    stat("State", state),
    stat("Nodes up", `${up} of ${nodes.length}`),
    stat("Shards with a leader", `${led} of ${shards}`),
    stat("Replicas of each", replicas),
  );
}

/**
 * @param {Api.Member} node
 * @param {Api.Shard} shard
 * @returns {keyof typeof ROLES | undefined}
 */
function roleOf(node, shard) {
  const replica = shard.replicas?.find(({ address }) => address === node.address);
  if (!replica) return undefined;
  if (!node.live) return "down";
  if (shard.leader === node.address) return "leader";
  return replica.current && replica.voter ? "follower" : "behind";
}

/** @param {Api.Cluster} cluster */
function shardMap({ nodes, placement }) {
  const step = Math.ceil(placement.length / MAX_LABELS);
  const numbers = placement.map(({ shard }) => h("small", shard % step === 0 && shard));
  const rows = nodes.map((node) => [
    h("code", node.address),
    placement.map((shard) => {
      const role = roleOf(node, shard);
      return role
        ? h(`i.replica.${role}`, { title: `Shard ${shard.shard}: ${ROLES[role]}` })
        : h("i.replica");
    }),
  ]);
  const key = Object.entries(ROLES).map(([role, name]) =>
    h("span.row.key", h(`i.replica.${role}`), name),
  );
  return card(
    "Shards",
    key,
    h("div.scroll", h("div.map", { "--shards": placement.length }, h("span"), numbers, rows)),
  );
}

/** @param {Api.Cluster} cluster */
function troubles({ directory, placement }) {
  const rows = [directory, ...placement].flatMap((shard) => {
    const behind = (shard.replicas ?? []).filter((replica) => !replica.current);
    if (shard.leader && behind.length === 0) return [];
    return [
      [
        shard === directory ? "Directory" : `Shard ${shard.shard}`,
        shard.leader ? h("code", shard.leader) : badge("bad", "none"),
        behind.map(({ address, waiting }) =>
          h("div", h("code", address), " ", waiting && h("span.muted", `waits for ${waiting}`)),
        ),
      ],
    ];
  });
  return (
    rows.length > 0 &&
    card(
      "Not current",
      plural(rows.length, "group"),
      h("div.capped", table(["Group", "Leader", "Replicas that are behind"], rows)),
    )
  );
}

/** @param {Api.Cluster} cluster */
function nodesCard({ nodes, directory }) {
  const rows = nodes.map(({ address, url, zone, live, leaving, problem, replicas, leaders }) => [
    h("code", address),
    [
      h(
        "div.row",
        live ? badge("good", "up") : badge("bad", "down"),
        leaving && badge("warn", "leaving"),
        address === directory.leader && badge("accent", "leads the directory"),
      ),
      problem && h("small", problem),
    ],
    zone || "–",
    count(replicas),
    count(leaders),
    h("code", url),
  ]);
  return card("Nodes", null, table(["Node", "Status", "Zone", "Replicas", "Leaders", "URL"], rows));
}
