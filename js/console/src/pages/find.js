// Finds records by id or text, in any space. No index spans spaces, so it asks each in turn.

import { at, get, inSpace, readCatalog } from "../lib/api.js";
import { chosen, tablesOf } from "../lib/catalog.js";
import { fill, h } from "../lib/dom.js";
import { count, plural } from "../lib/format.js";
import { go, here } from "../lib/route.js";
import { restoring } from "../ui/conflicts.js";
import { badge, card, empty, failure, heading, row, table } from "../ui/parts.js";
import { recordLink, spaceLink, value, versionMenu } from "../ui/values.js";
import { readSpaces } from "./spaces.js";

/** @import { Visit } from "../lib/route.js" */

const COLUMNS = ["Record", "Space", "Where it matches", ""];
const MAX_FOUND = 100;
const SPACES_AT_ONCE = 4;

/** @param {Visit} visit */
export async function findPage({ params, signal }) {
  const catalog = await readCatalog();
  const version = chosen(catalog, params.get("version"))?.version;
  if (!version) return empty("Nothing is published yet");
  const [text, within] = ["text", "within"].map((name) => params.get(name)?.trim() ?? "");
  const inputs = [
    [text, "An id, or text in any field"],
    [within, "In spaces whose names have"],
  ].map(([given, label]) =>
    h("input.search", { type: "search", value: given, "aria-label": label, placeholder: label }),
  );
  for (const input of inputs)
    input.onkeydown = ({ key }) => {
      if (key === "Enter") go(here({ text: inputs[0].value, within: inputs[1].value }));
    };
  const top = [
    heading("Find a record", null, versionMenu(catalog, version)),
    h("div.toolbar", inputs),
  ];
  if (!text) return top;

  const collections = new Set(tablesOf(catalog, version).flatMap((t) => (t.list ? [] : [t.name])));
  const grid = table(COLUMNS, []);
  const body = /** @type {Element} */ (grid.querySelector("tbody"));
  const [progress, failures] = [h("span"), h("div")];
  let hasMore = false;
  const isOver = () => signal.aborted || hasMore;
  const place = { catalog, version };

  /**
   * @param {string} space
   * @param {string} collection
   * @param {boolean} deleted
   */
  async function searchIn(space, collection, deleted) {
    /** @type {string | null} */
    let after = null;
    do {
      const query = {
        ...at(place.version),
        ...(deleted && { deleted }),
        search: text,
        after,
        limit: MAX_FOUND,
      };
      /** @type {Api.Page & { records: (Api.Fields & { id: string })[] }} */
      const page = await get(inSpace(space, "records", collection), query);
      for (const record of page.records) {
        if ((hasMore = body.childElementCount === MAX_FOUND)) return;
        const key = { collection, id: record.id };
        body.append(
          row(COLUMNS, [
            [recordLink(space, key, place.version), h("small", collection)],
            spaceLink(space),
            matches(record, text),
            deleted && h("div.row", badge("bad", "deleted"), restoring({ ...place, space }, key)),
          ]),
        );
      }
      after = page.next;
    } while (after && !isOver());
  }

  const { spaces, complete } = await readSpaces();
  const left = spaces
    .map(({ name }) => name)
    .filter((name) => name.toLowerCase().includes(within.toLowerCase()));
  const total = `${plural(left.length, "space")}${complete ? "" : ", which are not all"}`;
  const scope =
    catalog.versions.length > 1
      ? `, as version ${version} shows them. Another version may show other fields.`
      : "";
  let searched = 0;
  const report = () =>
    fill(
      progress,
      hasMore
        ? `More than ${count(MAX_FOUND)} match, and only ${count(MAX_FOUND)} are shown. Narrow the search.`
        : `${count(body.childElementCount)} found in ${count(searched)} of ${total}${scope}`,
    );
  async function work() {
    for (let space; !isOver() && (space = left.shift()); report()) {
      try {
        for (const deleted of [false, true])
          for (const collection of collections)
            if (!isOver()) await searchIn(space, collection, deleted);
        searched++;
      } catch (error) {
        failures.append(failure(error));
      }
    }
  }
  report();
  for (let i = 0; i < SPACES_AT_ONCE; i++) void work();
  return [top, card("Records", progress, [grid, failures])];
}

/**
 * @param {Api.Fields} record
 * @param {string} text
 */
function matches(record, text) {
  const escaped = JSON.stringify(text.toLowerCase()).slice(1, -1);
  return Object.entries(record)
    .filter(([, each]) => JSON.stringify(each).toLowerCase().includes(escaped))
    .map(([name, each]) => h("div.field", h("code", name), value(each)));
}
