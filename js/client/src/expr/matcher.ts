import { after, length, type Run } from "./run.js";

// The kinds of instruction.
const FAIL = 0;
const ACCEPT = 1;
const CLASS = 2;
export const BRANCH = 3;
const SAVE = 4;
const ASSERT = 5;

// The properties of a position, which ASSERT tests.
const LINE_START = 1;
const LINE_END = 2;
const TEXT_START = 4;
const TEXT_END = 8;
const WORD_BOUNDARY = 16;
const NO_WORD_BOUNDARY = 32;

/** Prices the table of branches taken, which has a mark for each branch at each position. */
const MARKS_PER_STEP = 4;

/** What a matcher needs of a pattern. */
interface Pattern {
  readonly compiled: {
    readonly start: number;
    readonly code: readonly number[];
    readonly classes: readonly (readonly number[])[];
  };
  readonly names: readonly string[];
  readonly branches: readonly number[];
  readonly width: number;
}

/**
 * Runs one pattern over one text by backtracking, but takes each branch at each position at most
 * once: a second visit could only fail as the first did. So its time is linear in the text, and it
 * finds the match that Perl and RE2 would.
 */
export class Matcher {
  /** A bit for each position and branch. */
  private readonly taken: Uint8Array;
  private readonly groups: number[];
  /**
   * The ways back, two numbers each: an instruction to try at a position or, if the instruction
   * is negative, the earlier value of group boundary ~instruction.
   */
  private readonly trail: number[] = [];

  constructor(
    private readonly run: Run,
    private readonly text: string,
    private readonly pattern: Pattern,
  ) {
    run.spend(Math.floor(((length(text) + 1) * pattern.width) / MARKS_PER_STEP));
    this.taken = new Uint8Array((((text.length + 1) * pattern.width) >> 3) + 1);
    this.groups = Array<number>(2 * pattern.names.length).fill(-1);
  }

  /**
   * Visits up to `limit` matches that do not overlap. As in RE2, an empty match does not count
   * where the previous match ended.
   */
  each(limit: number, visit: (match: number[]) => void): void {
    for (let from = 0, previousEnd = -1; limit > 0;) {
      const match = this.find(from);
      if (!match) return;
      const [start, end] = match;
      if (end !== previousEnd) {
        limit--;
        visit(match);
      }
      from = end === start ? after(this.text, end) : end;
      previousEnd = end;
      this.forget(end);
    }
  }

  /**
   * Readies the matcher for another search after a match that ended at `position`. Marks further
   * on still stand for failures, but those here may lie on the path that succeeded.
   */
  private forget(position: number): void {
    const { width } = this.pattern;
    this.run.spend(width + this.groups.length);
    for (let mark = position * width; mark < (position + 1) * width; mark++) {
      this.taken[mark >> 3] &= ~(1 << (mark & 7));
    }
    this.groups.fill(-1);
    this.trail.length = 0;
  }

  find(from: number): number[] | null {
    for (let start = from; start <= this.text.length; start = after(this.text, start)) {
      const match = this.matchAt(start, false);
      if (match) return match;
    }
    return null;
  }

  matchAt(start: number, toEnd: boolean): number[] | null {
    const { trail, groups } = this;
    trail.push(this.pattern.compiled.start, start);
    while (trail.length > 0) {
      const position = trail.pop()!;
      const instruction = trail.pop()!;
      if (instruction < 0) {
        groups[~instruction] = position;
        continue;
      }
      const end = this.follow(instruction, position);
      if (end === this.text.length || (end >= 0 && !toEnd)) {
        groups[0] = start;
        groups[1] = end;
        return groups;
      }
    }
    return null;
  }

  /** Runs until the pattern accepts, and returns the position, or fails, and returns -1. */
  private follow(at: number, position: number): number {
    const { text, taken, trail, groups, pattern } = this;
    const { code, classes } = pattern.compiled;
    for (; ; at = code[3 * at + 1]) {
      this.run.spend(1);
      const arg = code[3 * at + 2];
      switch (code[3 * at]) {
        case FAIL:
          return -1;
        case ACCEPT:
          return position;
        case CLASS:
          if (position === text.length) return -1;
          if (!inClass(classes[arg], text.codePointAt(position)!)) return -1;
          position = after(text, position);
          break;
        case BRANCH: {
          const mark = position * pattern.width + pattern.branches[at];
          if (taken[mark >> 3] & (1 << (mark & 7))) return -1;
          taken[mark >> 3] |= 1 << (mark & 7);
          trail.push(arg, position);
          break;
        }
        case SAVE:
          trail.push(~arg, groups[arg]);
          groups[arg] = position;
          break;
        case ASSERT:
          if (arg & ~properties(text.charAt(position - 1), text.charAt(position))) return -1;
      }
    }
  }
}

function inClass(bounds: readonly number[], point: number): boolean {
  let low = 0;
  let high = bounds.length;
  while (low < high) {
    const middle = (low + high) >> 1;
    if (bounds[middle] < point) low = middle + 1;
    else high = middle;
  }
  return low % 2 === 1 || bounds[low] === point;
}

/** Looks at single code units, since every assertion is about ASCII. */
function properties(before: string, next: string): number {
  let found = /\w/.test(before) === /\w/.test(next) ? NO_WORD_BOUNDARY : WORD_BOUNDARY;
  if (before === "") found |= TEXT_START | LINE_START;
  if (before === "\n") found |= LINE_START;
  if (next === "") found |= TEXT_END | LINE_END;
  if (next === "\n") found |= LINE_END;
  return found;
}
