import { isDeepStrictEqual as same } from "node:util";
import { setPath } from "../harness/basics.js";
import { WHOLES, isUntranslated, replaced } from "./facts.js";
import { hasParts } from "./intent.js";
import { KINDS, blankFacts, fieldsOf, homeOf, worksAt } from "./museum.js";

/** A rule refuses each edit whose tag ends in this. */
export const DOOM = "!";

/**
 * One space, as it should be after some edits.
 *
 * An edit here is `{version, tag, op}`. Its one op is `{op, kind, id, parent, set}`, with `set` by
 * path in the writer's version. In the same transaction each real edit writes its tag, "launch#n",
 * to a work that is its launch's *mark*. So every view says which edits it has.
 */
export class Model {
  constructor(mmPerCm, records = new Map(), marks = new Map()) {
    Object.assign(this, { mmPerCm, records, marks });
  }

  fork() {
    return new Model(this.mmPerCm, new Map(this.records), new Map(this.marks));
  }

  /** The code with which the edit must be rejected, if any. A write to a deleted record is applied, out of sight. */
  objection({ version, tag, op, idle }) {
    const needs = [];
    if (!idle && op.op !== "create") needs.push(op.id);
    if (!idle && homeOf(version, op.kind).linked) needs.push(op.parent);
    if (needs.some((id) => !this.records.has(id))) return "record_missing";
    return tag.endsWith(DOOM) ? "rule_refused" : undefined;
  }

  /** Applies an edit of the log. */
  apply(edit) {
    this.#change(edit, (facts, write) => decided(facts, write, edit, this.mmPerCm));
  }

  /**
   * Shows an edit even if it is objectionable, as a device does with one that is pending. A text keeps the parts that others have
   * changed, if the device knows the lens that cuts it. `known` is the latest version that it knows.
   */
  show(edit, known = 0) {
    this.#change(edit, (facts, write) => {
      const isCut = WHOLES.get(write.fact)?.since <= known;
      const value = isCut ? besideOthers(write, facts[write.fact]) : write.value;
      return replaced(facts, write.fact, value, this.mmPerCm);
    });
  }

  #change(edit, write) {
    const { tag, op, idle } = edit;
    this.marks.set(tag.split("#")[0], tag);
    const before = this.records.get(op.id);
    if (idle || (!before && op.op !== "create")) return;
    const facts = writesOf(edit).reduce(write, before?.facts ?? blankFacts(op.kind));
    const deleted = { delete: true, restore: false }[op.op] ?? before?.deleted;
    this.records.set(op.id, { id: op.id, kind: op.kind, parent: op.parent, facts, deleted });
  }

  /** Every collection of a version, and the marks. */
  view(version) {
    const live = [...this.records.values()].filter((record) => !record.deleted);
    const view = { marks: [...this.marks.values()] };
    for (const kind of KINDS) {
      const home = homeOf(version, kind);
      if (!home) continue;
      const visible = live.filter(
        (record) =>
          record.kind === kind && !(home.linked && this.records.get(record.parent)?.deleted),
      );
      const show = (record) => document(version, home, record);
      if (!home.list) view[home.collection] = visible.map(show);
      for (const work of home.list ? view[worksAt(version)] : []) {
        work[home.list] = visible.filter((item) => item.parent === work.id).map(show);
      }
    }
    return view;
  }
}

export function writesOf({ version, op, base }) {
  const fields = fieldsOf(version, op.kind);
  return Object.entries(op.set ?? {}).map(([path, value]) => ({
    fact: fields[path],
    value,
    base: base?.[path],
  }));
}

/**
 * The facts after a write has been applied. A value with parts may have merged, so it is taken from the
 * edit's `result` in the change feed, which merges.js judges.
 */
function decided(facts, { fact, value }, { op, result = {}, isDevice }, mmPerCm) {
  // To write what already shows keeps what other versions have behind it, unless a program singles it out.
  const insists =
    op.op === "create" ||
    (isDevice ? isUntranslated(facts, fact) : Object.keys(op.set).length === 1);
  if (!hasParts(fact))
    return same(facts[fact], value) && !insists ? facts : replaced(facts, fact, value, mmPerCm);

  const after = { ...facts, ...result };
  const { parts = [], between } = WHOLES.get(fact) ?? {};
  const values = parts.map((part) => after[part]);
  if (!between) {
    // The rest of an array is hidden. It has every item if there is no first.
    if (same([after[fact], values[0]], [facts[fact], facts[parts[0]]])) return facts;
    if (parts.length > 0) values[1] = after[fact]?.slice(values[0] === null ? 0 : 1) ?? null;
  }
  const whole = replaced(facts, fact, after[fact], mmPerCm);
  return parts.reduce(
    (next, part, i) => (same(next[part], values[i]) ? next : replaced(next, part, values[i])),
    whole,
  );
}

function document(version, home, { id, kind, parent, facts }) {
  if (kind === "keyword") return id;
  const shown = home.via ? { id, [home.via]: parent } : { id };
  for (const [path, fact] of Object.entries(fieldsOf(version, kind)))
    setPath(shown, path, facts[fact]);
  return shown;
}

const MERGED_ITEM_BY_ITEM = ["keywords", "loans", "labels"];

/** One line for each record of a view. The order of keys, records and list items does not count. */
export function lines(view, parts) {
  const text = (value, key) => {
    if (value === null || typeof value !== "object") return JSON.stringify(value);
    if (!Array.isArray(value)) {
      return `{${Object.keys(value)
        .sort()
        .map((name) => `${name}:${text(value[name], name)}`)}}`;
    }
    const items = value.map((item) => text(item));
    return `[${MERGED_ITEM_BY_ITEM.includes(key) ? items.sort() : items}]`;
  };
  return new Set(parts.flatMap((part) => view[part].map((record) => `${part} ${text(record)}`)));
}

/** Takes the marks out of the works that were read. */
export function liftMarks(version, view) {
  const works = view[worksAt(version)];
  if (!works) return view;
  const isMark = (work) => work.id.startsWith("mark-");
  return {
    ...view,
    [worksAt(version)]: works.filter((work) => !isMark(work)),
    marks: works.filter(isMark).map((work) => work.title),
  };
}

export const markOf = (tag) => ({ id: `mark-${tag.split("#")[0]}`, title: tag });

/** The tag among the ops of an edit, as the log or the SDK shows them. */
export const tagIn = (ops) => ops.find((op) => op.id.startsWith("mark-"))?.set?.title;

/** Whether a text differs from a base only by new pieces between the same separators. An accession is cut by a pattern instead. */
function keepsPlaces(fact, base, text) {
  const [old, pieces] = [base, text].map((each) => each.split(WHOLES.get(fact).between));
  const isInPlace = (piece, i) => piece === old[i] || !old.includes(piece);
  return fact !== "accession" && pieces.length === old.length && pieces.every(isInPlace);
}

/** The text of a write with the present value of each part that it leaves alone, unless it clashes and pieces may have moved. */
function besideOthers({ fact, base, value }, present) {
  if ([base, value, present].some((text) => typeof text !== "string")) return value;
  const [was, is, theirs] = [base, value, present].map((text) => replaced({}, fact, text));
  const changed = WHOLES.get(fact).parts.filter((part) => was[part] !== theirs[part]);
  const others = changed.filter((part) => was[part] === is[part]);
  const mayClash = [value, present].every((text) => keepsPlaces(fact, base, text));
  if (others.length < changed.length && !mayClash) return value;
  const whole = others.reduce((facts, part) => replaced(facts, part, theirs[part]), is)[fact];
  return whole === null || whole === present ? value : whole;
}
