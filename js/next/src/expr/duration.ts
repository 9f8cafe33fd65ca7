import { BAD_SYNTAX, MAX_NUMERAL, need, OUT_OF_RANGE, WRONG_TYPE } from "./run.js";

// A duration is a bigint of nanoseconds.
export const MILLISECOND = 1_000_000n;
export const SECOND = 1_000_000_000n;
export const MINUTE = 60_000_000_000n;
export const HOUR = 3_600_000_000_000n;

/** About 285 years either way: a round number just inside what 64 bits can hold. */
const MAX_DURATION = 9_000_000_000n * SECOND;

const UNITS: Record<string, bigint> = {
  ns: 1n,
  us: 1000n,
  ms: MILLISECOND,
  s: SECOND,
  m: MINUTE,
  h: HOUR,
};

export function asDuration(value: unknown): bigint {
  need(typeof value === "bigint", WRONG_TYPE);
  return value;
}

export function checkDuration(duration: bigint): bigint {
  need(duration >= -MAX_DURATION && duration <= MAX_DURATION, OUT_OF_RANGE);
  return duration;
}

/** Reads the digits after a decimal point, dropping those after the ninth. */
export function billionths(digits = ""): bigint {
  return BigInt(digits.slice(0, 9).padEnd(9, "0"));
}

/** Writes billionths as a decimal point and digits, or as nothing if there are none. */
export function formatFraction(nanos: bigint): string {
  return `.${nanos.toString().padStart(9, "0")}`.replace(/\.?0*$/, "");
}

/** Reads text such as "1h30m" or "-1.5s". */
export function toDuration(value: unknown): bigint {
  if (typeof value !== "string") return asDuration(value);
  need(value.length <= MAX_NUMERAL, BAD_SYNTAX);
  let rest = value.replace(/^[+-]/, "");
  if (rest === "0") return 0n;
  let total = 0n;
  do {
    const [term, whole, fraction = "", unit] = /^(\d*)(?:\.(\d*))?([num]?s|m|h)/.exec(rest) ?? [];
    need(term && whole + fraction, BAD_SYNTAX);
    total += ((BigInt(`0${whole}`) * SECOND + billionths(fraction)) * UNITS[unit]) / SECOND;
    rest = rest.slice(term.length);
  } while (rest);
  return checkDuration(value.startsWith("-") ? -total : total);
}

export function formatDuration(duration: bigint): string {
  if (duration < 0n) return `-${formatDuration(-duration)}`;
  return `${duration / SECOND}${formatFraction(duration % SECOND)}s`;
}
