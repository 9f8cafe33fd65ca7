import { BRANCH, Matcher } from "./matcher.js";
import { Failure, Opaque, Run } from "./run.js";

const MAX_INSTRUCTIONS = 2_000;
/** Counting the whole match. */
const MAX_GROUPS = 100;

/** A regular expression as the catalog carries it: compiled, so a device needs no parser. */
export interface PatternCode {
  /** For people only. */
  readonly source: string;
  readonly names: readonly string[];
  readonly start: number;
  /** Three numbers for each instruction: its kind, the one that follows it, and an argument. */
  readonly code: readonly number[];
  /** Each a sorted list of inclusive ranges of code points: low, high, low, ... */
  readonly classes: readonly (readonly number[])[];
}

/** A regular expression that matches exactly as the server's does, in time linear in the text. */
export class Pattern extends Opaque {
  readonly source: string;
  /** Each group's name, or "" if it has none. Group 0 is the whole match. */
  readonly names: readonly string[];
  /** For each branch instruction, its number among them. */
  readonly branches: number[] = [];
  /** How many branch instructions there are. */
  readonly width: number = 0;

  /** Throws if the code is not safe to run. */
  constructor(readonly compiled: PatternCode) {
    super();
    if (!isSafe(compiled)) throw new Error("pattern: malformed code");
    this.source = compiled.source;
    this.names = compiled.names;
    for (let i = 0; i < compiled.code.length; i += 3) {
      this.branches.push(this.width);
      if (compiled.code[i] === BRANCH) this.width++;
    }
  }

  /**
   * Matches the whole of `text`. Returns the start and end of each group, as offsets for `slice`,
   * with -1 for a group that took no part. Returns null if there is no match within the budget.
   */
  match(text: string): number[] | null {
    return this.within(text, (matcher) => matcher.matchAt(0, true));
  }

  /** `match`, for the leftmost match anywhere in `text`. */
  find(text: string): number[] | null {
    return this.within(text, (matcher) => matcher.find(0));
  }

  /** Runs a search on a budget of its own. */
  private within(text: string, search: (matcher: Matcher) => number[] | null): number[] | null {
    const match = new Run([]).attempt((run) => search(new Matcher(run, text, this)));
    return match instanceof Failure ? null : (match as number[] | null);
  }
}

/** Whether every number in the code points at something. The step budget ends any loop. */
function isSafe(compiled: PatternCode | null): boolean {
  if (!compiled) return false;
  const { names, start, code, classes } = compiled;
  if (![names, code, classes].every(Array.isArray)) return false;
  const within = (i: number, limit: number) => Number.isInteger(i) && i >= 0 && i < limit;
  const count = code.length / 3;
  const argLimits = [1, 1, classes.length, count, 2 * names.length, 64];
  const limitAt = (i: number) => [argLimits.length, count, argLimits[code[i - 2]]][i % 3];
  const isClass = (bounds: readonly number[]) =>
    Array.isArray(bounds) &&
    bounds.length % 2 === 0 &&
    bounds.every((bound, i) => Number.isInteger(bound) && (i === 0 || bound >= bounds[i - 1]));
  return (
    within(count, MAX_INSTRUCTIONS + 1) &&
    within(start, count) &&
    within(names.length - 1, MAX_GROUPS) &&
    code.every((n, i) => within(n, limitAt(i))) &&
    classes.every(isClass)
  );
}
