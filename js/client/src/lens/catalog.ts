// The compiled catalog, as the server sends it and as an app bundles it. The server has checked
// every entry, so nothing is checked again here.

import type { Node, PatternCode, Value } from "../expr/index.js";

export type { Value };

/** The permanent identity of a field or a table: a version's number times 4096, plus an ordinal. */
export type Slot = number;

/** How many slots one version may introduce. */
export const MAX_SLOTS = 4096;

/** A set of values. */
export interface Type {
  kind:
    | "string"
    | "int"
    | "number"
    | "bool"
    | "timestamp"
    | "date"
    | "decimal"
    | "bytes"
    | "file"
    | "map"
    | "enum"
    | "json"
    | "array"
    | "object"
    | "table";
  values?: string[];
  of?: Type;
  fields?: Record<string, Type>;
  /** Each object of this array shows an id: the one that an app chose, or else its hidden one. */
  keyed?: boolean;
}

/** What a slot may hold. It never changes. */
export interface SlotDef {
  name: string;
  table: Slot;
  type: Type;
  required?: boolean;
  default?: Value;
}

/** Shows one slot at a path within a record. Dots in the path make objects. */
export interface Field {
  path: string;
  slot: Slot;
  /** Absent if the later of two concurrent writes simply wins. */
  merge?: MergeRule;
}

/** How two writes to a field are combined, when neither author had seen the other's. */
export type MergeRule = "text" | "sum" | "set" | "list";

/** Ties records to those of the parent's table, whose id they hold in a slot. */
export interface Link {
  table: Slot;
  slot: Slot;
}

/** How a table's records appear in their parent. A scalar list shows each item's one field. */
export interface List {
  path: string;
  order: Slot;
  scalar?: boolean;
  /** With "first", only the first item shows, or null. */
  form?: "array" | "first";
}

/** Says that a field holds another record's id. With `cascade`, the record is hidden with that one. */
export interface Ref extends Link {
  cascade?: boolean;
}

/** A boolean slot, which has a formula, and the value that it must have. */
export interface Condition {
  slot: Slot;
  is: boolean;
}

/** A collection or a list, as one version sees it. Several can show the same stored records. */
export interface Table {
  /** Under which its records are stored. */
  slot: Slot;
  /** Identifies a table that was split from another. */
  shape?: Slot;
  /** The slot of the field that orders a collection as a list is ordered. */
  position?: Slot;
  refs?: Ref[];
  where?: Condition[];
  /** It shows part of each record of another table, and that record's id at `owner` too. */
  part?: { owner?: string };
  /** Apps see it only through a composite: see composite.ts. */
  source?: {
    collection: string;
    kind: "items" | "union" | "entity";
    /** Where an item shows the id of the record that holds it, and its index. */
    parent?: string;
    position?: string;
    /** Fields that follow from which record it is. */
    fixed?: Slot[];
  };
  name: string;
  fields: Field[];
  link?: Link;
  list?: List;
}

/** Relates one string to its parts, by a separator or else by a pattern. */
export interface TextLens {
  separator?: string;
  pattern?: PatternCode;
  groups?: string[];
  literals?: string[];
  rest: number;
}

/** Relates free text, or an older enum, to an enum. */
export interface EnumLens {
  cases: { value: string; spellings: string[] }[];
  loose?: boolean;
  fallback?: string;
}

/** Changes some fields of each object inside an array or a map. */
export interface ItemsLens {
  /** The fields that lead to the objects from the outermost items. */
  route?: string[];
  /** The field that tells the objects apart. */
  key?: string;
  /** The fields that only that side has, in order of name. */
  older?: string[];
  newer?: string[];
  /** Gives an added field its value in an item that has no former self. It reads the other fields. */
  start?: Node;
}

/** A pair of functions between the slots that a step consumes and those it introduces. */
export interface Lens {
  kind: "split" | "merge" | "enum" | "wrap" | "unwrap" | "convert" | "alter" | "items";
  consumes: Slot[];
  introduces: Slot[];
  text?: TextLens;
  enum?: EnumLens;
  items?: ItemsLens;
  /** In a lens over items, these are for the fields of each item. */
  up?: Node[];
  down?: Node[];
  /** What an alter gives older versions in place of null. */
  older?: Value;
}

/** Says what a slot holds until it is first written. */
export interface Formula {
  slot: Slot;
  /** Children hold the record's id in their `via`, or else the value of its `key`. */
  inputs: {
    from: "id" | "record" | "referenced" | "children";
    slot?: Slot;
    via?: Slot;
    key?: Slot;
  }[];
  value: Node;
  /** What a create writes to make a condition true, and false. */
  then?: { slot: Slot; value: Value }[];
  else?: { slot: Slot; value: Value }[];
}

/** One migration file, compiled. */
export interface Version {
  number: number;
  /** 0 for the root. */
  parent: number;
  description?: string;
  fingerprint: string;
  /** The level of the expression language that the lenses need. */
  level: number;
  /** Those that this version introduces, by ordinal. */
  slots: SlotDef[];
  /** The whole shape, parents before their children. */
  tables: Table[];
  lenses: Lens[];
  formulas?: Formula[];
  /** Conditions on the records that show in all versions but this one and its descendants. */
  narrows?: Slot[];
}

/** A test that some ops on one collection or list must pass. */
export interface Rule {
  name: string;
  message?: string;
  table: Slot;
  on: ("create" | "update" | "delete" | "move")[];
  /** It holds only for ops that change one of these. A list is named by its table. */
  fields?: Slot[];
  /** It is about values, and not about who writes them. */
  valid?: boolean;
  inputs: { from: "auth" | "id" | "before" | "after" | "parent"; slot?: Slot }[];
  /** Those of the token that the test reads by name. */
  claims?: string[];
  test: Node;
}

/** One change to the catalog. */
export interface Entry {
  revision: number;
  kind: "publish" | "amend" | "rollback" | "retire" | "rules" | "erase";
  number: number;
  version?: Version;
  /** They replace all earlier rules, and name the fields of one version. */
  rules?: { version: number; list: Rule[] };
  /** The fields of items that an erasure names. In a path, "" leads to each part of an array or a map. */
  itemFields?: { slot: number; path: string[] }[];
  /** Stands for this entry and all before it. Only the server makes or compares one. */
  digest?: number;
}

/** What an app carries: its version, and every version that this one needs, oldest first. */
export interface Bundle {
  version: number;
  versions: Version[];
}

/**
 * Returns all that an amendment replaces. It may also list an enum's values in another order, but the
 * first of the published ones remains the stand-in.
 */
export function functionsOf({ lenses, formulas, level }: Version) {
  return { lenses, formulas, level };
}

/** What a sequence of entries adds up to. It never changes. */
export class Catalog {
  readonly entries: readonly Entry[];
  readonly revision: number;
  /** With their amended lenses, oldest first. */
  readonly versions = new Map<number, Version>();
  readonly withdrawn = new Set<number>();
  readonly retired = new Set<number>();
  /** The highest version that is published and not withdrawn. */
  readonly head: number = 0;

  constructor(entries: readonly Entry[] = []) {
    this.entries = entries;
    this.revision = entries.length;
    for (const { kind, number, version } of entries) {
      const published = this.versions.get(number);
      if (version) {
        this.versions.set(number, published ? { ...published, ...functionsOf(version) } : version);
      }
      if (kind === "retire") this.retired.add(number);
      if (kind === "publish") this.head = number;
      for (const v of kind === "rollback" ? this.versions.values() : []) {
        if (v.number === number || this.withdrawn.has(v.parent)) this.withdrawn.add(v.number);
        if (!this.withdrawn.has(v.number)) this.head = v.number;
      }
    }
  }

  /**
   * Returns the versions for an app to read with. Where fingerprints agree, the catalog's lenses
   * win. Where they differ, the app must still read its own data, so the bundle wins, and the
   * catalog's versions from that number up are left out.
   */
  withBundle(bundle: Bundle): Version[] {
    let versions = [...this.versions.values()];
    for (const bundled of bundle.versions) {
      const known = versions.find((v) => v.number === bundled.number);
      if (known?.fingerprint === bundled.fingerprint) continue;
      if (known) versions = versions.filter((v) => v.number < bundled.number);
      versions.push(bundled);
    }
    return versions;
  }
}
