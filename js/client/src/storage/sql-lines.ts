// SQLite has no checksums, and a flipped bit in an edit would reach the server as the user's word. So
// an object is stored as a line that has one, and that can be found even if SQLite cannot open the file.
// The SDK checks its rows of bytes itself.

import { hashText } from "../base/hash.js";
import type { SqlRow } from "./pages.js";
import { UNREADABLE, type Row } from "./storage.js";

const LINE = /#row (-?\d+) ([^\n]*)\n/y;

export function encodeRow(row: Row): string {
  const json = JSON.stringify(row);
  return `#row ${hashText(json)} ${json}\n`;
}

/** Returns the objects that are whole in some text, such as that of a damaged file, and that have a seal. */
export function findRows(text: string, seal = ""): Row[] {
  const rows: Row[] = [];
  const start = `${seal}#row `;
  // What is left of one line may have run into a whole one, so the search goes on within each that fails.
  for (let at = 0; (at = text.indexOf(start, at)) >= 0; at++) {
    LINE.lastIndex = at + seal.length;
    const line = LINE.exec(text);
    const row = line && parseLine(line);
    if (!row) continue;
    rows.push(row);
    at = LINE.lastIndex - 1;
  }
  return rows;
}

function parseLine({ 1: hash, 2: json }: RegExpExecArray): Row | undefined {
  try {
    const row = hashText(json) === Number(hash) && JSON.parse(json);
    return Array.isArray(row) ? (row as unknown as Row) : undefined;
  } catch {
    return undefined;
  }
}

/** Returns a row under the name that its line has, which is checked, whereas the one that SQLite gives is not. */
export function readRow({ bucket, key, value }: SqlRow): Row {
  if (ArrayBuffer.isView(value)) return [bucket, key, value];
  // Only the first line is the SDK's. Somebody may have typed what looks like another.
  const text = String(value);
  LINE.lastIndex = text.indexOf("#row ");
  const line = LINE.lastIndex < text.indexOf('["') && LINE.exec(text);
  return (line && parseLine(line)) || [bucket, key, UNREADABLE];
}
