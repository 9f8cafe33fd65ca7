// Timestamps are stored as they were written, so their text does not sort: 09:00:00.500Z would come
// before 09:00:00Z, and 10:00:00+02:00 after it. Queries compare these keys instead.

import { invalid } from "../base/errors.js";

/** A date alone, which a query may use as a bound, stands for its midnight in UTC. */
const TIMESTAMP = /^(\d{4}-\d\d-\d\d)(?:(T\d\d:\d\d:\d\d)(?:\.(\d*))?(Z|[+-]\d\d:\d\d))?$/;
/** Added to the seconds since 1970, it gives every year from 1 to 9999 twelve digits. */
const OFFSET_SECONDS = 2e11;

/** Turns a timestamp, or each in an array, into text that is equal and ordered as instants are. */
export function instantKeys(value: unknown): unknown {
  if (value === null || value === undefined) return value;
  if (Array.isArray(value)) return value.map(instantKeys);
  const [, date, time = "T00:00:00", fraction = "", zone = "Z"] = TIMESTAMP.exec(`${value}`) ?? [];
  const ms = Date.parse(date + time + zone);
  if (Number.isNaN(ms)) throw invalid(`${JSON.stringify(value)} is not an RFC 3339 timestamp`);
  // A pattern that left out the last zeros would take quadratic time over a long fraction.
  let digits = fraction.length;
  while (fraction[digits - 1] === "0") digits--;
  return `${ms / 1000 + OFFSET_SECONDS}${fraction.slice(0, digits)}`;
}

/** Undoes `instantKeys`, for one timestamp. It gives the instant in UTC. */
export function instantOfKey(key: string): string {
  const [seconds, fraction] = [+key.slice(0, 12) - OFFSET_SECONDS, key.slice(12)];
  return new Date(seconds * 1000).toISOString().replace(".000", fraction && `.${fraction}`);
}
