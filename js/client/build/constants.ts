// Writes out numeric constants where they are used, which bundlers do only in a module that has no imports.

import { parseAst } from "vitest/node";
import { descendants, replace, type Node } from "./syntax.js";

/** In these, a name can only be a value that is read. */
const READS =
  /^(Binary|Logical|Conditional|Call|New|Array|Assignment|Unary)Expression|SwitchCase|ReturnStatement|TemplateLiteral/;

const NUMERIC = /^-?\d[\da-fx_. <*-]*$/;

/** Returns the constants that some modules export, unless two of them export the same name. */
export function exportedConstants(modules: string[]): Map<string, string> {
  const names = modules.flatMap((code) => code.match(/(?<=^export \w+ )\w+/gm) ?? []);
  const found = modules.flatMap((code) => [...code.matchAll(/^export const (\w+) = (.*);$/gm)]);
  return new Map(
    found
      .filter(
        ([, name, value]) => NUMERIC.test(value) && names.indexOf(name) === names.lastIndexOf(name),
      )
      .map(([, name, value]) => [name, value]),
  );
}

export function inlineConstants(module: string, exported = new Map<string, string>()): string {
  const code = separate(module);
  const program: Node = parseAst(code);
  const names = [...descendants(program)].filter(([node]) => node.type === "Identifier");
  const replacements = declarationsIn(program).flatMap(({ id, init, isExported }) => {
    const value = init ? code.slice(init.start, init.end) : (exported.get(id.name) ?? "");
    const uses = names.filter(([node]) => node.name === id.name && node.start !== id.start);
    if (!NUMERIC.test(value) || !uses.every(isRead)) return [];
    const text = /^\w+$/.test(value) ? value : `(${value})`;
    // A bundler keeps an unused constant if it has to be worked out.
    const emptied = init && !isExported ? [{ node: init, text: "0" }] : [];
    return [...emptied, ...uses.map(([node]) => ({ node, text }))];
  });
  return replace(code, replacements);
}

const isRead = ([node, parent]: [Node, Node]) =>
  READS.test(parent.type) ||
  parent.right === node ||
  parent.init === node ||
  (parent.value === node && !parent.shorthand) ||
  (parent.computed && parent.property === node);

/** Lists a module's constants, and what it imports from the others under the same name. */
function declarationsIn(program: Node): { id: Node; init?: Node; isExported?: boolean }[] {
  return program.body.flatMap((statement: Node) => {
    if (statement.type === "ImportDeclaration" && statement.source.value.startsWith("."))
      return statement.specifiers.flatMap(({ local, imported }: Node) =>
        local.name === imported?.name ? { id: local } : [],
      );
    const { kind, declarations } = statement.declaration ?? statement;
    const isExported = !!statement.declaration;
    return kind === "const"
      ? declarations.map(({ id, init }: Node) => ({ id, init, isExported }))
      : [];
  });
}

/** Turns `const [A, B] = [1, 2]` into two constants. */
function separate(code: string): string {
  return code.replace(
    /(?<=^(?:export )?const )\[([\w, ]+)\] = \[([-\d, ]+)\](?=;)/gm,
    (_, names: string, values: string) =>
      names
        .split(", ")
        .map((name, i) => `${name} = ${values.split(", ")[i]}`)
        .join(", "),
  );
}
