// Gives short names to the members of classes that only the SDK itself can reach.

import { parseAst } from "vitest/node";
import { descendants, membersOf, replace, type Node } from "./syntax.js";

/** private-names.ts has the other letters. */
const LETTERS = "$_ZQJKXBWYVGMH";

/** A large class needs more names than there are letters. */
const NAMES = ["", "$"].flatMap((prefix) => [...LETTERS].map((letter) => prefix + letter));

const DOC_COMMENTS = /^\s*\/\*\*[^]*?\*\//gm;

/**
 * Returns a short name for each name that means nothing but a member of the classes in `sources`. So it is in no interface,
 * object or string there, and nowhere in `reserved`: the types of the platform and the libraries, and the classes that apps see.
 * All that is stored or sent has an interface, and so keeps its names. Names that share no class may get the same letter, which gzip likes.
 * A private member gets one here only if `compiled` still has its name, as when its class reads it from something other than `this`.
 */
export function shortMemberNames(
  sources: string[],
  reserved: string[],
  compiled = "",
): Map<string, string> {
  const types = reserved.map((text) => text.replace(DOC_COMMENTS, ""));
  const taken = new Set(types.flatMap((text) => text.match(/\b\w+(?=\??[(:<]| =)/g) ?? []));
  const nodes = sources.flatMap((source) => [...descendants(parseAst(source, { lang: "ts" }))]);
  for (const [node, { type }] of nodes)
    if (type !== "ClassBody" && type !== "ObjectPattern") taken.add(node.key?.name ?? node.value);

  const classes = nodes.map(([node]) => node).filter(({ body }) => body?.type === "ClassBody");
  const withInherited = (own?: Node): string[] =>
    own
      ? [
          ...membersOf(own).map(({ name }) => name),
          ...withInherited(classes.find(({ id }) => id && id.name === own.superClass?.name)),
        ]
      : [];
  const groups = classes.map(withInherited);
  const short = new Map<string, string>();
  const left = new Set(compiled.match(/(?<=\.)\w+/g));
  for (const name of new Set(classes.flatMap((each) => longNames(each, left)))) {
    const neighbours = groups.filter((names) => names.includes(name)).flat();
    const used = neighbours.map((other) => short.get(other) ?? other);
    const letter = NAMES.find((each) => !used.includes(each));
    if (letter && !taken.has(name)) short.set(name, letter);
  }
  return short;
}

/** An error keeps its names, since whoever catches one asks for them without knowing its class. */
function longNames(declaration: Node, left: Set<string>): string[] {
  if (declaration.superClass?.name === "Error") return [];
  return membersOf(declaration).flatMap(({ name, isPrivate }) =>
    isPrivate && !left.has(name) ? [] : name,
  );
}

export function renameMembers(code: string, names: Map<string, string>): string {
  const replacements = [...descendants(parseAst(code))].flatMap(
    ([{ key, property, computed, shorthand }]) => {
      const node = key ?? property;
      const short = !computed && names.get(node?.name);
      return short ? { node, text: shorthand ? `${short}:${node.name}` : short } : [];
    },
  );
  return replace(code, replacements);
}
