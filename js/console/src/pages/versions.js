// The tree of versions, and all about one of them.

import { census, readCatalog } from "../lib/api.js";
import { chosen, filesOf, lanesOf } from "../lib/catalog.js";
import { fill, h, svg } from "../lib/dom.js";
import { plural } from "../lib/format.js";
import { here, href } from "../lib/route.js";
import { icon } from "../ui/icons.js";
import { paged } from "../ui/loading.js";
import { badge, card, empty, failure, heading, notice, tabs, when } from "../ui/parts.js";
import { listing } from "../ui/source.js";
import { chip, fields, recordLink, standing, tint, writer } from "../ui/values.js";
import { askToAmend, askToRetire, askToRollBack } from "./commands.js";

/** @import { Visit } from "../lib/route.js" */

const ROW_PIXELS = 72;
const LANE_PIXELS = 22;

const SUSPICIONS = {
  wrote: "Wrote a field of the lens",
  saw: "May have read a wrong value",
  older: "May have corrected a wrong value",
};

/** @param {Visit} visit */
export async function versionsPage({ params }) {
  const catalog = await readCatalog();
  const selected = chosen(catalog, params.get("version"));
  const next = h("a.button.primary", { href: href("preview") }, "Preview a migration");
  return [
    heading("Versions", "Every shape that the data has had, and who is still using it.", next),
    selected
      ? h("div.versions", tree(catalog, selected), details(catalog, selected))
      : h(
          "div.card",
          empty(
            "Nothing is published yet",
            "Preview your first migration, and publish it from there.",
          ),
        ),
  ];
}

/**
 * @param {Api.Catalog} catalog
 * @param {Api.Version} selected
 */
function tree(catalog, selected) {
  const versions = catalog.versions.toReversed();
  const counts = versions.map(() => h("div.count"));
  const total = h("span");
  const trouble = h("div");
  // The tree does not wait for the counts, which need every shard: a rollback must not either.
  census().then(
    (cohorts) => {
      const all = [...cohorts.values()].reduce((sum, cohort) => sum + cohort.devices, 0);
      fill(total, plural(all, "device"));
      versions.forEach(({ version }, i) => fill(counts[i], share(cohorts.get(version), all)));
    },
    (error) => fill(trouble, failure(error)),
  );
  const rows = versions.map((version, i) =>
    h(
      "a",
      { href: here({ version: version.version }), "aria-current": version === selected && "true" },
      h(
        "div.grow",
        h("div.row", h("strong", `Version ${version.version}`), standing(catalog, version)),
        h("p", { title: version.description }, version.description),
      ),
      counts[i],
    ),
  );
  const lanes = lanesOf(catalog);
  const width = (Math.max(...lanes.values()) + 2) * LANE_PIXELS;
  const size = { "--row": `${ROW_PIXELS}px`, "--graph": `${width}px` };
  return card("Version tree", total, trouble, h("div.tree", size, rows, graph(versions, lanes)));
}

/**
 * @param {Api.Cohort | undefined} cohort
 * @param {number} all
 */
function share(cohort, all) {
  if (!cohort) return h("span.muted", "No devices");
  return [
    plural(cohort.devices, "device"),
    h("span.bar", tint(cohort.version), { "--share": cohort.devices / all }),
  ];
}

/**
 * @param {Api.Version[]} versions from the top down
 * @param {Map<number, number>} lanes
 */
function graph(versions, lanes) {
  /** @param {number} number */
  const place = (number) => ({
    cx: ((lanes.get(number) ?? 0) + 1) * LANE_PIXELS,
    cy: (versions.findIndex((v) => v.version === number) + 0.5) * ROW_PIXELS,
  });
  const edges = versions
    .filter((v) => v.parent > 0)
    .map((v) => {
      const [child, parent] = [place(v.version), place(v.parent)];
      const bend = parent.cy - ROW_PIXELS / 3;
      const d = `M${child.cx} ${child.cy}V${bend - ROW_PIXELS / 3}C${child.cx} ${bend} ${parent.cx} ${bend} ${parent.cx} ${parent.cy}`;
      return svg(v.withdrawn ? "path.withdrawn" : "path", { d });
    });
  const dots = versions.map((v) =>
    svg(v.withdrawn || v.retired ? "circle.hollow" : "circle", tint(v.version), place(v.version), {
      r: 6,
    }),
  );
  return svg("svg", { "aria-hidden": "true" }, edges, dots);
}

/**
 * @param {Api.Catalog} catalog
 * @param {Api.Version} version
 */
function details(catalog, version) {
  const { version: number, parent, fingerprint, withdrawn, retired, amended } = version;
  const hasParent = parent > 0;
  const commands = [
    hasParent &&
      h("button.button", { onclick: () => askToAmend(catalog, number) }, icon("amend"), "Amend"),
    hasParent &&
      !withdrawn &&
      h("button.button", { onclick: () => askToRollBack(number) }, icon("rollback"), "Roll back"),
    !retired &&
      h("button.button", { onclick: () => askToRetire(catalog, number) }, icon("retire"), "Retire"),
  ];
  return card(
    `Version ${number}`,
    commands,
    h(
      "div.about",
      h("p", version.description),
      h(
        "div.row.muted",
        hasParent ? ["Parent", chip(parent)] : "The first version",
        "· Fingerprint",
        h("code", fingerprint),
      ),
    ),
    retired &&
      notice("plain", "Apps at this version are refused. Their edits apply once they upgrade."),
    withdrawn &&
      !retired &&
      notice("warn", "Withdrawn. Its devices keep syncing until it is retired."),
    tabs({
      "Migration file": () => files(filesOf(catalog, number)),
      Devices: () => devices(version),
      ...((amended || withdrawn) && { "Edits to review": () => review(number) }),
    }),
  );
}

/** @param {Api.Entry[]} entries */
function files(entries) {
  return entries
    .map(({ source, time, by, revision }, i) =>
      h(
        "details.file",
        { open: i === entries.length - 1 },
        h(
          "summary",
          h("strong", i === 0 ? "As published" : "As amended"),
          ` in revision ${revision}`,
          by && ` by ${by}`,
          time ? [", ", when(time)] : null,
        ),
        source
          ? listing(source, entries[i - 1]?.source)
          : empty("This token may not read the file"),
      ),
    )
    .toReversed();
}

/** @param {Api.Version} version */
function devices({ version, retired }) {
  // A device that has not connected since the retirement has not been told yet.
  const unrefused = () => (retired ? badge("bad", "will be refused") : badge("good", "accepted"));
  return paged({
    path: "admin/catalog/devices",
    query: { version },
    columns: ["Device", "Subject", "Last seen", "Status"],
    rows: (/** @type {Api.Page & { devices?: Api.Device[] }} */ page) =>
      (page.devices ?? []).map(({ author, subject, lastSeen, refused }) => [
        h("code", author),
        subject && h("a", { href: href("devices", { subject }) }, subject),
        when(lastSeen),
        refused ? [badge("bad", "refused"), h("small", refused)] : unrefused(),
      ]),
    none: empty("No device is on this version"),
  });
}

/** @param {number} version */
function review(version) {
  const trimmed = h("div");
  const list = paged({
    path: "admin/catalog/review",
    query: { version },
    columns: ["Edit", "Wrote", "Why"],
    rows(/** @type {Api.Page & { edits?: Api.Suspect[], trimmed?: string[] }} */ page) {
      if (page.trimmed?.length)
        fill(trimmed, notice("warn", "Some logs are trimmed, so this list may lack edits."));
      return (page.edits ?? []).map((edit) => [
        [writer(edit), h("small", edit.space), h("small", when(edit.time))],
        edit.ops.map((op) => h("div", recordLink(edit.space, op, edit.version), fields(op.set))),
        [SUSPICIONS[edit.why], edit.late && h("small", "It arrived after the amendment")],
      ]);
    },
    none: empty(
      "Nothing to review",
      "No edit in the logs can have been misled by this version's lenses.",
    ),
  });
  return [trimmed, h("div.review", list)];
}
