// The pieces that every page is made of.

import { fill, h } from "../lib/dom.js";
import { ago } from "../lib/format.js";

/** @import { Child } from "../lib/dom.js" */
/** @typedef {"plain" | "accent" | "good" | "warn" | "bad"} Tone */

/**
 * @param {string} title
 * @param {Child} [summary]
 * @param {Child} [controls]
 */
export function heading(title, summary, controls) {
  document.title = `${title} · Shapeshift`;
  return h("header.heading", h("div", h("h1", title), h("p", summary)), h("div.row", controls));
}

/**
 * @param {string} title
 * @param {Child} aside what stands opposite the title
 * @param {Child[]} contents
 */
export const card = (title, aside, ...contents) =>
  h(
    "section.card",
    { "aria-label": title },
    h("header", h("h2", title), h("div.row.muted", aside)),
    contents,
  );

/**
 * @param {Tone} tone
 * @param {string} text
 */
export const badge = (tone, text) => h(`span.badge.${tone}`, text);

/**
 * @param {Tone} tone
 * @param {Child[]} contents
 */
export const notice = (tone, ...contents) =>
  h(`div.notice.${tone}`, { role: tone === "bad" && "alert" }, contents);

/** @param {unknown} error */
export const failure = (error) =>
  notice("bad", error instanceof Error ? error.message : String(error));

/**
 * Returns a button that gives way to the result of its work, or stays beside the reason for a failure.
 * Either way, whatever the page shows with `current` is then read again.
 * @param {string} label
 * @param {() => Promise<Child>} work
 * @param {Child} [note] stands before the button until it is pressed
 */
export function action(label, work, note) {
  async function onclick() {
    button.disabled = true;
    await work().then(
      (result) => fill(slot, result),
      (error) => fill(slot, failure(error), button),
    );
    button.disabled = false;
    for (const slot of document.querySelectorAll(".current"))
      slot.dispatchEvent(new Event("stale"));
  }
  const button = h("button.button", { onclick }, label);
  const slot = h("div.slot", note, button);
  return slot;
}

/**
 * @param {string} title
 * @param {Child} [hint]
 */
export const empty = (title, hint) => h("div.empty", h("strong", title), hint && h("p", hint));

/**
 * @param {string} label
 * @param {Child} figure
 * @param {Child} [detail]
 */
export const stat = (label, figure, detail) =>
  h("div.stat", h("span", label), h("strong", figure), detail && h("small", detail));

/** @param {string | number} time */
export function when(time) {
  const date = new Date(time);
  return h("time", { datetime: date.toISOString(), title: date.toLocaleString() }, ago(date));
}

/**
 * Each cell knows its column's name, for a screen that is too narrow to show them side by side.
 * @param {string[]} columns
 * @param {Child[]} cells
 */
export const row = (columns, cells) =>
  h(
    "tr",
    cells.map((cell, i) => h("td", { "data-column": columns[i] }, cell)),
  );

/**
 * @param {string[]} columns
 * @param {Child[][]} rows
 */
export function table(columns, rows) {
  const head = h(
    "thead",
    h(
      "tr",
      columns.map((column) => h("th", column)),
    ),
  );
  return h(
    "div.scroll",
    h(
      "table.rows",
      head,
      h(
        "tbody",
        rows.map((cells) => row(columns, cells)),
      ),
    ),
  );
}

/**
 * Makes tabs, each of whose panels is built when it is chosen.
 * @param {Record<string, () => Child>} panels
 * @param {(label: string) => void} [onChoose]
 * @param {string | null} [first]
 */
export function tabs(panels, onChoose, first) {
  const labels = Object.keys(panels);
  const panel = h("div", { role: "tabpanel" });
  const buttons = labels.map((label) =>
    h("button", { role: "tab", onclick: () => choose(label) }, label),
  );
  /** @param {string} label */
  function choose(label) {
    buttons.forEach((button, i) => (button.ariaSelected = String(labels[i] === label)));
    panel.replaceChildren(h("div", panels[label]()));
    onChoose?.(label);
  }
  choose(labels.find((label) => label === first) ?? labels[0]);
  return [h("div.tabs", { role: "tablist" }, buttons), panel];
}

/**
 * @param {string} label
 * @param {[value: string | number, text: string][]} options
 * @param {string | number} selected
 * @param {(value: string) => void} onChange
 */
export function select(label, options, selected, onChange) {
  const items = options.map(([value, text]) =>
    h("option", { value, selected: value === selected }, text),
  );
  const menu = h("select", { "aria-label": label, onchange: () => onChange(menu.value) }, items);
  return h("label.row.muted", label, menu);
}
