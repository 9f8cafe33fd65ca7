// A decimal is stored as text, in which "9.5" would come after "10" and differ from "9.50".

import { invalid } from "../base/errors.js";

/** More digits than a decimal can have. */
const WIDEST = 600;

/** Turns a decimal, or each in an array, into text that is equal and ordered as the numbers are. */
export function decimalKeys(value: unknown): unknown {
  if (value === null || value === undefined) return value;
  if (Array.isArray(value)) return value.map(decimalKeys);
  const [all, minus, whole, fraction = ""] = /^(-?)0*(\d*)(?:\.(\d*?)0*)?$/.exec(`${value}`) ?? [];
  if (!all) throw invalid(`${JSON.stringify(value)} is not a decimal`);
  const digits = whole + fraction;
  if (!minus || !digits) return `p${WIDEST + 1000 + whole.length}${digits}`;
  // Among negative numbers the larger digits come first, and so does the longer of two that start alike.
  return `n${WIDEST + 1000 - whole.length}${digits.replace(/\d/g, (digit) => `${9 - +digit}`)}~`;
}
