/** A JSON value whose strings are well-formed Unicode. */
export type Value = null | boolean | number | string | Value[] | { [key: string]: Value };

/** A compiled node. Besides JSON it may give an `Instant`, a duration (a bigint) or a `Pattern`. */
export type Evaluator = (run: Run) => unknown;

export type Entries = Record<string, unknown>;

/** The most steps that one evaluation, or one use of a pattern, may take. */
export const BUDGET = 4_000_000;

/** How many lists and maps may lie around a value that an operation reads. */
export const MAX_VALUE_DEPTH = 128;

/** The longest text, in characters, that is read as a number or a duration. */
export const MAX_NUMERAL = 512;

/** Why an expression has no value for some inputs. */
export class Failure extends Error {}

// Made once, since capturing a stack would cost more than the evaluation that failed.
const OVER_BUDGET = new Failure("over the step budget");
export const WRONG_TYPE = new Failure("a value is null or of the wrong type");
export const OUT_OF_RANGE = new Failure("out of range");
export const BAD_SYNTAX = new Failure("text in the wrong form");
export const MISSING = new Failure("no such item");

/** Fails the evaluation unless `ok`. */
export function need(ok: unknown, failure: Failure): asserts ok {
  if (!ok) throw failure;
}

/** The state of one evaluation. */
export class Run {
  /** By depth of binding. A `Failure` stands for a bound value that failed. */
  readonly locals: unknown[] = [];
  /** Steps. Once negative, it stays so. */
  left = BUDGET;

  constructor(readonly inputs: readonly Value[]) {}

  /** Returns the value of `evaluator`, or the `Failure` that it ended in. */
  attempt(evaluator: Evaluator): unknown {
    try {
      return evaluator(this);
    } catch (error) {
      if (error instanceof Failure) return error;
      throw error;
    }
  }

  /** `attempt`, for operations that may carry on after a failure, though not past the budget. */
  absorb(evaluator: Evaluator): unknown {
    const result = this.attempt(evaluator);
    this.spend(0);
    return result;
  }

  spend(steps: number): void {
    if ((this.left -= steps) < 0) throw OVER_BUDGET;
  }

  /** Spends a step on each code point, item and entry in `value`, and returns it. */
  weigh<T>(value: T, depth = 0): T {
    if (depth > MAX_VALUE_DEPTH) this.spend(BUDGET + 1);
    if (typeof value === "string") {
      this.spend(length(value));
    } else if (Array.isArray(value)) {
      this.spend(value.length);
      for (const item of value) this.weigh(item, depth + 1);
    } else if (isMap(value)) {
      for (const key of Object.keys(value)) {
        this.spend(1 + length(key));
        this.weigh(value[key], depth + 1);
      }
    }
    return value;
  }
}

/** Resumes a failure that `absorb` held back. */
export function settle(value: unknown): unknown {
  if (value instanceof Failure) throw value;
  return value;
}

/** The base of the objects that exist only inside an evaluation, which tells them from maps. */
export abstract class Opaque {}

export function isMap(value: unknown): value is Entries {
  return (
    typeof value === "object" &&
    value !== null &&
    !Array.isArray(value) &&
    !(value instanceof Opaque)
  );
}

export function asBool(value: unknown): boolean {
  need(typeof value === "boolean", WRONG_TYPE);
  return value;
}

export function asNumber(value: unknown): number {
  need(typeof value === "number", WRONG_TYPE);
  return value;
}

export function asString(value: unknown): string {
  need(typeof value === "string", WRONG_TYPE);
  return value;
}

export function asList(value: unknown): unknown[] {
  need(Array.isArray(value), WRONG_TYPE);
  return value;
}

export function asMap(value: unknown): Entries {
  need(isMap(value), WRONG_TYPE);
  return value;
}

export function asInt(value: unknown): number {
  need(Number.isSafeInteger(asNumber(value)), OUT_OF_RANGE);
  return value as number;
}

/** Returns `value` as an integer from 0 to `limit` inclusive, or fails. */
export function asIndex(value: unknown, limit: number): number {
  const index = asInt(value);
  need(index >= 0 && index <= limit, OUT_OF_RANGE);
  return index;
}

/** Reads an optional limit. None, or a negative one, is no limit. */
export function asLimit(value: unknown): number {
  return value === undefined || asInt(value) < 0 ? Infinity : (value as number);
}

/** Counts code points, the unit of every size, index and cost of text. */
export function length(text: string): number {
  let count = text.length;
  for (let i = 0; i < text.length; i++) {
    if ((text.charCodeAt(i) & 0xfc00) === 0xdc00) count--;
  }
  return count;
}

/** Returns where the next code point starts, which is past the text at its end. */
export function after(text: string, position: number): number {
  return position + ((text.codePointAt(position) ?? 0) > 0xffff ? 2 : 1);
}
