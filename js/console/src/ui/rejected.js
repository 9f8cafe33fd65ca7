// A rejected edit: what it held, and the way to apply it again.

import { get, inSpace, post } from "../lib/api.js";
import { h } from "../lib/dom.js";
import { action, badge } from "./parts.js";
import { fields, settlement, value } from "./values.js";

/** Edits that were rejected on these grounds would be rejected again, whatever has changed since. */
const FINAL = ["invalid", "too_large", "conflict_closed"];

/**
 * Shows the ops of a rejected edit, which need not be valid ops.
 * @param {Pick<Api.Rejection, "ops" | "keep">} rejection
 */
export function rejectedOps({ ops, keep }) {
  if (keep) return settlement(keep);
  if (!ops) return h("span.muted", "Not kept");
  return ops.map((each) => {
    const { op, collection, id, set, to } = Object(each);
    if (![op, collection, id].every((part) => typeof part === "string")) return value(each);
    return [
      h("div.op", badge("plain", to ? `move to ${to}` : op), h("code", `${collection} ${id}`)),
      set && (typeof set === "object" ? fields(set) : value(set)),
    ];
  });
}

/**
 * Reports whether the server keeps trying an edit by itself.
 * @param {Api.Rejection} rejection
 */
export const wasHeld = ({ code, reason }) =>
  code === "rule_undecided" || reason.startsWith("it is held until");

/** @param {number} position */
const appliedEarlier = (position) => badge("plain", `Already applied at #${position}`);

/**
 * Offers to apply a rejected edit again, or says that this has been done.
 * @param {string} space
 * @param {Pick<Api.Rejection, "ops" | "code" | "position" | "reapplied">} rejection
 */
export function reapplication(space, { ops, code, position, reapplied }) {
  if (reapplied) return appliedEarlier(reapplied);
  if (!ops || FINAL.includes(code)) return null;

  const restore = code === "record_deleted";
  const path = `admin/spaces/${encodeURIComponent(space)}/rejections/${position}/apply`;
  async function apply() {
    // A node applies an edit only once, and answers any repeat with the position of that time.
    const { head } = await get(inSpace(space, "log"));
    const { position: at } = await post(path, { restore });
    return at > head
      ? badge("good", `Applied again at #${at}`)
      : [appliedEarlier(at), h("small", "Nothing was changed now.")];
  }
  const held = code === "rule_undecided" && badge("warn", "Held until the rule is mended");
  return action(restore ? "Restore and apply" : "Apply again", apply, held);
}
