// Which records of one table belong to which parent.

import { entry } from "../data.js";

export class Links {
  private readonly parents = new Map<string, string>();
  private readonly byParent = new Map<string, Set<string>>();

  parent(id: string): string | undefined {
    return this.parents.get(id);
  }

  children(parent: string): string[] {
    return [...(this.byParent.get(parent) ?? [])];
  }

  set(id: string, parent: string): void {
    const former = this.parents.get(id);
    if (former !== undefined) this.byParent.get(former)!.delete(id);
    this.parents.set(id, parent);
    entry(this.byParent, parent, () => new Set()).add(id);
  }
}
