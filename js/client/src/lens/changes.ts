// How a change is made in an array, a map or any JSON that has no rule. model/threeway/changes.go is the same thing in Go.

import { entry, equal, isPlain } from "../data.js";
import { toJson } from "../expr/index.js";
import type { Value } from "./catalog.js";
import { at } from "./itemwise.js";
import type { Fields } from "./record.js";
import { sure } from "./sure.js";
import { pair } from "./track.js";

/** Makes the change from `base` to `ours` in `theirs`. Wherever both sides changed one thing, ours wins. */
export class Changes {
  readonly value: Value;
  /** Both sides changed one thing. */
  clashed = false;
  /** We changed an item which they do not have, or may not. The result then has more of it than we changed. */
  carried = false;

  constructor(base: Value, theirs: Value, ours: Value) {
    // A field with no value is an empty map, although a missing member is not.
    if (isPlain(ours) && !equal(theirs, base) && !equal(ours, base)) {
      if (base === null) base = {};
      else theirs ??= {};
    }
    this.value = this.merge(base, theirs, ours);
  }

  private merge(base: Value, theirs: Value, ours: Value): Value {
    if (equal(ours, base)) return theirs;
    if (equal(theirs, base) || equal(ours, theirs)) return ours;
    if (isPlain(ours) && isPlain(base)) {
      if (isPlain(theirs)) return this.mergeMembers(...([base, theirs, ours] as Fields[]));
      this.carried = true;
    } else if (Array.isArray(ours)) {
      const [b, t] = [base ?? [], theirs ?? []];
      if (Array.isArray(b) && Array.isArray(t)) return this.mergeItems(b, t, ours);
      this.carried ||= Array.isArray(base);
    }
    this.clashed = true;
    return ours;
  }

  private mergeMembers(...[base, theirs, ours]: Fields[]): Value {
    const merged = new Map(Object.entries(theirs));
    for (const name of Object.keys({ ...base, ...ours })) {
      const [was, is, has] = [at(base, name), at(ours, name), Object.hasOwn(ours, name)];
      if (Object.hasOwn(base, name) === has && equal(was, is)) continue;
      const member = this.merge(was, at(theirs, name), is);
      if (member === null && !has) merged.delete(name);
      else merged.set(name, member);
    }
    return Object.fromEntries(merged);
  }

  private mergeItems(base: Value[], theirs: Value[], ours: Value[]): Value {
    // Each item gets a number: its index in the base, or else one after those.
    const added = new Map<string, number[]>();
    const t = pair(theirs, base).map((n, i) => {
      if (n < 0) entry(added, identity(theirs[i]), () => []).push((n = base.length + i));
      return n;
    });
    const o = pair(ours, base).map((n, i) =>
      n >= 0 ? n : (added.get(identity(ours[i]))?.shift() ?? base.length + theirs.length + i),
    );
    const theirItems = new Map(t.map((n, i) => [n, theirs[i]]));
    const ourItems = new Map(o.map((n, i) => [n, ours[i]]));
    const items = new Map<number, Value>();
    for (const [n, item] of theirItems) {
      if (ourItems.has(n) || n >= base.length) items.set(n, item);
      else this.clashed ||= !equal(item, base[n]);
    }
    for (const [n, item] of ourItems) {
      const other = theirItems.get(n);
      if (n >= base.length) {
        items.set(n, item);
        this.clashed ||= other !== undefined && !equal(item, other);
      } else if (equal(item, base[n])) {
        continue;
      } else if (other === undefined) {
        items.set(n, item);
        this.clashed = this.carried = true;
      } else {
        const was = [base[n]];
        items.set(n, this.merge(base[n], other, item));
        this.carried ||= sure(was, [other]) !== was;
      }
    }
    const old = o.filter((n) => n < base.length);
    const isInOrder = old.every((n, i) => i === 0 || old[i - 1] < n);
    // An item that we put first stays first, since an app from before a wrap sees no other.
    const first = (!isInOrder || o[0] >= base.length) && items.has(o[0]) ? [items.get(o[0])!] : [];
    if (first.length > 0) items.delete(o[0]);
    return [...first, ...(isInOrder ? weave(t, o, items) : weave(o, t, items))];
  }
}

/** Returns a text that two items share if they are equal, or have one id. */
function identity(item: Value): string {
  const id = isPlain(item) ? at(item, "id") : null;
  return id === null ? toJson(item) : `id ${toJson(id)}`;
}

/** Returns some items in the order of `lead`. One that only the other side has comes before the next that `lead` has too. */
function weave(lead: number[], other: number[], items: Map<number, Value>): Value[] {
  const before = new Map<number, number[]>(lead.map((n) => [n, []]));
  const waiting: number[] = [];
  for (const n of other.filter((n) => items.has(n))) {
    if (before.has(n)) before.set(n, waiting.splice(0));
    else waiting.push(n);
  }
  const order = [...lead.flatMap((n) => [...before.get(n)!, n]), ...waiting];
  return order.filter((n) => items.has(n)).map((n) => items.get(n)!);
}
