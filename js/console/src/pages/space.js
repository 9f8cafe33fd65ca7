// One space: its records, and whatever in it needs a person's attention.

import { at, inSpace, readCatalog } from "../lib/api.js";
import { chosen, isRequired, tablesOf } from "../lib/catalog.js";
import { h } from "../lib/dom.js";
import { valueAt } from "../lib/format.js";
import { go, here, href } from "../lib/route.js";
import { restoring, sides } from "../ui/conflicts.js";
import { paged } from "../ui/loading.js";
import { badge, empty, heading, select, tabs, when } from "../ui/parts.js";
import { reapplication, rejectedOps } from "../ui/rejected.js";
import { field, recordLink, value, versionMenu, writer } from "../ui/values.js";

/** @import { Visit } from "../lib/route.js" */

/** The author of an edit that applies a rejected one again. */
const REAPPLIER = "reapplied";

/** @param {Visit} visit */
export async function spacePage({ params }) {
  const catalog = await readCatalog();
  const space = params.get("space") ?? "";
  const version = chosen(catalog, params.get("version"))?.version;
  if (!version) return empty("Nothing is published yet");
  const panels = {
    Records: () => records(space, version, catalog, params, false),
    Deleted: () => records(space, version, catalog, params, true),
    Rejections: () => rejections(space),
    Conflicts: () => conflicts(space, version, catalog),
    Untranslated: () => untranslated(space, version),
  };
  return [
    heading(space, h("a", { href: href("spaces") }, "All spaces"), versionMenu(catalog, version)),
    h(
      "section.card",
      tabs(panels, (tab) => history.replaceState(null, "", here({ tab })), params.get("tab")),
    ),
  ];
}

/**
 * @param {string} space
 * @param {number} version
 * @param {Api.Catalog} catalog
 * @param {URLSearchParams} params
 * @param {boolean} deleted lists those that are deleted, instead of the live ones
 */
function records(space, version, catalog, params, deleted) {
  const [wanted, search] = [params.get("collection"), params.get("search")?.trim()];
  const collections = tablesOf(catalog, version).filter((table) => !table.list);
  const table = collections.find(({ name }) => name === wanted) ?? collections[0];
  if (!table) return empty("This version has no collections");
  const collection = table.name;
  // Required fields go first, since they are the likeliest to say which record this is.
  const rank = (/** @type {number} */ slot) => (isRequired(catalog, slot) ? 0 : 1);
  const paths = table.fields
    .toSorted((a, b) => rank(a.slot) - rank(b.slot))
    .map(({ path }) => path);

  const id = h("input", {
    type: "search",
    "aria-label": "Open a record by id",
    placeholder: "Open a record by id",
  });
  id.onkeydown = ({ key }) => {
    if (key === "Enter" && id.value)
      go(href("spaces/record", { space, collection, id: id.value, version }));
  };
  const text = h("input", {
    type: "search",
    value: search ?? "",
    "aria-label": "Search for text",
    placeholder: "Search for text",
  });
  text.onkeydown = ({ key }) => {
    if (key === "Enter") go(here({ search: text.value }));
  };
  const menu = select(
    "Collection",
    [...new Set(collections.map(({ name }) => name))].map((name) => [name, name]),
    collection,
    (name) => go(here({ collection: name })),
  );
  const list = paged({
    path: inSpace(space, "records", collection),
    query: { ...at(version), ...(deleted && { deleted }), search },
    columns: ["id", ...(deleted ? [""] : []), ...paths],
    rows: (/** @type {Api.Page & { records: (Api.Fields & { id: string })[] }} */ page) =>
      page.records.map((record) => [
        recordLink(space, { collection, id: record.id }, version),
        ...(deleted ? [restoring({ space, catalog, version }, { collection, id: record.id })] : []),
        ...paths.map((path) => value(valueAt(record, path))),
      ]),
    none: empty(
      `No ${deleted ? "deleted " : ""}${collection} ${search ? "match" : "in this space"}`,
    ),
  });
  return [h("div.toolbar", menu, text, id), h("div.records", list)];
}

/** @param {string} space */
function rejections(space) {
  const listed = new Set();
  /** @param {Api.Rejection} rejection is a repeat if it is a failed try at applying one that is listed */
  function isNew({ author, version, ops }) {
    const content = JSON.stringify([version, ops]);
    return !(author === REAPPLIER && ops && listed.has(content)) && listed.add(content);
  }
  return paged({
    path: inSpace(space, "rejections"),
    columns: ["Writer", "Edit", "Verdict", "Reason", "What it held", "When", ""],
    rows: (/** @type {Api.Page & { rejections: Api.Rejection[] }} */ page) =>
      page.rejections.filter(isNew).map((rejection) => {
        const { seq, count, code, reason, time } = rejection;
        return [
          writer(rejection),
          count > 1 ? `${seq} to ${seq + count - 1}` : seq,
          badge("bad", code),
          reason,
          rejectedOps(rejection),
          when(time),
          reapplication(space, rejection),
        ];
      }),
    none: empty("No rejections", "Every edit to this space was applied."),
  });
}

/** @param {Api.Write} write */
const written = (write) => h("div.row", writer(write), field(write.field, write.value));

/**
 * @param {string} space
 * @param {number} version
 * @param {Api.Catalog} catalog
 */
function conflicts(space, version, catalog) {
  return paged({
    path: inSpace(space, "conflicts"),
    query: at(version),
    columns: ["Record", "Overwritten or deleted", "By"],
    rows: (/** @type {Api.Page & { conflicts: Api.Conflict[] }} */ page) =>
      page.conflicts.map((conflict) => [
        recordLink(space, conflict, version),
        ...sides({ space, catalog, version }, conflict),
      ]),
    none: empty("No conflicts", "No work that was overwritten or deleted waits to be settled."),
  });
}

/**
 * @param {string} space
 * @param {number} version
 */
function untranslated(space, version) {
  return paged({
    path: inSpace(space, "untranslated"),
    query: at(version),
    columns: ["Record", `Field at version ${version}`, "What was written"],
    rows: (/** @type {Api.Page & { records?: Api.Untranslated[] }} */ page) =>
      (page.records ?? []).flatMap((record) =>
        record.fields.map((each) => [
          recordLink(space, record, version),
          h("code", each.field),
          each.written.map(written),
        ]),
      ),
    none: empty(
      "Nothing is untranslated",
      `Version ${version} can show every value in this space.`,
    ),
  });
}
