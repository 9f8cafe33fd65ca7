// One record in every version, side by side, and the edits that made it.
//
// A column is a version. A row is a lineage: the fields that lenses join, whatever each version
// calls them. A cell is tinted where it differs from the parent version's.

import { at, call, inSpace, Problem, readCatalog } from "../lib/api.js";
import { lineages, tablesOf } from "../lib/catalog.js";
import { fill, h } from "../lib/dom.js";
import { valueAt } from "../lib/format.js";
import { href } from "../lib/route.js";
import { history } from "../ui/history.js";
import { current } from "../ui/loading.js";
import { badge, card, empty, heading } from "../ui/parts.js";
import { chip, field, spaceLink, standing, tint, versionMenu } from "../ui/values.js";

/** @import { Visit } from "../lib/route.js" */

/**
 * @typedef {{ space: string, tables: number[], id: string }} Key a table's slot outlasts its names
 * @typedef {{ path: string, value?: unknown, untranslated?: boolean, collection?: string }} Item
 * @typedef {{ version: Api.Version, name?: string, shownIn?: string, absence?: string, cells: Map<number, Item[]> }} Column
 */

/** @param {Visit} visit */
export async function recordPage({ params }) {
  const catalog = await readCatalog();
  const [space, collection, id] = ["space", "collection", "id"].map(
    (name) => params.get(name) ?? "",
  );
  // A link from a conflict may name a collection that its version no longer has.
  const versions = [
    Number(params.get("version")),
    ...catalog.versions.map((v) => v.version).toReversed(),
  ];
  const tableAt = (/** @type {number} */ version) =>
    tablesOf(catalog, version).find(({ name }) => name === collection);
  const reader = versions.find(tableAt) ?? 0;
  if (!tableAt(reader)) return empty("No version has this collection");

  const named = tablesOf(catalog, reader).filter(({ name }) => name === collection);
  const key = { space, tables: named.map(({ slot }) => slot), id };
  const lineage = lineages(catalog);
  const top = heading(id, [spaceLink(space), ` / ${collection}`]);
  const readAll = () =>
    Promise.all(catalog.versions.map((version) => read(catalog, version, key, lineage)));
  let columns;
  try {
    columns = await readAll();
  } catch (error) {
    if (!(error instanceof Problem && error.movedTo)) throw error;
    const there = href("spaces/record", { space: error.movedTo, collection, id, version: reader });
    const link = h("a", { href: there }, `Open it in ${error.movedTo}`);
    return [top, h("div.card", empty("This record has moved", link))];
  }
  const compare = (/** @type {Column[]} */ all) => versionsCard(catalog, space, all, reader);
  return [
    top,
    current(() => readAll().then(compare), compare(columns)),
    historyCard(catalog, key, columns, reader),
  ];
}

/**
 * @param {Api.Catalog} catalog
 * @param {string} space
 * @param {Column[]} columns
 * @param {number} reader the version that says why the record is absent
 */
function versionsCard(catalog, space, columns, reader) {
  const exists = columns.some(({ cells }) => cells.size > 0);
  const absence = columns.find(({ version }) => version.version === reader)?.absence;
  return card(
    "In every version",
    exists && "Tinted where a version differs from its parent",
    exists ? comparison(catalog, space, columns) : empty("No version shows this record", absence),
  );
}

/**
 * @param {Api.Catalog} catalog
 * @param {Api.Version} version
 * @param {Key} key
 * @param {(slot: number) => number} lineage
 * @returns {Promise<Column>}
 */
async function read(catalog, version, key, lineage) {
  const tables = tablesOf(catalog, version.version);
  // A version may show the record in any of several collections, or a part of it in each.
  const showing = tables.filter(({ slot }) => key.tables.includes(slot));
  /** @type {Column["cells"]} */
  const cells = new Map();
  /** @type {string[]} */
  const found = [];
  let absence;
  for (const { name, fields } of showing) {
    const url = inSpace(key.space, "records", name, key.id);
    const response =
      !found.includes(name) && (await call(url, at(version.version)).catch(unlessMissing));
    if (response instanceof Problem) absence ??= response.message;
    if (!(response instanceof Response)) continue;
    found.push(name);
    const record = await response.json();
    const flagged = response.headers.get("Shapeshift-Untranslated")?.split(", ") ?? [];
    for (const { path, slot } of fields) {
      const item = { path, value: valueAt(record, path), untranslated: flagged.includes(path) };
      cells.set(lineage(slot), [...(cells.get(lineage(slot)) ?? []), item]);
    }
    for (const { slot, name, list, link } of tables) {
      if (!key.tables.includes(link?.table ?? -1) || found.length > 1) continue;
      cells.set(slot, [
        list
          ? { path: list.path, value: valueAt(record, list.path) }
          : { path: name, collection: name },
      ]);
    }
  }
  const shownIn = found[0] ?? showing[0]?.name;
  return { version, name: found.join(", ") || shownIn, shownIn, absence, cells };
}

/** @param {unknown} error */
function unlessMissing(error) {
  if (error instanceof Problem && error.code === "no_record" && !error.movedTo) return error;
  throw error;
}

/**
 * @param {Api.Catalog} catalog
 * @param {string} space
 * @param {Column[]} columns
 */
function comparison(catalog, space, columns) {
  /** @type {(column: Column, row: number) => boolean} */
  const differs = ({ version, cells }, row) => {
    const parent = columns.find((column) => column.version.version === version.parent);
    return !!parent && JSON.stringify(parent.cells.get(row)) !== JSON.stringify(cells.get(row));
  };
  const changes = (/** @type {number} */ row) =>
    columns.filter((column) => differs(column, row)).length;
  const rows = [...new Set(columns.flatMap(({ cells }) => [...cells.keys()]))].toSorted(
    (a, b) => changes(b) - changes(a),
  );

  const head = columns.map(({ version, name }) =>
    h(
      "th",
      tint(version.version),
      h("div.row", chip(version.version), name ?? "none"),
      h("div.row", standing(catalog, version)),
    ),
  );
  const body = rows.map((row) =>
    h(
      "tr",
      columns.map((column) => {
        const items = column.cells
          .get(row)
          ?.map((item) => show(item, space, column.version.version));
        return h(
          differs(column, row) ? "td.differs" : "td",
          tint(column.version.version),
          items ?? h("span.muted", "–"),
        );
      }),
    ),
  );
  return h(
    "div.scroll",
    h(
      "table.comparison",
      { "--columns": columns.length },
      h("thead", h("tr", head)),
      h("tbody", body),
    ),
  );
}

/**
 * @param {Item} item
 * @param {string} space
 * @param {number} version
 */
function show({ path, value, untranslated, collection }, space, version) {
  if (collection) {
    const link = h(
      "a",
      { href: href("spaces/space", { space, version, collection }) },
      "its own collection",
    );
    return h("div.field", h("code", path), link);
  }
  return untranslated
    ? h("div.field", h("code", path), badge("warn", "untranslated"))
    : field(path, value);
}

/**
 * @param {Api.Catalog} catalog
 * @param {Key} key
 * @param {Column[]} columns
 * @param {number} first the version to start with
 */
function historyCard(catalog, key, columns, first) {
  const list = h("div.history");
  /** @param {number} version */
  function choose(version) {
    const collection = columns.find((column) => column.version.version === version)?.shownIn;
    fill(
      list,
      collection
        ? history({ space: key.space, catalog, version }, collection, key.id)
        : empty(`Version ${version} does not have this collection`),
    );
  }
  choose(first);
  return card("History", versionMenu(catalog, first, choose), list);
}
