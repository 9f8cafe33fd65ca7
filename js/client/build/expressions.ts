// Turns a module's declarations of functions and classes into constants, which minify better.

import { parseAst } from "vitest/node";
import { descendants, replace, type Node, type Replacement } from "./syntax.js";

const span = (start: number, end = start) => ({ type: "", start, end });

export function declareAsConstants(code: string): string {
  const statements: Node[] = (parseAst(code) as Node).body.map(
    (each: Node) => each.declaration ?? each,
  );
  const early = usedWhileLoading(statements);
  const replacements = statements.flatMap((node): Replacement[] => {
    if (!node.id || !isInert(node) || early.has(node.id.name) || node.generator) return [];
    const isClass = node.type === "ClassDeclaration";
    if (!isClass && /\b(this|arguments)\b/.test(code.slice(node.start, node.end))) return [];
    const keyword = isClass ? "class" : node.async ? "async" : "";
    return [
      { node: span(node.start, node.id.end), text: `const ${node.id.name} = ${keyword}` },
      { node: span(node.body.start), text: isClass ? "" : "=> " },
      { node: span(node.end), text: ";" },
    ];
  });
  return replace(code, replacements);
}

/** Reports whether to define something runs no code. */
function isInert({ type, body, superClass }: Node): boolean {
  if (type !== "ClassDeclaration") return /Function|^(Import|Export)/.test(type);
  return !superClass && body.body.every((member: Node) => member.type === "MethodDefinition");
}

/** A constant is not hoisted, so whatever may run before the module's end has to stay as it is. */
function usedWhileLoading(statements: Node[]): Set<string> {
  const parts: Node[] = statements.flatMap((node) => node.declarations ?? node);
  const running = new Set(parts.filter((node) => !isInert(node.init ?? node)));
  const names = new Set<string>();
  for (const part of running) {
    for (const [{ name }] of descendants(part)) names.add(name);
    for (const other of parts) if (other.id && names.has(other.id.name)) running.add(other);
  }
  return names;
}
