// Where the device last saw the records of an edit. If a restore has lost one, that tells the server which erasure takes it.

import { parentsOf, text, type Address, type Tie } from "../lens/index.js";
import { encodeEdit, MAX_EDIT_BYTES } from "../wire/edit.js";
import { decodeHead, decodeRecord } from "../wire/record.js";
import { BUNDLES, FORMER, heldUpTo, nameOfAddress, SPACES, type WrittenEdit } from "./layout.js";
import { placeOf } from "./places.js";
import type { Transaction } from "./rows.js";

/** The most records whose parents one op names. */
const MAX_TIED = 16;

/** Returns the device's newest copy of a record, if it has one. */
export function copyOf(tx: Transaction, address: Required<Address>): Uint8Array | undefined {
  const space = placeOf(tx, address);
  const body = tx.get(SPACES, space) && tx.records.peek(space, address);
  return (decodeHead(body).home || space) === address.home ? body : undefined;
}

/** Has each op name the ancestors of its record, if the copy of that is from before a restore. An edit with no room for them stays as it is. */
export function tied<T extends WrittenEdit>(tx: Transaction, edit: T): T {
  const versions = tx.get(BUNDLES, "former catalog")?.versions;
  if (!versions) return edit;
  const spelled = ({ table, id, home }: Address) => ({
    table,
    id,
    ...(home !== edit.space && { home }),
  });
  const ops = edit.ops.map((op) => {
    const ties = new Map<string, Tie>();
    const family = [{ table: op.table, id: op.id, home: op.home ?? edit.space }];
    for (const child of family) {
      const space = placeOf(tx, child);
      if (!tx.get(FORMER, space)) continue;
      const record = decodeRecord(copyOf(tx, child));
      const tables = versions.flatMap((v) => v.tables.filter(({ slot }) => slot === child.table));
      for (const { slot, table } of tables.flatMap(parentsOf)) {
        const [id, name] = [text(record, slot), `${slot} ${nameOfAddress(child)}`];
        if (!id || ties.has(name)) continue;
        const home = decodeHead(tx.records.peek(space, { table, id })).home || space;
        const parent = spelled({ table, id, home });
        ties.set(name, { child: spelled(child), slot, parent, at: heldUpTo(tx, space) });
        if (family.length < MAX_TIED) family.push({ table, id, home });
      }
    }
    return ties.size > 0 ? { ...op, ties: [...ties.values()] } : op;
  });
  const result = { ...edit, ops };
  return ops.some((op) => op.ties) && encodeEdit(result).length <= MAX_EDIT_BYTES ? result : edit;
}
