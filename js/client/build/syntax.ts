/** A node of an ESTree. */
export type Node = { type: string; start: number; end: number; [part: string]: any };

export type Replacement = { node: Node; text: string };

export const childrenOf = (node: Node): Node[] =>
  Object.values(node)
    .flat()
    .filter((child) => child?.type);

/** Yields every node below this one, with its parent. */
export function* descendants(parent: Node): Iterable<[node: Node, parent: Node]> {
  for (const node of childrenOf(parent)) {
    yield [node, parent];
    yield* descendants(node);
  }
}

/** The new texts are padded, so that the code's source map still fits. */
export function replace(code: string, replacements: Replacement[]): string {
  for (const { node, text } of replacements.toSorted((a, b) => b.node.start - a.node.start))
    code = code.slice(0, node.start) + text.padEnd(node.end - node.start) + code.slice(node.end);
  return code;
}

/** Lists the named members of a class in TypeScript, with those that its constructor's parameters declare. */
export function membersOf({ body }: Node): { name: string; isPrivate: boolean }[] {
  const members: Node[] = body.body.flatMap((member: Node) =>
    member.kind === "constructor" ? member.value.params : member,
  );
  return members.flatMap(({ key, parameter, computed, accessibility }) => {
    const name = !computed && (key ?? parameter?.left ?? parameter)?.name;
    return name ? { name, isPrivate: accessibility === "private" } : [];
  });
}
