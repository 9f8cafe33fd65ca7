// The catalog's rules, compiled. It is the twin of model/rules/book.go, and spec/rules.md binds both.

import { entry } from "../base/data.js";
import { compile, Failure } from "../expr/index.js";
import { fold } from "../lens/fold.js";
import { Formulas, Reading } from "../lens/formula.js";
import { NO_RECORDS, zero } from "../lens/index.js";
import { strip } from "../lens/items/index.js";
import type {
  Catalog,
  Cell,
  Rule,
  Shape,
  Slot,
  Translator,
  Value,
  Version,
} from "../lens/index.js";

/** What a rule reads where a lens has failed. */
const LENS_FAILED = new Failure("a lens failed on a field that it reads");

export interface CompiledRule extends Rule {
  collection: Shape;
  /** The rule's own, or else all of a part's. */
  fields: Slot[];
  run: ReturnType<typeof compile>;
  /** Why it does not fit the newest version, or "". */
  misfit: string;
}

export class Book {
  /** Whose fields the rules name. */
  readonly version: number = 0;
  /** By stored table. */
  readonly rules = new Map<Slot, CompiledRule[]>();

  private readonly versions: Version[];
  private readonly formulas: Formulas;
  private readonly readings = new Map<Slot, { reading: Reading; enumsOnly: boolean }>();

  constructor(
    catalog: Catalog,
    readonly lenses: Translator,
  ) {
    this.versions = [...catalog.versions.values()].filter((v) => lenses.shapes(v.number).length);
    this.formulas = new Formulas(lenses.nodes, this.versions);
    const published = catalog.entries.filter(({ rules }) => rules).at(-1)?.rules;
    const { head } = catalog;
    this.version = published?.version ?? 0;
    for (const rule of published?.list ?? []) {
      const collection = lenses
        .shapes(this.version)
        .find((s) => (s.shape ?? s.slot) === rule.table);
      if (!collection) continue; // the app's own version has taken the number of the rules'
      const fields = rule.fields ?? (collection.part ? collection.fields.map((f) => f.slot) : []);
      const misfit = this.misfit(rule, collection, head);
      const compiled = { ...rule, collection, fields, misfit, run: compile(rule.test) };
      const heir = misfit ? lenses.shape(head, collection.name) : undefined;
      for (const table of new Set([collection.slot, heir?.slot ?? collection.slot])) {
        entry(this.rules, table, () => []).push(compiled);
      }
    }
  }

  /** Returns what a slot holds in a record, or else a `Failure`. */
  value(slot: Slot, id: string, cells: readonly Cell[]): Value | Failure {
    const node = this.lenses.nodes.get(slot)!;
    const { reading, enumsOnly } = entry(this.readings, slot, () => {
      const related = this.related([slot]);
      const lenses = this.versions.flatMap((v) => v.lenses);
      const own = lenses.filter(({ consumes }) => related.has(consumes[0]));
      return {
        reading: new Reading(this.formulas, [slot]),
        enumsOnly: own.every(({ kind }) => kind === "enum" || kind === "alter"),
      };
    });
    fold(this.lenses.nodes, [{ node }], reading.started(id, cells, NO_RECORDS));
    if (node.untranslated && (!enumsOnly || node.value === null)) return LENS_FAILED;
    return node.value === null && node.def.required
      ? zero(node.def.type)
      : strip(node.def.type, node.value);
  }

  /** Reports whether a version sees anything of a write to a slot. */
  reaches(written: Slot, version: number): boolean {
    const shapes = this.lenses.shape(version, this.lenses.nodes.get(written)!.def.table)?.siblings;
    const fields = (shapes ?? []).flatMap((shape) => [...shape.bySlot.values()]);
    return fields.some(({ slot, hidden }) => !hidden && this.lenses.marks(written, slot));
  }

  private misfit({ fields = [], inputs }: Rule, collection: Shape, head: number): string {
    const read = inputs.flatMap(({ slot }) => slot ?? []);
    for (const slot of [collection.slot, ...fields, ...read]) {
      const isTable = this.lenses.nodes.get(slot)!.def.table === slot;
      if (isTable ? !this.lenses.shape(head, slot) : !this.reaches(slot, head))
        return `version ${head} no longer has ${this.nameOf(slot)}`;
    }
    const related = this.related([...read, ...collection.conditions.map(({ slot }) => slot)]);
    const foreign = this.formulas.all.find(
      (f) => related.has(f.slot) && f.inputs.some(({ via }) => via),
    );
    if (!foreign) return "";
    return `${this.nameOf(foreign.slot)} is computed from other records, which a rule cannot read`;
  }

  private nameOf(slot: Slot): string {
    for (const shape of this.lenses.shapes(this.version)) {
      const field = shape.fields.find((f) => f.slot === slot);
      if (field || shape.slot === slot) return field ? `${shape.name}.${field.path}` : shape.name;
    }
    return this.lenses.nodes.get(slot)!.def.name;
  }

  /** Returns some slots, and all that lenses or their formulas tie them to. */
  related(slots: Slot[]): Set<Slot> {
    const all = new Set(slots);
    for (const slot of all) {
      for (const { lenses, formulas = [] } of this.versions) {
        const ends = lenses.map((lens) => [...lens.consumes, ...lens.introduces]);
        const inputs = formulas.flatMap((f) => (f.slot === slot ? f.inputs : []));
        for (const other of ends.filter((each) => each.includes(slot)).flat()) all.add(other);
        for (const input of inputs) if (input.from === "record") all.add(input.slot!);
      }
    }
    return all;
  }
}
