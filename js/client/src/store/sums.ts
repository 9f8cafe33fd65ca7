// A figure counts as a difference if its field is a sum when the edit is decided. After a restore the catalog may be an older one, or
// a newer. So an edit that returns says how it counted the first time.

import { entry } from "../base/data.js";
import { LEVEL } from "../expr/index.js";
import { Catalog, Translator, type SlotWrite } from "../lens/index.js";
import type { DecidedEdit } from "./history.js";
import { CATALOG } from "./layout.js";
import type { Transaction } from "./rows.js";

/** Returns a function that pins the figures of an applied edit, by the catalog that the store has now. */
export function sumPinner(tx: Transaction): (edit: DecidedEdit) => DecidedEdit {
  const entries = [...tx.all(CATALOG)].map(([, each]) => each);
  if (entries.some(({ version }) => version && version.level > LEVEL)) return (edit) => edit;
  const translators = new Map<number, Translator>();
  const rulesAt = (revision: number) =>
    entry(translators, revision, () => {
      const { versions, head } = new Catalog(entries.slice(0, revision));
      return new Translator(versions.values(), head);
    }).rules;
  return (edit) => {
    const earliest = 1 + entries.findIndex(({ number }) => number === edit.version);
    const decided = edit.applied?.revision ?? 0;
    if (earliest === 0 || decided < earliest) return edit;
    const pin = (write: SlotWrite): SlotWrite => {
      if (typeof write.value !== "number" || !write.base || write.increment) return write;
      const isSum = (revision: number) => rulesAt(revision).of(write.slot, edit.version) === "sum";
      if (isSum(decided)) return isSum(earliest) ? write : { ...write, increment: true };
      return isSum(entries.length) ? { ...write, base: undefined } : write;
    };
    return { ...edit, ops: edit.ops.map((op) => ({ ...op, writes: op.writes.map(pin) })) };
  };
}
