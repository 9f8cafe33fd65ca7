// The records of one composite, as the app sees them. They are worked out again after any change to a
// source, but each keeps its identity until its content changes.

import { equal, freeze } from "../base/data.js";
import { cellSets, compose, rowsOf } from "../lens/index.js";
import type { Row, Shape, Slot, Source, StoredRecord, View } from "../lens/index.js";
import type { Lenses } from "../replica/lenses.js";
import { openingOf, type Dated, type Opening } from "./opening.js";

/** What a composite needs of its space's view. */
interface SpaceView extends Source {
  readonly lenses: Lenses;
  ids(table: Slot): Iterable<string>;
  record(table: Slot, id: string): StoredRecord;
  sourceFor(shape: Shape, id: string): Source;
  document(shape: Shape, id: string): View | undefined;
  deletedDocument(shape: Shape, id: string): View | undefined;
}

/** By the fields of a row, the row that gave them to the app last, and when the first did. */
export const rowsByFields = new WeakMap<object, [Row, Opening]>();

export class Composed {
  stale = true;

  private rows = new Map<string, Row>();
  /** By a source's document, which is the same object until its record changes. */
  private readonly made = new WeakMap<object, Row[]>();

  private deleted?: Composed;

  /** If it is given the live records, it holds those that are deleted or hidden with a parent. */
  constructor(
    private readonly view: SpaceView,
    private readonly live?: Composed,
  ) {}

  readDeleted(shape: Shape): ReadonlyMap<string, Row> {
    this.read(shape);
    return (this.deleted ??= new Composed(this.view, this)).read(shape);
  }

  read(shape: Shape): ReadonlyMap<string, Row> {
    if (!this.stale) return this.rows;
    const { view, made, live } = this;
    if (this.deleted) this.deleted.stale = true;
    const rows = compose(shape, {
      ids: ({ slot }) => view.ids(slot),
      document: (source, id) => view.document(source, id),
      rows(source, id) {
        const document = view.document(source, id) ?? (live && view.deletedDocument(source, id));
        if (!document) return [];
        if (!made.has(document)) made.set(document, rowsOf(source, id, document));
        return made.get(document)!;
      },
      record: ({ slot }, id) => view.record(slot, id),
      documentOf: (source, id, record) =>
        view.lenses.reader.document(source, id, record, view.sourceFor(source, id)),
      sets: (cell, slot) => cellSets(view.lenses.reader.nodes, cell, slot),
    });
    for (const [id, row] of rows) {
      const before = this.rows.get(id)?.view.fields;
      const { fields } = row.view;
      // A later reference may have brought a deleted entity back.
      if (live && (live.rows.has(id) || !view.deletedDocument(row.source, row.record)))
        rows.delete(id);
      else if (before !== fields) {
        row.view.fields = before && equal(before, fields) ? before : freeze(fields);
        if (!row.item) continue;
        const opening = rowsByFields.get(row.view.fields)?.[1] ?? openingOf(row.holder as Dated);
        rowsByFields.set(row.view.fields, [row, opening]);
      }
    }
    this.stale = false;
    return (this.rows = rows);
  }
}
