// The rules in force, the edits that they hold, and a dry run of new ones on recent edits.

import { get, post } from "../lib/api.js";
import { fill, h } from "../lib/dom.js";
import { count, plural } from "../lib/format.js";
import { href } from "../lib/route.js";
import { confirmation } from "../ui/confirm.js";
import { load } from "../ui/loading.js";
import { badge, card, empty, heading, notice, table } from "../ui/parts.js";
import { editor } from "../ui/source.js";
import { chip } from "../ui/values.js";

export async function rulesPage() {
  /** @type {Api.Rules} */
  const present = await get("admin/rules");
  const results = h("div.stack");
  /** @type {Api.File} */
  let draft = { name: "rules.yaml", source: present.source };
  const { text, picker } = editor(draft, (file) => ((draft = file), fill(results)), "Rules file");
  const run = () =>
    fill(
      results,
      load(() => trial(draft)),
    );
  const button = h("button.button.primary", { onclick: run }, "Try on recent edits");
  return [
    heading("Rules", "Who may write what, and which values are valid, for edits of every version."),
    inForce(present),
    held(present),
    h("div.preview", card("File", picker, text, h("footer.row", button)), results),
  ];
}

/** @param {Api.Rules} rules */
function inForce({ version, rules }) {
  if (rules.length === 0) return h("div.card", empty("There are no rules"));
  const rows = rules.map(({ name, collection, on, misfit }) => [
    h("code", name),
    collection,
    on.join(", "),
    misfit ? [badge("bad", "does not fit"), ` ${misfit}`] : badge("good", "fits"),
  ]);
  const columns = ["Rule", "Collection", "On", "With the newest version"];
  return card("In force", ["Written against", chip(version)], table(columns, rows));
}

/** @param {Api.Rules} rules */
function held({ held: spaces, complete }) {
  const rows = Object.entries(spaces).map(([space, edits]) => [
    h("a", { href: href("spaces/space", { space, tab: "Rejections" }) }, space),
    count(edits),
  ]);
  return [
    !complete && notice("warn", "More edits may be held than were counted."),
    rows.length > 0 &&
      card(
        "Held edits",
        "They are tried again when a rule is mended",
        table(["Space", "Edits"], rows),
      ),
  ];
}

/** @param {Api.File} file */
async function trial(file) {
  /** @type {Api.Trial} */
  const { edits, rules, complete } = await post("admin/rules/try", { file });
  const stopped = rules.reduce((sum, rule) => sum + rule.refused + rule.held, 0);
  const unknown = rules.reduce((sum, rule) => sum + rule.unknown, 0);
  const verdict = () =>
    notice(
      stopped + unknown > 0 || !complete ? "warn" : "good",
      `Of ${plural(edits, "recent edit")}, these rules would have stopped ${count(stopped)}${unknown > 0 ? ` to ${count(stopped + unknown)}` : ""}. `,
      unknown > 0 && `For ${count(unknown)} it depends on a claim, which the log does not record. `,
      !complete && "Some shards did not answer.",
    );
  function ask() {
    const effect = "They replace all the rules at once, for edits of every version.";
    const dialog = confirmation({ command: "rules", action: "Publish these rules", effect });
    dialog.show(verdict());
    dialog.arm({ file });
  }
  return [
    card("Dry run", h("button.button.primary", { onclick: ask }, "Publish…"), verdict()),
    rules.map(({ name, refused, held: undecided, unknown: depending, examples }) =>
      card(
        name || "Any rule",
        Object.entries({ refused, held: undecided, "depending on a claim": depending })
          .flatMap(([verdict, edits]) => (edits > 0 ? `${count(edits)} ${verdict}` : []))
          .join(", "),
        table(
          ["Edit", "By", "Why"],
          examples.map((e) => [
            `${e.space} #${e.position}`,
            h("span.row", chip(e.version), e.subject),
            e.reason,
          ]),
        ),
      ),
    ),
  ];
}
