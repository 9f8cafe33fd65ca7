// A store of release 0.1, as the other parts of the conversion read it.

import { entry } from "../base/data.js";
import { nameOfKey, text, type Bundle, type Cursor, type Key } from "../lens/index.js";
import { Lenses } from "../replica/lenses.js";
import { CATALOG, DEVICE, FORMER, numbered, SPACES, UNKNOWN_EPOCH } from "../store/layout.js";
import { spaceOfChunks } from "../store/layout.js";
import { isDamaged } from "../store/repair.js";
import { Rows } from "../store/rows.js";
import * as old from "./frozen.js";

export interface OldRecord extends Key, old.StoredRecord {
  space: string;
  /** Tells it from any other record that has had its id. */
  identity: number;
}

/** Returns the home that the server gives a record which release 0.1 has moved. */
export const homeOf = (identity: number) => `release-0.1:${identity.toString(36)}`;

export class OldStore {
  /** Those that can be read. The others are left for `repair`. */
  readonly rows = new Rows();
  readonly lenses: Lenses;
  readonly translator: old.Translator;
  readonly epoch: number;
  /** By space, and then by `nameOfKey`. */
  readonly records = new Map<string, Map<string, OldRecord>>();
  /** The spaces of which some records cannot be read. */
  readonly damaged = new Set<string>();
  /** The records that have come from other spaces, by identity and key. */
  private readonly moved = new Map<string, OldRecord>();

  constructor(stored: Rows, bundle: Bundle) {
    const { rows } = this;
    rows.apply([...stored].filter((row) => !isDamaged(row)));
    const afterGap = [...rows.all(CATALOG).keys()].filter((key, i) => key !== numbered(i + 1));
    rows.apply(afterGap.map((key) => [CATALOG, key, undefined]));

    this.epoch = rows.get(DEVICE, "")?.epoch ?? 0;
    this.lenses = new Lenses(rows, bundle);
    const { eras } = new old.Catalog([...rows.all(CATALOG).values()]);
    this.translator = new old.Translator(this.lenses.versions.values(), eras);
    for (const space of Array.from(rows.bucketNames(), spaceOfChunks)) if (space) this.load(space);
  }

  record(space: string, key: Key): OldRecord | undefined {
    return this.records.get(space)?.get(nameOfKey(key));
  }

  /** Returns a record in the space to which it has moved, if the device has it there. */
  arrived(key: Key, identity: number): OldRecord | undefined {
    return this.moved.get(`${identity} ${nameOfKey(key)}`);
  }

  /** Returns how much of a space's log its records hold. */
  cursor(space: string): Cursor {
    const { rows, epoch } = this;
    const at = rows.get(FORMER, space)
      ? rows.get<{ cursor: number; epoch?: number }>("former cursor", space)
      : { epoch, cursor: rows.get(SPACES, space)?.cursor };
    return { epoch: at?.epoch || (at?.cursor ? UNKNOWN_EPOCH : 0), position: at?.cursor ?? 0 };
  }

  source(space: string): old.Source {
    return {
      record: (table, id) => this.record(space, { table, id }),
      children: (table, link, parent) =>
        [...(this.records.get(space)?.values() ?? [])]
          .filter((record) => record.table === table && text(record, link) === parent)
          .map((record) => ({ id: record.id, record })),
    };
  }

  private load(space: string): void {
    const copy = new old.Copy(this.rows, space, () => this.damaged.add(space));
    const records = entry(this.records, space, () => new Map());
    const { firstForeignSlot } = this.lenses.of(space);
    for (const chunk of copy.chunks) {
      const table = copy.table(chunk.table);
      // The chunks of an unfinished download are in no table.
      for (const [id, body] of table.chunks.has(chunk) ? table.current(chunk) : []) {
        if (body.length === 0) continue;
        const stored = old.decodeRecord(body);
        const identity = old.identityOf(space, stored);
        const record = { ...stored, space, table: chunk.table, id, identity };
        record.cells = record.cells.filter(({ slot }) => slot < firstForeignSlot);
        records.set(nameOfKey(record), record);
        if (record.arrived) this.moved.set(`${identity} ${nameOfKey(record)}`, record);
      }
    }
  }
}
