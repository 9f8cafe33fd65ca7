// Gives short names to the methods that only the SDK itself can call. Fields keep theirs, since they may be stored.

import { parseAst } from "vitest/node";
import { descendants, replace } from "./syntax.js";

/**
 * Returns a short name for each name that means nothing but a method of the classes in `sources`. So it is in no interface,
 * object or string there, and nowhere in `reserved`: the types of the platform and the libraries, and the classes that apps see.
 */
export function shortMethodNames(sources: string[], reserved: string[]): Map<string, string> {
  const methods = new Set<string>();
  const taken = new Set(reserved.flatMap((text) => text.match(/\b\w+(?=\??[(:<]| =)/g) ?? []));
  for (const source of sources) {
    for (const [node] of descendants(parseAst(source, { lang: "ts" }))) {
      if (node.parameter) taken.add((node.parameter.left ?? node.parameter).name);
      else if (node.type !== "MethodDefinition" || node.kind === "constructor")
        taken.add(node.key?.name ?? node.value);
      else if (node.key.name && !node.computed && node.accessibility !== "private")
        methods.add(node.key.name);
    }
  }
  const free = [...methods].filter((name) => !taken.has(name));
  return new Map(free.map((name, i) => [name, `$${i.toString(36)}`]));
}

export function renameMethods(code: string, names: Map<string, string>): string {
  const replacements = [...descendants(parseAst(code))].flatMap(([{ key, property, computed }]) => {
    const node = key ?? property;
    return !computed && names.has(node?.name) ? { node, text: names.get(node.name)! } : [];
  });
  return replace(code, replacements);
}
