// Which of a record's text is searched.

import { valueAt, type Plain } from "../base/data.js";
import { invalid } from "../base/errors.js";
import type { Shape, Type } from "../lens/index.js";
import { eachTerm } from "./words.js";

export interface TextField {
  path: string;
  /** It is not among the record's own cells, so the index of a chunk cannot have it. */
  isElsewhere?: boolean;
  texts(value: unknown): string[];
}

const whole = (value: unknown) => (value === null || value === undefined ? [] : [String(value)]);

/** Without `paths`, it returns every field that can hold text, apart from lists, and from the ids and positions that tie records together. */
export function textFields(shape: Shape, paths?: readonly string[]): TextField[] {
  if (paths && !(Array.isArray(paths) && paths.length > 0))
    throw invalid("`fields` must be a list of at least one field");
  const chosen = paths ?? [
    ...ownTexts(shape),
    // To the app, a list in another form is an array or a single value.
    ...shape.lists.filter((child) => child.list!.form && holdsText(child)).map(pathOf),
  ];
  return [...new Set(chosen)].sort().map((path) => textField(shape, path));
}

function ownTexts({ fields, link, position, source, refs = [] }: Shape): string[] {
  const ties = [link?.slot, position, ...refs.map(({ slot }) => slot)].filter(Boolean);
  return fields
    .filter(({ def, slot }) => hasText(def.type) && !ties.includes(slot))
    .map(({ path }) => path)
    .filter((path) => path !== source?.parent && path !== source?.position);
}

function textField(shape: Shape, path: string): TextField {
  const type = shape.fields.find((field) => field.path === path)?.def.type;
  if (path === "id" || type?.kind === "int") return { path, texts: whole };
  if (type && (hasText(type) || shape.list?.scalar))
    return { path, texts: (value) => textsIn(value, type) };
  if (type) throw invalid(`"${path}" has no text to search`);
  const child = shape.lists.find((each) => pathOf(each) === path);
  if (!child) throw invalid(`${shape.name} has no field "${path}"`);
  const { scalar, form } = child.list!;
  const inner = scalar
    ? [textField(child, child.fields[0].path)]
    : [
        ...textFields(child),
        ...child.lists.filter(holdsText).map((each) => textField(child, pathOf(each))),
      ];
  const ofItem = (item: Plain) => (scalar ? inner[0].texts(item) : textsOf(item, inner));
  const texts = (value: unknown) =>
    (((form === "first" ? [value] : value) ?? []) as Plain[]).flatMap(ofItem);
  return { path, isElsewhere: true, texts };
}

const pathOf = ({ list }: Shape) => list!.path;

const holdsText = (shape: Shape): boolean =>
  ownTexts(shape).length > 0 || shape.lists.some(holdsText);

function hasText({ kind, of, fields = {} }: Type): boolean {
  if (kind === "string" || kind === "enum" || kind === "json") return true;
  return of ? hasText(of) : Object.values(fields).some(hasText);
}

function textsIn(value: unknown, type?: Type): string[] {
  if (!value || !type) return [];
  if (typeof value === "string") return hasText(type) ? [value] : [];
  return Object.entries(value).flatMap(([key, member]) =>
    textsIn(member, type.kind === "json" ? type : (type.of ?? type.fields?.[key])),
  );
}

function textsOf(record: object, fields: TextField[]): string[] {
  return fields.flatMap(({ path, texts }) => texts(valueAt(record, path.split("."))));
}

/** Asks of one record what the index is asked of a chunk. */
export function hasWords(record: object, fields: TextField[], words: string[]): boolean {
  const terms: string[] = [];
  for (const text of words.length > 0 ? textsOf(record, fields) : [])
    eachTerm(text, (term) => terms.push(term));
  return words.every((word) => terms.some((term) => term.startsWith(word)));
}
