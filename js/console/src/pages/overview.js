// What the cluster is doing now. Nodes keep no past, so the plots hold what this tab has seen.

import { census, get, readCatalog } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { compact, count, plural } from "../lib/format.js";
import { href } from "../lib/route.js";
import { poll } from "../ui/loading.js";
import { badge, card, empty, heading, table, when } from "../ui/parts.js";
import { MAX_SPAN_SECONDS, plot } from "../ui/plot.js";
import { chip, standing, tint } from "../ui/values.js";

/** @import { Visit } from "../lib/route.js" */

const RECENT_CHANGES = 7;

/** A count of devices asks every shard, so it is taken seldom. */
const CENSUS_MS = 15_000;

const DONE = {
  publish: "Published",
  amend: "Amended",
  rollback: "Rolled back",
  retire: "Retired",
  rules: "Rules published",
};

/** @type {{ seconds: number, pulse: Api.Pulse }[]} */
let samples = [];

/** @param {Visit} visit */
export function overviewPage({ signal }) {
  const plots = h("div.plots");
  const nodes = h("div.slot");
  // A node measures for a second before it answers, which sets the pace.
  const status = poll(
    signal,
    0,
    async () => {
      /** @type {Api.Live} */
      const live = await get("admin/live");
      const seconds = Date.now() / 1000;
      samples = samples.filter((sample) => seconds - sample.seconds < MAX_SPAN_SECONDS);
      samples.push({ seconds, pulse: live.total });
      fill(plots, draw(seconds));
      fill(nodes, nodesCard(live));
    },
    () => (fill(plots), fill(nodes)),
  );
  const versions = h("div.halves");
  const versionsStatus = poll(
    signal,
    CENSUS_MS,
    async () => {
      const [catalog, cohorts] = await Promise.all([readCatalog(), census()]);
      fill(
        versions,
        card("Devices by version", null, devices(catalog, cohorts)),
        changesCard(catalog),
      );
    },
    () => fill(versions),
  );
  return [
    heading("Overview", "The whole cluster, measured every second."),
    status,
    plots,
    versionsStatus,
    versions,
    nodes,
  ];
}

/** @param {number} now in seconds */
function draw(now) {
  /** @param {(pulse: Api.Pulse) => number | null} read */
  const readings = (read) =>
    samples.map(({ seconds, pulse }) => ({ ageSeconds: now - seconds, value: read(pulse) }));
  return [
    plot("Edits a second", [
      { label: "edits", readings: readings((pulse) => pulse.editsPerSecond) },
      { label: "rejected", readings: readings((pulse) => pulse.rejectedPerSecond) },
    ]),
    plot("Ack latency", [
      { label: "median", unit: "ms", readings: readings((pulse) => pulse.ackP50Ms || null) },
      {
        label: "99th percentile",
        unit: "ms",
        readings: readings((pulse) => pulse.ackP99Ms || null),
      },
    ]),
    plot("Devices", [{ label: "connected", readings: readings((pulse) => pulse.connections) }]),
    plot("Catching up", [
      { label: "feeds behind", readings: readings((pulse) => pulse.catchingUp) },
    ]),
  ];
}

/** @param {Api.Live} live */
function nodesCard({ nodes }) {
  const rows = nodes.map((node) => [
    h("code", node.address),
    ...(node.answered
      ? [
          count(node.connections),
          count(node.catchingUp),
          count(node.editsPerSecond),
          milliseconds(node.ackP50Ms),
          milliseconds(node.ackP99Ms),
        ]
      : [badge("bad", "no answer"), "", "", "", ""]),
  ]);
  const columns = [
    "Node",
    "Connections",
    "Catching up",
    "Edits a second",
    "Median ack",
    "99th percentile",
  ];
  return card("By node", plural(nodes.length, "node"), table(columns, rows));
}

/** @param {number} latency */
const milliseconds = (latency) => (latency ? `${compact(latency)} ms` : "–");

/**
 * @param {Api.Catalog} catalog
 * @param {Map<number, Api.Cohort>} byVersion
 */
function devices(catalog, byVersion) {
  const cohorts = [...byVersion.values()].toSorted((a, b) => b.version - a.version);
  if (cohorts.length === 0) return empty("No device has connected yet");
  const most = Math.max(...cohorts.map((cohort) => cohort.devices));
  return h(
    "div.list",
    cohorts.map((cohort) => {
      const version = catalog.versions.find((v) => v.version === cohort.version);
      return h(
        "a.cohort",
        { href: href("versions", { version: cohort.version }) },
        chip(cohort.version),
        h("span.bar", tint(cohort.version), { "--share": cohort.devices / most }),
        h("strong", count(cohort.devices)),
        h("span.row", version ? standing(catalog, version) : badge("warn", "not published")),
      );
    }),
  );
}

/** @param {Api.Catalog} catalog */
function changesCard({ entries = [], revision }) {
  const recent = entries
    .slice(-RECENT_CHANGES)
    .toReversed()
    .map(({ kind, number, version, by, time }) =>
      h(
        "a",
        { href: href("versions", { version: number }) },
        chip(number),
        h(
          "span.grow",
          DONE[kind],
          kind === "rollback" && version && " and amended",
          by && h("span.muted", ` by ${by}`),
        ),
        time ? when(time) : null,
      ),
    );
  return card(
    "Changes to the catalog",
    `Revision ${revision}`,
    recent.length > 0 ? h("div.list", recent) : empty("Nothing is published yet"),
  );
}
