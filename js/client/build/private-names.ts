// Gives the private members of classes short names. An app's minifier cannot, since JavaScript does not say that they are
// private, and `#names` would be compiled into slow calls for Hermes. journal/size-of-the-sdk.md has the figures.

import { parseAst } from "vitest/node";
import { childrenOf, membersOf, replace, type Node, type Replacement } from "./syntax.js";

/** A place where a member is named. In a shorthand, as in `const { store } = this`, the name is also a variable's. */
type Use = { key: Node; shorthand?: boolean };

/** member-names.ts has the other letters. */
const LETTERS = "etnrsoialcdufphmgvywbxkjqzETNRSOIALCDUFP";

/** Rewrites `compiled`, which the compiler made from `source`. */
export function shortenPrivateNames(source: string, compiled: string): string {
  const declared = classesIn(parseAst(source, { lang: "ts" }));
  const changes: Replacement[] = [];
  for (const { id, body } of classesIn(parseAst(compiled))) {
    const { own, others } = usesIn(body);
    const free = [...LETTERS].filter((letter) => !own.has(letter) && !others.has(letter));
    const members = membersOf(declared.find((each) => each.id.name === id.name)!);
    // In the order of first use, so that all constructors begin alike.
    for (const [name, uses] of own) {
      if (!members.some((member) => member.name === name && member.isPrivate)) continue;
      // Without types there is no telling whether `other.name` is this member, so such a name stays.
      if (others.has(name) || free.length === 0) continue;
      const short = free.shift()!;
      for (const { key, shorthand } of uses)
        changes.push({ node: key, text: shorthand ? `${short}:${name}` : short });
    }
  }
  return replace(compiled, changes);
}

/** A subclass is left out, since its short names would clash with those of its parent. */
function classesIn(program: Node): Node[] {
  return program.body
    .map((statement: Node) => statement.declaration ?? statement)
    .filter((node: Node) => node.type === "ClassDeclaration" && node.id && !node.superClass);
}

/** Finds where a class declares its members or reads them from `this`, and which names it reads from anything else. */
function usesIn(body: Node) {
  const [own, others] = [new Map<string, Use[]>(), new Set<string>()];
  const note = (isOwn: boolean, use: Use) =>
    isOwn
      ? own.set(use.key.name, [...(own.get(use.key.name) ?? []), use])
      : others.add(use.key.name);

  const visit = (node: Node, parent: Node, hasOwnThis: boolean) => {
    const isThis = (value?: Node) => hasOwnThis && value?.type === "ThisExpression";
    if (node.type === "MemberExpression") {
      if (node.computed) others.add(node.property.value);
      else note(isThis(node.object), { key: node.property });
    } else if (node.type === "ObjectPattern") {
      for (const { key, shorthand, computed } of node.properties)
        if (key && !computed) note(isThis(parent.init), { key, shorthand });
    }
    const bindsThis = /^(Function|Class)/.test(node.type) && !body.body.includes(parent);
    for (const child of childrenOf(node)) visit(child, node, hasOwnThis && !bindsThis);
  };

  for (const member of body.body) {
    if (member.key && !member.computed) note(true, { key: member.key });
    visit(member, body, true);
  }
  return { own, others };
}
