// Gives short names to the members of interfaces that never leave the SDK's memory.

import { parseAst } from "vitest/node";
import { descendants, membersOf, type Node } from "./syntax.js";

/** The files that declare no type which is stored, sent, posted to another tab or given to an app. */
export const INNER_FILES = new RegExp(
  `src/(${[
    "(edit|view|replica)/(?!types)",
    "lens/(composite|fold|formula|route|shape|translator|items/)",
    "sync/(channel|connection|fallback|inbox|push|window)",
    "api/(status|sync-once)",
  ].join("|")})`,
);

const LETTERS = "abcdefghijklmnopqrstuvwxyz";
/** Each short name is one of these and a letter, so none is a name of the source's or of the other steps'. */
const PREFIXES = "$_ZQJKXBWY";

const nodesOf = (sources: string[]) =>
  sources.flatMap((source) => [...descendants(parseAst(source, { lang: "ts" }))]);

/**
 * Returns a short name for each member that an inner file declares, unless `taken` has it, any string spells it, or
 * any `outer` file has it in a type or an object.
 */
export function shortInnerNames(inner: string[], outer: string[], taken: Set<string>) {
  const [inside, outside] = [nodesOf(inner), nodesOf(outer)];
  const declared = ([node, { type }]: [Node, Node]): string[] =>
    node.body?.type === "ClassBody"
      ? membersOf(node).map(({ name }) => name)
      : type === "TSInterfaceBody"
        ? [node.key?.name ?? ""]
        : [];
  const kept = new Set(taken);
  for (const [{ value }] of [...inside, ...outside]) kept.add(value);
  for (const [{ key }, { type }] of outside)
    if (type !== "ClassBody" && type !== "ObjectPattern") kept.add(key?.name);
  const names = [...new Set(inside.flatMap(declared))].filter((n) => n.length > 4 && !kept.has(n));
  const short = [...PREFIXES].flatMap((prefix) => [...LETTERS].map((letter) => prefix + letter));
  return new Map(names.slice(0, short.length).map((name, i) => [name, short[i]]));
}
