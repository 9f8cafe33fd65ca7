// Which merge setting holds for a write. Only the server merges. A device needs the setting to show a pending change
// to a sum or a set as a difference.

import { entry } from "../base/data.js";
import {
  MAX_SLOTS,
  type Field,
  type MergeRule,
  type Slot,
  type Type,
  type Version,
} from "./catalog.js";
import type { SlotNode } from "./route.js";
import { parentsOf } from "./shape.js";

const SUITED: Record<MergeRule, Type["kind"][]> = {
  text: ["string"],
  sum: ["int", "number"],
  set: ["array"],
  list: ["array"],
};

export class MergeRules {
  /** By version, oldest first: its parent, and every field that it shows, by the field's origin. */
  private readonly versions = new Map<number, [parent: number, Map<Slot, Field[]>]>();
  /** The origins of the fields to which some version gives a setting. */
  private readonly ruled = new Set<Slot>();
  /** The slots by which some version hides a record together with another. */
  private readonly ties = new Set<Slot>();

  constructor(
    private readonly nodes: ReadonlyMap<Slot, SlotNode>,
    versions: Version[],
    private readonly head: number,
  ) {
    for (const { number, parent, tables } of versions) {
      const byOrigin = new Map<Slot, Field[]>();
      for (const field of tables.flatMap((table) => table.fields)) {
        const { origin } = nodes.get(field.slot)!;
        entry(byOrigin, origin, () => []).push(field);
        if (field.merge) this.ruled.add(origin);
      }
      this.versions.set(number, [parent, byOrigin]);
      for (const { slot } of tables.flatMap(parentsOf)) this.ties.add(slot);
    }
  }

  /**
   * The setting is that of the newest version that has the same field, so it holds for old apps that have never heard of
   * it. A field that only withdrawn versions have keeps their setting. A slot that names a record's parent has none.
   */
  of(slot: Slot, writer: number): MergeRule | undefined {
    const node = this.nodes.get(slot);
    if (!node || !this.ruled.has(node.origin) || this.ties.has(slot)) return undefined;
    let fields: Field[] | undefined;
    for (const start of [this.head, writer]) {
      for (let v = this.versions.get(start); v && !fields; v = this.versions.get(v[0]))
        fields = v[1].get(node.origin);
    }
    fields ??= [...this.versions.values()]
      .findLast(([, byOrigin]) => byOrigin.has(node.origin))![1]
      .get(node.origin)!;
    return this.nearest(node, fields);
  }

  /** Whether the head, the writer's version or an ancestor of either introduced a slot. Any other has been rolled back. */
  heeds(slot: Slot, writer: number): boolean {
    const introduced = Math.floor(slot / MAX_SLOTS);
    return [this.head, writer].some((number) => {
      while (number > introduced) number = this.versions.get(number)?.[0] ?? 0;
      return number === introduced;
    });
  }

  /** Each side of a partition can have a form of one field, so the nearest decides, and there is no setting if the nearest disagree. */
  private nearest(node: SlotNode, fields: Field[]): MergeRule | undefined {
    const comesFrom = (later: SlotNode | undefined, source: SlotNode): boolean =>
      later === source || (!!later && comesFrom(later.source, source));
    let nearest = fields.filter(({ slot }) => slot === node.slot);
    for (let source = node; nearest.length === 0; source = source.source!)
      nearest = fields.filter(({ slot }) => comesFrom(this.nodes.get(slot), source));
    const [{ merge }] = nearest;
    const isAgreed = nearest.every((field) => field.merge === merge);
    return merge && isAgreed && SUITED[merge]?.includes(node.def.type.kind) ? merge : undefined;
  }
}
