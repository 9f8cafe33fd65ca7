// Amend, roll back and retire. Each shows what it touches before it can be confirmed.
//
// The figures need every shard, and a rollback may be most wanted when some shard is down. So a
// failure to get them is shown, and does not stand in the way.

import { census, get, post } from "../lib/api.js";
import { filesOf } from "../lib/catalog.js";
import { fill, h } from "../lib/dom.js";
import { count, plural } from "../lib/format.js";
import { confirmation } from "../ui/confirm.js";
import { lensCards, losesData, previewCard } from "../ui/findings.js";
import { load } from "../ui/loading.js";
import { card, notice, stat, when } from "../ui/parts.js";
import { editor } from "../ui/source.js";
import { chip } from "../ui/values.js";
import { tally } from "./devices.js";

/** How long the text must stay the same before it is checked. */
const TYPING_MS = 500;

/**
 * @param {Api.Catalog} catalog
 * @param {number} version
 */
export function askToAmend(catalog, version) {
  const dialog = confirmation({
    command: "amend",
    action: `Amend version ${version}`,
    effect:
      "The new lenses repair every view at once. No data is rewritten, and devices download none.",
  });
  const source = filesOf(catalog, version).at(-1)?.source ?? "";
  const form = amendment(version, source, (file, lossy) => dialog.arm(file && { file }, lossy));
  dialog.show(
    load(() => impact(version)),
    form,
  );
}

/** @param {number} version */
export function askToRollBack(version) {
  const dialog = confirmation({
    command: "rollback",
    action: `Roll back version ${version}`,
    effect:
      "This withdraws the version and its descendants, for good. No edit is lost, and their devices keep syncing until you retire them.",
  });
  const form = h("div.slot");
  const amendToo = h("input", { type: "checkbox", onchange: choose });
  function choose() {
    dialog.arm(amendToo.checked ? null : { version });
    fill(
      form,
      amendToo.checked &&
        amendment(version, "", (amend, lossy) => dialog.arm(amend && { version, amend }, lossy)),
    );
  }
  const figures = load(() => impact(version).finally(() => amendToo.checked || choose()));
  dialog.show(
    figures,
    h(
      "label.row",
      amendToo,
      "Amend its lenses too, so that what it wrote reads right at other versions",
    ),
    form,
  );
}

/**
 * @param {Api.Catalog} catalog
 * @param {number} version
 */
export function askToRetire({ head }, version) {
  const dialog = confirmation({
    command: "retire",
    action: `Retire version ${version}`,
    effect:
      "Apps at this version are refused, for good. They keep their edits, and deliver them once they upgrade.",
  });
  dialog.show(
    version === head && notice("bad", "This is the head: no newer version is there to upgrade to."),
    load(() => shutOut(version).finally(() => dialog.arm({ version }))),
  );
}

/** @param {number} version */
async function shutOut(version) {
  const cohort = (await census()).get(version);
  return h(
    "div.stats",
    stat("Devices shut out", count(cohort?.devices ?? 0)),
    stat("Seen in the last day", count(cohort?.day ?? 0)),
    stat("Last seen", cohort ? when(cohort.lastSeen) : "never"),
    tally("Unsent edits, as last reported", cohort?.unsent.edits),
    tally("Unsent files, as last reported", cohort?.unsent.files),
  );
}

/** @param {number} version */
async function impact(version) {
  /** @type {Api.Impact} */
  const answer = await get("admin/catalog/impact", { version });
  const { versions, only, records, sampled, complete, unrepaired, moreUnrepaired } = answer;
  /** @param {"edits" | "devices"} figure */
  const sum = (figure) => count(versions.reduce((total, usage) => total + usage[figure], 0));
  const held = (only ?? []).map(({ field, values }) => [
    h("code", field),
    ` (${plural(values, "value")}) `,
  ]);
  return [
    h(
      "div.stats",
      stat(
        "Versions",
        h(
          "div.row",
          versions.map((usage) => chip(usage.version)),
        ),
      ),
      stat("Edits written", sum("edits")),
      stat("Devices", sum("devices")),
    ),
    !complete && notice("warn", "Some shards did not answer, so these figures are too low."),
    unrepaired &&
      notice(
        "bad",
        "An amendment may not repair every value of these records: ",
        unrepaired.map(({ space, collection, id }) => `${collection} ${id} in ${space}`).join(", "),
      ),
    moreUnrepaired &&
      notice(
        "warn",
        "Not every record was checked for values that an amendment cannot repair. Run ",
        h("code", `shapeshift migrate impact ${version}`),
        " for the whole list.",
      ),
    held.length > 0 &&
      notice(
        "plain",
        "No other version sees ",
        held,
        sampled && `in a sample of ${plural(records, "record")} `,
        "– the values stay stored, for a later version to restore.",
      ),
  ];
}

/**
 * Returns a form that checks an amendment whenever its text changes.
 * @param {number} version
 * @param {string} source what it starts with
 * @param {(file: Api.File | null, lossy?: boolean) => void} onChecked gets null until the text that
 *   is shown has passed
 */
function amendment(version, source, onChecked) {
  const findings = h("div.slot");
  /** @type {Api.File} */
  let latest = { name: "amendment.yaml", source };
  const { text, picker } = editor(latest, (file) => {
    latest = file;
    onChecked(null);
    fill(findings);
    setTimeout(
      () =>
        file === latest &&
        fill(
          findings,
          load(() => check(file)),
        ),
      TYPING_MS,
    );
  });

  /** @param {Api.File} file */
  async function check(file) {
    /** @type {Api.Checked} */
    const { versions } = await post("admin/catalog/check", { files: [file], amend: true });
    const [checked] = versions;
    if (!checked) return notice("plain", "This file changes nothing.");
    if (checked.version !== version)
      return notice("bad", `This file is version ${checked.version}, not ${version}.`);
    if (file === latest && findings.isConnected) onChecked(file, losesData(checked));
    return [previewCard(checked), lensCards(checked)];
  }

  return [card("Amended file", picker, text), findings];
}
