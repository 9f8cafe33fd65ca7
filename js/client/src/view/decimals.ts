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

/** Undoes `decimalKeys`, for one decimal. It gives no needless zeros. */
export const decimalOfKey = (key: string) => withPoint(...digitsOfKey(key));

/** Returns the digits of a key's decimal, with any minus, and how many of them follow the point. */
export function digitsOfKey(key: string): [digits: string, places: number] {
  const whole = Math.abs(+key.slice(1, 5) - WIDEST - 1000);
  if (key[0] === "p") return [key.slice(5), key.length - 5 - whole];
  const digits = key.slice(5, -1).replace(/\d/g, (digit) => `${9 - +digit}`);
  return [`-${digits}`, digits.length - whole];
}

/** Writes a decimal, given what `digitsOfKey` returns. */
export function withPoint(signed: string, places: number): string {
  const minus = signed[0] === "-" ? "-" : "";
  const digits = signed.slice(minus.length).padStart(places + 1, "0");
  return minus + (places > 0 ? `${digits.slice(0, -places)}.${digits.slice(-places)}` : digits);
}
