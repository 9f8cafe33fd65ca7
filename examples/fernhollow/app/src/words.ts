// How fields, values and edits are put into words.

import type { NamedOp } from "@shapeshift-sync/client";

/** The name of a field that has a unit ends in one of these. */
const UNITS: Record<string, string> = { psi: "psi", kpa: "kPa", cm: "cm", m: "m" };

const unitOf = (path: string): string | undefined => UNITS[path.split("_").at(-1)!];

/** Turns "pressure_kpa" into "Pressure", and "site.city" into "Site city". */
export function labelOf(path: string): string {
  const words = path.split(/[._]/).slice(0, unitOf(path) ? -1 : undefined);
  return words.join(" ").replace(/^./, (first) => first.toUpperCase());
}

export const rounded = (amount: number) => String(Number(amount.toFixed(2)));

/** Lists what a record, or a part of one, has at some dotted paths. */
export function valuesOf(record: object, paths: readonly string[]): string {
  const words = (path: string) => {
    const value = path.split(".").reduce((outer: any, name) => outer?.[name], record) ?? null;
    if (typeof value === "number") return `${rounded(value)} ${unitOf(path) ?? ""}`.trim();
    return value === null ? "nothing" : JSON.stringify(value);
  };
  return paths.map(words).join(", ");
}

/** Says what an edit does, in the words of the version that wrote it. */
export function describe(ops: readonly NamedOp[]): string {
  const words = ({ op, collection, set = {} }: NamedOp) =>
    op === "update"
      ? Object.entries(set).map(([field, value]) => `${field} = ${JSON.stringify(value)}`)
      : `${op} in ${collection}`;
  return ops.flatMap(words).join(", ");
}
