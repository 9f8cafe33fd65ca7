// One value, written as a difference from another. An edit that corrects a word in a long text also
// says what the text was before, and this lets it do so in a few bytes.

import { sharedEnds } from "../base/data.js";
import type { Value } from "./catalog.js";

/**
 * Either a whole value, or a splice: what goes between the start and the end of the other value, and
 * how much of each to keep. A splice counts the UTF-8 bytes of a string, or the items of an array.
 */
export type Diff = [whole: Value] | [middle: Value, start: number, end: number];

/** How many bytes two texts must share for a splice to be shorter than the whole text. */
const SPLICE_BYTES = 3;

const isLowSurrogate = (text: string, i: number) => (text.charCodeAt(i) & 0xfc00) === 0xdc00;

/** Each half of a surrogate pair counts for two of its four bytes. */
function bytesAt(text: string, i: number): number {
  const unit = text.charCodeAt(i);
  return unit < 0x80 ? 1 : unit < 0x800 || (unit & 0xf800) === 0xd800 ? 2 : 3;
}

function utf8Length(text: string, from = 0, to = text.length): number {
  if (!/[\x80-\uffff]/.test(text.slice(from, to))) return to - from;
  let bytes = 0;
  for (let i = from; i < to; i++) bytes += bytesAt(text, i);
  return bytes;
}

/** Returns value as a difference from another. */
export function makeDiff(value: Value, from: Value): Diff {
  if (Array.isArray(value) && Array.isArray(from)) {
    const [start, end] = sharedEnds(value, from);
    if (start + end > 0) return [value.slice(start, value.length - end), start, end];
  } else if (typeof value === "string" && typeof from === "string") {
    const [shared, sharedAtEnd] = sharedEnds(value, from);
    const start = isLowSurrogate(value, shared) ? shared - 1 : shared;
    const end =
      value.length - sharedAtEnd + (isLowSurrogate(value, value.length - sharedAtEnd) ? 1 : 0);
    const before = utf8Length(value, 0, start);
    const after = utf8Length(value, end);
    if (before + after >= SPLICE_BYTES) return [value.slice(start, end), before, after];
  }
  return [value];
}

/** Returns the value that a difference stands for. */
export function applyDiff([middle, start, end]: Diff, from: Value): Value {
  if (start === undefined || end === undefined) return middle;
  if (Array.isArray(from)) {
    return [...from.slice(0, start), ...(middle as Value[]), ...from.slice(from.length - end)];
  }
  const text = from as string;
  let i = 0;
  let j = text.length;
  for (let bytes = 0; bytes < start;) bytes += bytesAt(text, i++);
  for (let bytes = 0; bytes < end;) bytes += bytesAt(text, --j);
  return text.slice(0, i) + (middle as string) + text.slice(j);
}
