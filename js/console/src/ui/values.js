// How versions, values and writes look, wherever they appear.

import { h } from "../lib/dom.js";
import { flatten } from "../lib/format.js";
import { go, here, href } from "../lib/route.js";
import { file } from "./file.js";
import { badge, select } from "./parts.js";

/** A longer value is folded. */
const MAX_CHARACTERS = 120;

// Each version keeps one hue on every page, from teal to purple: red, amber and green mean states.
const [FIRST_HUE, HUES, HUE_STEP] = [185, 150, 57];

/** @param {number} version */
export const tint = (version) => ({ "--hue": FIRST_HUE + ((version * HUE_STEP) % HUES) });

/** @param {number} version */
export const chip = (version) => h("span.chip", tint(version), `v${version}`);

/**
 * @param {Api.Catalog} catalog
 * @param {Api.Version} version
 */
export const standing = ({ head }, { version, withdrawn, amended, retired }) => [
  version === head && badge("good", "head"),
  withdrawn && badge("bad", "withdrawn"),
  amended && badge("warn", "amended"),
  retired && badge("plain", "retired"),
];

/**
 * Lets the reader choose the version at which the page reads.
 * @param {Api.Catalog} catalog
 * @param {number} selected
 * @param {(version: number) => void} [onChange]
 */
export function versionMenu({ versions }, selected, onChange = (version) => go(here({ version }))) {
  /** @type {[number, string][]} */
  const options = versions.map((v) => [v.version, `Version ${v.version}`]);
  return select("Read at", options, selected, (version) => onChange(Number(version)));
}

/** @param {unknown} content */
export function value(content) {
  if (content === null || content === undefined) return h("span.value.null", "null");
  const text = typeof content === "string" && content ? content : JSON.stringify(content);
  const attached = file(text);
  if (attached) return attached;
  if (text.length <= MAX_CHARACTERS) return h(`span.value.${typeof content}`, text);
  return h("details.value", h("summary", text.slice(0, MAX_CHARACTERS / 2), "…"), text);
}

/**
 * @param {string} name
 * @param {unknown} content
 */
export const field = (name, content) => h("div.field", h("code", name), value(content));

/** @param {Api.Fields} [set] */
export const fields = (set = {}) =>
  h(
    "div.fields",
    flatten(set).map(([name, content]) => field(name, content)),
  );

/** @param {Api.Keep} keep */
export const settlement = ({ side }) =>
  h("div.op", badge("accent", "keep"), `the side that ${side} a conflict`);

/** @param {{ version: number, author?: string, subject?: string }} origin */
export const writer = ({ version, author, subject }) =>
  h("span.writer", chip(version), h("span", { title: author }, subject || author));

/**
 * @param {string} space
 * @param {{ collection: string, id: string }} record
 * @param {number} version at which the collection has that name
 */
export const recordLink = (space, { collection, id }, version) =>
  h("a.id", { href: href("spaces/record", { space, collection, id, version }) }, id);

/** @param {string} space */
export const spaceLink = (space) => h("a", { href: href("spaces/space", { space }) }, space);
