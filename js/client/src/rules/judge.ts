// Judges an edit by the rules. It is the twin of model/rules/judge.go, but for the limits on a
// server's work, which it does not know.

import { equal } from "../base/data.js";
import { Failure } from "../expr/index.js";
import { DELETED, isDeleted, kindOf, missingRecord, text } from "../lens/index.js";
import type { Rule, Shape, Slot, StoredRecord, Value } from "../lens/index.js";
import { layOp } from "../replica/lay.js";
import type { PendingOp } from "../replica/pending.js";
import type { Book, CompiledRule } from "./book.js";

/** Why the rules would not allow an edit. */
export interface Objection {
  /** With "rule_undecided", the server would hold the edit until the rule is mended. The last two say that a record has gone. */
  readonly code: "rule_refused" | "rule_undecided" | "record_missing" | "record_deleted";
  /** The rule's name, or "" if a record has gone. */
  readonly rule: string;
  readonly reason: string;
  /** What the rule's author wrote for the user, if anything. */
  readonly message?: string;
}

export interface Caller {
  claims: Record<string, Value>;
  /** It is bound only by the rules about values. */
  admin: boolean;
}

type Action = Exclude<Rule["on"][number], "move">;

/** One state of a record. */
interface State extends StoredRecord {
  id: string;
  /** It is live or deleted. */
  exists: boolean;
  live: boolean;
  /** The edit has created it. */
  created?: boolean;
}

/** What one op does to one record: it writes these slots, or else changes an item of this list. */
interface Change {
  table: Slot;
  before: State;
  after: State;
  written: Slot[];
  list?: Slot;
  /** The record does not exist yet, so that a rule has none of its values to read. */
  unborn?: boolean;
  /** The record only leaves or enters a parent. */
  isRelink?: boolean;
  /** Only the values of its parent change. */
  isOfParent?: boolean;
}

const NOUNS = { create: "creation", update: "update", delete: "deletion" };

const failed = (value: unknown): value is Failure => value instanceof Failure;

/** It judges one edit. */
export class Judge {
  private objection?: Objection;
  private readonly touched = new Map<string, State>();
  /** The lists of the items whose parents do not exist, and the ids of those parents. */
  private readonly orphans: [Slot, string][] = [];

  constructor(
    private readonly book: Book,
    private readonly caller: Caller,
    private readonly record: (table: Slot, id: string) => StoredRecord | undefined,
    /** Gives some ids, among which are all whose link held a parent before the edit. */
    private readonly children: (table: Slot, link: Slot, parent: string) => Iterable<string>,
  ) {}

  edit(parts: readonly PendingOp[]): Objection | undefined {
    const changes = parts.map((part) => {
      const [{ op }, { table, id }, kind] = [part, part.address, kindOf(part.op)];
      const before = this.current(table, id);
      const created = before.created || !before.exists;
      const live = kind === "restore" || (kind !== "delete" && (before.live || !before.exists));
      const after = { ...before, cells: [...before.cells], exists: true, live, created };
      layOp(this.book.lenses, after, part);
      this.touched.set(`${table}/${id}`, after);
      const written = (op.move ? [op.move] : op.writes)
        .map(({ slot }) => slot)
        .filter((slot) => slot !== DELETED);
      const change = { table, before, after, written };
      if (before.exists && !before.live && !live && kind !== "delete") {
        // The record stays hidden, but it may be restored with what was written.
        change.before = { ...before, live: true };
        change.after = { ...after, live: true };
      }
      const onlyPlaces = kind === "update" && equal(written, [this.shape(table)?.list?.order]);
      if (!onlyPlaces) {
        this.judge(change);
        this.judgeRelink(change);
      }
      this.judgeParents(change);
      return change;
    });
    for (const [list, id] of this.orphans) {
      // It will be one of its parent's first items. A later op may have created that parent.
      const { table } = this.shape(list)!.link!;
      const parent = this.current(table, id);
      const [before, after] = [false, true].map((live) => ({ ...parent, live }));
      const outer = { table, before, after, written: [], list, unborn: !parent.exists };
      this.judge(outer);
      this.judgeParents(outer);
    }
    for (const rule of [...this.book.rules.values()].flat())
      if (rule.valid && !rule.misfit) this.judgeChildren(rule, changes);
    return this.objection;
  }

  /** Tests the records whose parents the edit has changed in what a rule about values reads, unless they failed it before. */
  private judgeChildren(rule: CompiledRule, changes: Change[]): void {
    const read = rule.inputs.filter(({ from }) => from === "parent");
    const { slot: table, link } = rule.collection;
    if (read.length === 0 || !link) return;
    const matters = ({ before, after }: Change) =>
      !before.exists ||
      read.some(({ slot }) => !equal(this.value(slot!, before), this.value(slot!, after)));
    const idsOf = (some: Change[]) => some.map(({ after }) => after.id);
    const written = idsOf(changes.filter((c) => c.table === table));
    for (const parentId of new Set(
      idsOf(changes.filter((c) => c.table === link.table && matters(c))),
    )) {
      const test = (judge: Judge, id: string) => {
        const [child, parent] = [judge.current(table, id), judge.current(link.table, parentId)];
        const change = { table, before: child, after: child, written: [], isOfParent: true };
        if (text(child, link.slot) === parentId && judge.shows(rule, child))
          judge.test(rule, change, "update", parent);
        return judge.objection;
      };
      for (const id of new Set([...this.children(table, link.slot, parentId), ...written])) {
        const beforeTheEdit = new Judge(this.book, this.caller, this.record, this.children);
        if (!test(beforeTheEdit, id)) test(this, id);
      }
    }
  }

  private shape(table: Slot): Shape | undefined {
    return this.book.lenses.shape(this.book.version, table);
  }

  private stored(table: Slot, id: string): State {
    const record = this.record(table, id) ?? missingRecord();
    return { ...record, id, exists: record.born > 0, live: record.born > 0 && !isDeleted(record) };
  }

  private current(table: Slot, id: string): State {
    return this.touched.get(`${table}/${id}`) ?? this.stored(table, id);
  }

  /** Returns the record's parent, or both if it moves. */
  private parents({ before, after }: Change, { link }: Shape): State[] {
    const ids = (before.live ? [before, after] : [after]).map((state) => text(state, link!.slot));
    return [...new Set(ids)].map((id) => this.current(link!.table, id));
  }

  /** Judges a record that changes parents as deleted from the one that it leaves, and as created in the one that it enters. */
  private judgeRelink(change: Change): void {
    const { table, before, after } = change;
    const shape = this.shape(table);
    if (!shape?.link || !before.live || !after.live) return;
    const [left, entered] = this.parents(change, shape);
    const relink = { ...change, isRelink: true };
    // A delete has only the one parent.
    if (entered && left.live) this.judge({ ...relink, after: { ...before, live: false } });
    if (entered?.live) this.judge({ ...relink, before: { ...before, live: false } });
  }

  /** Judges a change to an item as an update of the record whose list it is in, or leaves. */
  private judgeParents(change: Change): void {
    const shape = this.shape(change.table);
    for (const parent of shape?.list ? this.parents(change, shape) : []) {
      if (!parent.exists) {
        const holds = change.after.live && parent.id === text(change.after, shape!.link!.slot);
        if (parent.id && holds) this.orphans.push([change.table, parent.id]);
        continue;
      }
      const after = { ...parent, live: true }; // a deleted one may be restored, with the item
      const before = { ...after, live: !after.created };
      const outer = { table: shape!.link!.table, before, after, written: [], list: change.table };
      this.judge(outer);
      this.judgeParents(outer);
    }
  }

  private value(slot: Slot, { id, cells }: State) {
    return this.book.value(slot, id, cells);
  }

  private shows({ misfit, collection }: CompiledRule, state: State): boolean {
    const meets = ({ slot, is }: Shape["conditions"][number]) => {
      const held = this.value(slot, state);
      return held === is || failed(held);
    };
    return state.live && (misfit !== "" || collection.conditions.every(meets));
  }

  private judge(change: Change): void {
    for (const rule of this.book.rules.get(change.table) ?? []) {
      const [was, is] = [this.shows(rule, change.before), this.shows(rule, change.after)];
      let action: Action = !was ? "create" : !is ? "delete" : "update";
      if (was && is && rule.collection.part && !change.list && !rule.on.includes("update"))
        action = this.actionOnPart(rule, change);
      if ((this.caller.admin && !rule.valid) || (!was && !is)) continue;
      this.apply(rule, change, action);
      if (!is && this.updatesAsItLeaves(rule, change)) this.apply(rule, change, "update");
    }
  }

  /** Reports whether an op that takes a live record out of a rule's collection may also change what the rule guards there. */
  private updatesAsItLeaves(rule: CompiledRule, { after, written }: Change): boolean {
    if (!after.live || rule.valid) return false;
    const conditions = this.book.related(rule.collection.conditions.map(({ slot }) => slot));
    return rule.fields.length > 0 || written.some((slot) => !conditions.has(slot));
  }

  private apply(rule: CompiledRule, change: Change, action: Action): void {
    const usesParent = rule.inputs.some(({ from }) => from === "parent");
    if (change.isRelink && !usesParent && (rule.valid || !rule.collection.list)) return;
    if (!rule.on.includes(action) || !this.concerns(rule, change, action)) return;
    if (rule.misfit) {
      const why = `it does not fit the schema, since ${rule.misfit}`;
      this.fail(rule, change, action, "rule_undecided", why);
    } else if (usesParent) {
      for (const parent of this.parents(change, rule.collection))
        this.test(rule, change, action, parent);
    } else this.test(rule, change, action);
  }

  /** Says what an update does to a part. To create a part is to fill it in, and to delete one is to clear it. */
  private actionOnPart({ collection, misfit, on }: CompiledRule, change: Change): Action {
    // A misfit's values cannot be read, so any write to them may be either.
    if (misfit) return on.find((action) => action !== "move") ?? "update";
    const [was, is] = [change.before, change.after].map((state) =>
      collection.fields.every(({ slot, def }) => {
        const held = this.value(slot, state);
        const blanks = [null, def.default ?? null, this.value(slot, { ...state, cells: [] })];
        return !failed(held) && blanks.some((blank) => equal(held, blank));
      }),
    );
    return was === is ? "update" : was ? "create" : "delete";
  }

  /** Reports whether a change is to any of the fields that a rule is limited to. */
  private concerns(rule: CompiledRule, change: Change, action: Action) {
    const { fields, valid, misfit, inputs, collection } = rule;
    const { book } = this;
    const { table, after, written, list } = change;
    const moves = (slot: Slot, to: Slot[]) => to.some((field) => book.lenses.marks(slot, field));
    const canRead = !change.unborn || !inputs.some(({ slot }) => slot);
    if (list) return (fields.length === 0 && !valid && canRead) || fields.includes(list);
    if (fields.length === 0 || !after.live || (valid && action === "create")) return true;
    if (misfit && (!change.before.live || (action === "create" && !collection.part))) return true;
    if (misfit) return written.some((s) => moves(s, fields) || !book.reaches(s, book.version));

    const old = action === "create" ? { ...after, cells: [], live: false } : change.before;
    const differs = (slot: Slot) => {
      const [was, is] = [this.value(slot, old), this.value(slot, after)];
      if (failed(was) || failed(is)) return !old.live || written.some((s) => moves(s, [slot]));
      return !equal(was, is);
    };
    // A change that a lens hides from the rules' version counts for every field that it reaches.
    const shown = this.shape(table)!.siblings.flatMap((shape) => shape.fields.map((f) => f.slot));
    const hidden = (slot: Slot) =>
      moves(slot, fields) && differs(slot) && !shown.some((s) => moves(slot, [s]) && differs(s));
    return fields.some((slot) => shown.includes(slot) && differs(slot)) || written.some(hidden);
  }

  private test(rule: CompiledRule, change: Change, action: Action, parent?: State): void {
    const { claims } = this.caller;
    const sides = {
      before: action !== "create" && change.before,
      after: action !== "delete" && change.after,
      parent: (rule.valid ? parent?.exists : parent?.live) && parent, // a deleted one may be restored
    };
    const inputs = rule.inputs.map(({ from, slot }) => {
      if (from === "auth" || from === "id") return from === "id" ? change.after.id : claims;
      return sides[from] ? this.value(slot!, sides[from]) : null;
    });
    const fail = (code: Objection["code"], why = "") => this.fail(rule, change, action, code, why);
    try {
      if (rule.run(inputs as Value[]) !== true) fail("rule_refused", rule.message);
    } catch (error) {
      if (!failed(error)) throw error;
      const unread = inputs.find(failed);
      const lacking = rule.claims?.find((claim) => (claims[claim] ?? null) === null);
      if (unread) fail("rule_undecided", unread.message);
      else if (rule.valid && inputs.includes(null))
        return; // what is absent is not invalid
      else if (lacking === undefined) fail("rule_undecided", error.message);
      else fail("rule_refused", `${rule.message ?? ""} (the token has no claim ${lacking})`.trim());
    }
  }

  private fail(
    rule: CompiledRule,
    { after, isOfParent }: Change,
    action: Action,
    code: Objection["code"],
    why: string,
  ) {
    if (this.objection?.code === code || this.objection?.code === "rule_refused") return;
    const verb = code === "rule_refused" ? "refuses" : "cannot judge";
    const noun = isOfParent ? "change to the parent" : NOUNS[action];
    const what = `the ${noun} of ${rule.collection.name} "${after.id}"`;
    const reason = `rule ${rule.name} ${verb} ${what}${why && ": " + why}`;
    this.objection = { code, rule: rule.name, reason, message: rule.message };
  }
}
