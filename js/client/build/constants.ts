// Writes out a module's numeric constants where it uses them, which bundlers do only in a module that has no imports.

import { parseAst } from "vitest/node";
import { descendants, replace, type Node } from "./syntax.js";

/** In these, a name can only be a value that is read. */
const READS =
  /^(Binary|Logical|Conditional|Call|New|Array|Assignment)Expression|SwitchCase|ReturnStatement/;

export function inlineConstants(code: string): string {
  const program: Node = parseAst(code);
  const names = [...descendants(program)].filter(([node]) => node.type === "Identifier");
  const constants: Node[] = program.body.flatMap((statement: Node) =>
    statement.kind === "const" ? statement.declarations : [],
  );
  const replacements = constants.flatMap(({ id, init }) => {
    const value = code.slice(init.start, init.end);
    const uses = names.filter(([node]) => node.name === id.name && node !== id);
    if (!/^\d[\da-fx_. <*-]*$/.test(value) || !uses.every(([, { type }]) => READS.test(type)))
      return [];
    return uses.map(([node]) => ({ node, text: init.type === "Literal" ? value : `(${value})` }));
  });
  return replace(code, replacements);
}
