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

/** Only a measurement is rounded, since a change of units gives it digits that mean nothing. */
export const figure = (amount: number, unit?: string) =>
  String(unit ? Number(amount.toFixed(2)) : amount);

/** Lists what a record, or a part of one, has at some dotted paths. */
export function valuesOf(record: object, paths: readonly string[]): string {
  const words = (path: string) => {
    const value = path.split(".").reduce((outer: any, name) => outer?.[name], record) ?? null;
    const unit = unitOf(path);
    if (typeof value === "number") return `${figure(value, unit)} ${unit ?? ""}`.trim();
    return value === null ? "nothing" : JSON.stringify(value);
  };
  return paths.map(words).join(", ");
}

/** Says what an edit does, in the words of the version that wrote it. A keep sets nothing. */
export function describe(
  ops: readonly NamedOp[],
  ifNothing = "keep one side of a conflict",
): string {
  const words = ({ op, collection, set = {}, to }: NamedOp) =>
    to
      ? `move to ${to}`
      : op === "update"
        ? Object.entries(set).map(([field, value]) => `${field} = ${JSON.stringify(value)}`)
        : `${op} in ${collection}`;
  if (ops.length === 0) return "an edit that this version cannot show";
  return ops.flatMap(words).join(", ") || `${ifNothing} in ${ops[0].collection}`;
}
