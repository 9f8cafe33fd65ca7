// Tries a migration on real records. What gets published is exactly the text that was checked.

import { post } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { plural } from "../lib/format.js";
import { confirmation } from "../ui/confirm.js";
import { versionNotices, lensCards, losesData, previewCard, unseenCard } from "../ui/findings.js";
import { load } from "../ui/loading.js";
import { card, empty, heading, notice } from "../ui/parts.js";
import { editor } from "../ui/source.js";
import { chip } from "../ui/values.js";

/** @import { Visit } from "../lib/route.js" */

const COUNTS = /** @type {const} */ (["values", "fellBack", "failed", "inexact", "changed"]);

/** How many records, and how many examples of each outcome, are kept over the pages of a check. */
const MAX_EXAMPLES = 3;

/** The percentage of real values on which a lens may fail. */
const maxFailing = 1;

/**
 * The draft outlives a visit to another page.
 * @type {Api.File}
 */
let draft = { name: "migration.yaml", source: "" };

/** @param {Visit} visit */
export function previewPage({ signal }) {
  const results = h("div.stack");
  const sample = h("button.button.primary", { onclick: () => run(false) }, "Check a sample");
  const every = h("button.button", { onclick: () => run(true) }, "Check every record");
  const { text, picker } = editor(draft, reset);

  /** @param {Api.File} file */
  function reset(file) {
    draft = file;
    sample.disabled = every.disabled = file.source.trim() === "";
    fill(
      results,
      h(
        "div.card",
        empty(
          "Nothing is checked yet",
          "Paste or pick a file to see what it does to your records.",
        ),
      ),
    );
  }

  /** @param {boolean} all */
  function run(all) {
    const file = draft;
    const progress = h("progress", { hidden: !all });
    const report = load(async () => {
      const checked = await check(file, all, (done) => {
        progress.value = done;
        return progress.isConnected && !signal.aborted;
      });
      progress.hidden = true;
      return findings(file, checked);
    });
    fill(results, progress, report);
  }

  reset(draft);
  return [
    heading("Preview a migration", "A dry run on real records. Nothing changes until you publish."),
    h("div.preview", card("File", picker, text, h("footer.row", sample, every)), results),
  ];
}

/**
 * @param {Api.File} file
 * @param {boolean} all
 * @param {(done: number) => boolean} goOn hears how far the check is, from 0 to 1
 */
async function check(file, all, goOn) {
  /** @type {(after?: string) => Promise<Api.Checked>} */
  const page = (after) => post("admin/catalog/check", { files: [file], all, after, maxFailing });
  const total = await page();
  while (all && total.next && goOn(total.progress)) add(total, await page(total.next));
  if (all) total.versions.flatMap(({ lenses }) => lenses).forEach(limitFailures);
  return total;
}

/**
 * The server judges a sample, but sees only one page of a whole check.
 * @param {Api.Checked["versions"][0]["lenses"][0]} lens
 */
function limitFailures(lens) {
  const { failed, values } = lens.real;
  if (failed > Math.ceil((values * maxFailing) / 100))
    lens.mistake ||= `it fails on ${failed} of ${values} real values, and --max-failing allows ${maxFailing}%`;
}

/**
 * @param {Api.Checked} total
 * @param {Api.Checked} page
 */
function add(total, page) {
  const { next, complete, progress } = page;
  Object.assign(total, { next, complete, progress, records: total.records + page.records });
  total.versions.forEach((version, i) => {
    const more = page.versions[i];
    if (more?.lenses.length !== version.lenses.length)
      throw new Error("The catalog changed during the check.");
    version.previews = [...(version.previews ?? []), ...(more.previews ?? [])].slice(
      0,
      MAX_EXAMPLES,
    );
    version.lenses.forEach((lens, j) => addTally(lens.real, more.lenses[j].real));
    version.hidden?.forEach((hidden, j) => (hidden.records += more.hidden?.[j].records ?? 0));
  });
}

/**
 * @param {Api.Tally} total
 * @param {Api.Tally} page
 */
function addTally(total, page) {
  for (const name of COUNTS) total[name] += page[name];
  const kept = (total.examples ??= []);
  for (const example of page.examples ?? []) {
    if (kept.filter(({ outcome }) => outcome === example.outcome).length < MAX_EXAMPLES)
      kept.push(example);
  }
}

/**
 * @param {Api.File} file
 * @param {Api.Checked} checked
 */
function findings(file, { versions, records, complete }) {
  const [version] = versions;
  if (!version) return h("div.card", empty("This file is already published"));
  const failed = version.lenses.reduce((sum, lens) => sum + lens.real.failed, 0);
  const scope = `Tried on ${complete ? "all" : "a sample of"} ${plural(records, "record")}. `;
  const verdict = () => {
    if (losesData(version)) return notice("bad", scope, "A lens loses data.");
    if (failed > 0)
      return notice(
        "warn",
        scope,
        `${plural(failed, "value")} cannot be translated. What was written is kept.`,
      );
    return notice("good", scope, "No lens failed. Only you can tell whether the values are right.");
  };

  const action = `Publish version ${version.version}`;
  function ask() {
    const effect =
      "Devices can use it at once. Its lenses can be amended later, but not its shape.";
    const dialog = confirmation({ command: "publish", action, effect });
    dialog.show(verdict());
    dialog.arm({ files: [file] }, losesData(version));
  }

  const descent = version.parent > 0 && ["Parent", chip(version.parent)];
  return [
    card(
      `Version ${version.version}`,
      [descent, h("button.button.primary", { onclick: ask }, "Publish…")],
      verdict(),
    ),
    versionNotices(version),
    previewCard(version),
    lensCards(version),
    unseenCard(version),
  ];
}
