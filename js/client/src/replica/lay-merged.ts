// Showing a pending write beside the changes that its slot has had since its base, if those are plainly to other parts, words
// or keys. Wherever the server must decide, the write shows as it was written.

import { equal } from "../base/data.js";
import { makeCell } from "../lens/index.js";
import type { Cell, SlotNode, SlotWrite, Stamp, Translator, Value } from "../lens/index.js";
import { at, type Item } from "../lens/items/index.js";
import { FIRST_PENDING_POSITION, type PendingOp } from "./pending.js";

/**
 * Returns a write that starts from the present text, if that may have a change which another tab made at the same moment. The next write
 * will claim to have seen that change, so it must show.
 */
export function onOtherTabs(
  reader: Translator,
  write: SlotWrite,
  { op, stamp }: PendingOp,
  cells: Cell[],
  author: string,
): SlotWrite {
  if (!author || reader.rules.of(write.slot, stamp.version) !== "text") return write;
  const last = cells.findLast((cell) => reader.isWritten(write.slot, [cell]))?.stamp;
  const isUnseen = ({ position, op: { writer, seq } }: Stamp) =>
    writer !== stamp.op.writer &&
    position > op.seen.cursor.position &&
    !op.seen.mine?.some((each) => each.writer === writer && each.seq >= seq);
  return last &&
    (last.position >= FIRST_PENDING_POSITION || (last.author === author && isUnseen(last)))
    ? { ...write, start: reader.slotValue(write.slot, cells) }
    : write;
}

export function besideOthers(
  reader: Translator,
  { slot, route, def, hasIds }: SlotNode,
  base: Value,
  { value, start }: Pick<SlotWrite, "value" | "start">,
  stamp: Stamp,
  cells: Cell[],
): Value {
  const cut = route.find(
    ({ from, to }) =>
      to.length > 1 &&
      from.length === 1 &&
      def.type.kind === "string" &&
      reader.rules.heeds(to[0].slot, stamp.version),
  );
  const isMap = def.type.kind === "map";
  // Words that arrive later wait for the verdict. The device could only guess their order, and the next write would rest on that.
  if (value !== null && reader.rules.of(slot, stamp.version) === "text")
    return typeof start === "string" ? withWords([base ?? "", value, start] as string[]) : value;
  if (base === null || value === null || !(cut || isMap) || hasIds) return value;
  const present = reader.slotValue(slot, cells);
  if (present === null || equal(base, present)) return value;
  if (isMap) {
    // A colleague's map is replaced.
    const isOwn = cells.findLast((cell) => cell.slot === slot)?.stamp.op.writer === stamp.op.writer;
    return isOwn ? withKeys(base, value, present) : value;
  }
  const merged = [makeCell(stamp, slot, value)];
  for (const part of cut!.to) {
    const [was, is, theirs] = [base, value, present].map((whole) =>
      reader.slotValue(part.slot, [makeCell(stamp, slot, whole)]),
    );
    if (equal(was, theirs)) continue;
    if (equal(was, is)) merged.push(makeCell(stamp, part.slot, theirs));
    else if (!keepPlaces([base, value, present] as string[], cut!.lens.text?.separator))
      return value;
  }
  const whole = reader.slotValue(slot, merged);
  return whole === null || equal(whole, present) ? value : whole;
}

/** Whether some texts differ from the first only by new pieces in the places of old ones. */
function keepPlaces(texts: string[], separator?: string): boolean {
  if (!separator) return false;
  const [old, ...sides] = texts.map((text) => text.split(separator));
  const had = new Set(old);
  const isInPlace = (piece: string, i: number) => piece === old[i] || !had.has(piece);
  return sides.every((side) => side.length === old.length && side.every(isInPlace));
}

/** Makes both changes to a text, if a word that neither has touched lies between them. */
function withWords(texts: string[]): string {
  const [old, ...sides] = texts.map((text) => text.split(" "));
  for (const [i, front] of sides.entries()) {
    const back = sides[1 - i];
    let [start, end] = [0, 0];
    while (start < old.length && old[start] === back[start]) start++;
    while (end < old.length && old.at(-1 - end) === front.at(-1 - end)) end++;
    if (start + end > old.length)
      return [...front.slice(0, -end), ...back.slice(old.length - end)].join(" ");
  }
  return texts[1];
}

function withKeys(base: Value, value: Value, present: Value): Value {
  const isChanged = ([key]: [string, Value]) => !equal(at(base, key), at(value, key));
  const kept = Object.entries(present as Item).filter((each) => !isChanged(each));
  return Object.fromEntries([...kept, ...Object.entries(value as Item).filter(isChanged)]);
}
