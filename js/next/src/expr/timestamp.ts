import { billionths, formatFraction, MILLISECOND, SECOND } from "./duration.js";
import { asInt, asString, BAD_SYNTAX, need, Opaque, OUT_OF_RANGE, WRONG_TYPE } from "./run.js";

// Timestamps lie in the years 1 to 9999, both in UTC and at their own offset.
const FIRST_SECOND = -62135596800;
const LAST_SECOND = 253402300799;

const RFC_3339 = /^(\d{4})-(\d\d)-(\d\d)T(\d\d):(\d\d):(\d\d)(?:\.(\d+))?(Z|[+-]\d\d:\d\d)$/;

/** A point in time, and the offset from UTC that it is written in. */
export class Instant extends Opaque {
  constructor(
    /** Since 1970. */
    readonly nanos: bigint,
    /** Seconds east of UTC. */
    readonly zone: number,
  ) {
    super();
    const second = this.count(SECOND);
    need(inYears(second) && inYears(second + zone), OUT_OF_RANGE);
  }

  /** Returns the units since 1970, rounded down. */
  count(unit: bigint): number {
    return Number(this.nanos / unit) - (this.nanos % unit < 0n ? 1 : 0);
  }

  /** Returns a date whose UTC fields are what a clock shows at an offset from UTC. */
  local(zone = this.zone): Date {
    return new Date(this.count(MILLISECOND) + zone * 1000);
  }

  override toString(): string {
    const fraction = formatFraction(this.nanos - BigInt(this.count(SECOND)) * SECOND);
    const zone = this.zone === 0 ? "Z" : formatZone(this.zone);
    return this.local().toISOString().slice(0, 19) + fraction + zone;
  }
}

function inYears(second: number): boolean {
  return second >= FIRST_SECOND && second <= LAST_SECOND;
}

/** A reading of a calendar and a clock, which may not exist. */
export type Civil = Record<
  "year" | "month" | "day" | "hour" | "minute" | "second" | "zone",
  number
>;

/** Returns the seconds since 1970 of a reading, or undefined if it does not exist. */
function epochSecond({ year, month, day, hour, minute, second, zone }: Civil): number | undefined {
  const date = new Date(0);
  date.setUTCFullYear(year, month - 1, day); // Date.UTC would take year 50 for 1950
  const local = date.getTime() / 1000 + hour * 3600 + minute * 60 + second;
  const exists =
    month >= 1 &&
    month <= 12 &&
    date.getUTCDate() === day &&
    hour < 24 &&
    minute < 60 &&
    second < 60;
  return exists && inYears(local) && inYears(local - zone) ? local - zone : undefined;
}

export function toInstant(civil: Civil, fraction?: string): Instant {
  const second = epochSecond(civil);
  need(second !== undefined, OUT_OF_RANGE);
  return new Instant(BigInt(second) * SECOND + billionths(fraction), civil.zone);
}

function scanTimestamp(text: string): [civil: Civil, fraction?: string] | undefined {
  const match = RFC_3339.exec(text);
  const zone = scanZone(match?.[8] ?? "");
  if (!match || zone === undefined) return undefined;
  const [year, month, day, hour, minute, second] = match.slice(1, 7).map(Number);
  return [{ year, month, day, hour, minute, second, zone }, match[7]];
}

/**
 * Whether `text` is an RFC 3339 timestamp, such as 2026-03-01T09:30:00Z or
 * 2026-03-01T10:30:00.25+01:00. It wants T and Z in upper case, a day that exists and no leap
 * second.
 */
export function validTimestamp(text: string): boolean {
  const scanned = scanTimestamp(text);
  return scanned !== undefined && epochSecond(scanned[0]) !== undefined;
}

/** Reads Z, +HH:MM or -HH:MM as seconds east of UTC. */
function scanZone(text: string): number | undefined {
  if (text === "Z") return 0;
  const match = /^([+-])([01]\d|2[0-3]):([0-5]\d)$/.exec(text);
  if (!match) return undefined;
  return (match[1] === "-" ? -60 : 60) * (Number(match[2]) * 60 + Number(match[3]));
}

export function formatZone(zone: number): string {
  return (zone < 0 ? "-" : "+") + new Date(Math.abs(zone) * 1000).toISOString().slice(11, 16);
}

/** Reads an optional zone. Named zones are left out: each device has its own copy of their rules. */
export function asZone(value: unknown = "UTC"): number {
  const zone = value === "UTC" ? 0 : scanZone(asString(value));
  need(zone !== undefined, BAD_SYNTAX);
  return zone;
}

export function asInstant(value: unknown): Instant {
  need(value instanceof Instant, WRONG_TYPE);
  return value;
}

export function toTimestamp(value: unknown): Instant {
  if (typeof value === "number") return new Instant(BigInt(asInt(value)) * SECOND, 0);
  if (typeof value !== "string") return asInstant(value);
  const scanned = scanTimestamp(value);
  need(scanned, BAD_SYNTAX);
  return toInstant(...scanned);
}

/** Reads an input that is declared as a timestamp or an array of them. */
export function toTimestamps(value: unknown): unknown {
  if (Array.isArray(value)) return value.map(toTimestamps);
  return value === null ? null : toTimestamp(value);
}

/** Makes a function that gives a field of a timestamp, or the whole `unit`s in a duration. */
export function part(field: (date: Date) => number, unit?: bigint): (args: unknown[]) => number {
  return ([value, zone]) =>
    typeof value === "bigint" && unit && zone === undefined
      ? Number(value / unit)
      : field(asInstant(value).local(asZone(zone)));
}

export function dayOfYear(date: Date): number {
  const newYear = new Date(date.getTime()).setUTCMonth(0, 1);
  return (date.getTime() - newYear) / 86_400_000;
}
