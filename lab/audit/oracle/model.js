import { setPath } from "../harness/basics.js";
import { Family, JOINED, changedJson, familyOf } from "./family.js";
import { KINDS, blankFacts, fieldsOf, homeOf, worksAt } from "./museum.js";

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

  /** The code with which the edit must be rejected, if any. */
  objection({ version, op, idle }) {
    if (idle) return undefined;
    const record = this.records.get(op.id);
    if (!record && op.op !== "create") return "record_missing";
    if (record?.deleted && op.op === "delete" && homeOf(version, op.kind).list) return undefined;
    if (record?.deleted && op.op !== "restore") return "record_deleted";
    if (!homeOf(version, op.kind).linked) return undefined;
    const parent = this.records.get(op.parent);
    if (!parent) return "record_missing";
    return parent.deleted ? "record_deleted" : undefined;
  }

  /**
   * Applies it even if it is objectionable, as a device does with one that is pending. `by` is as
   * `Family.write` has it, with the `base` of the op. Without that, nothing merges.
   */
  apply({ version, tag, op, idle }, by = {}) {
    this.marks.set(tag.split("#")[0], tag);
    if (idle) return;
    const before = this.records.get(op.id);
    if (!before && op.op !== "create") return;
    const facts = { ...(before?.facts ?? blankFacts(op.kind)) };
    const families = { ...before?.families };
    let notesBy = before?.notesBy;
    const { id, kind, parent, set = {} } = op;
    const fields = fieldsOf(version, kind);
    const inOrderOfSlots = (a, b) => JOINED.indexOf(fields[a]) - JOINED.indexOf(fields[b]);
    for (const path of Object.keys(set).sort(inOrderOfSlots)) {
      const [fact, name] = [fields[path], familyOf(fields[path])];
      const isRebased = fact === "notes" && isAdrift(set[path], by.base?.[path], notesBy, by);
      facts[fact] = isRebased ? changedJson(by.base[path], facts[fact], set[path]) : set[path];
      if (fact === "notes") notesBy = by;
      if (!JOINED.includes(fact)) continue;
      const family = families[name] ?? new Family(name, this.mmPerCm);
      families[name] = family.write(fact, set[path], by.base?.[path], { ...by, version, kind });
      for (const each of family.facts) facts[each] = families[name].state[each].value;
    }
    const deleted = { delete: true, restore: false }[op.op] ?? before?.deleted;
    this.records.set(id, { id, kind, parent, facts, families, notesBy, deleted });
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

/** Reports whether a write of JSON makes only its own change: it is on top of a pending edit, and has missed no write. */
function isAdrift(value, base, last, by) {
  if (base === undefined || value === null || typeof value !== "object") return false;
  return (by.follows || by.rests) && (!last || last.position <= by.seen || by.saw(last));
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
