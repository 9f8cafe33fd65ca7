// The small things that name records, ops and places in a log, as bytes.

import type { Address, ConflictId, Cursor, Key, OpKey } from "../lens/index.js";
import type { Reader, Writer } from "./codec.js";

export const readKey = (r: Reader): Key => ({ table: r.number(), id: r.text() });

export const writeKey = (w: Writer, key?: Key) => w.number(key?.table ?? 0).text(key?.id ?? "");

export const readAddress = (r: Reader): Address => ({ ...readKey(r), home: r.text() || undefined });

export const writeAddress = (w: Writer, address?: Address) =>
  writeKey(w, address).text(address?.home ?? "");

export const readOpKey = (r: Reader): OpKey => ({
  writer: r.number(),
  seq: r.number(),
  index: r.number(),
});

export const writeOpKey = (w: Writer, key?: OpKey) =>
  w
    .number(key?.writer ?? 0)
    .number(key?.seq ?? 0)
    .number(key?.index ?? 0);

export const readCursor = (r: Reader): Cursor => ({ epoch: r.number(), position: r.number() });

export const writeCursor = (w: Writer, cursor?: Cursor) =>
  w.number(cursor?.epoch ?? 0).number(cursor?.position ?? 0);

export const readConflictId = (r: Reader): ConflictId => ({
  kind: r.number(),
  lost: readOpKey(r),
  won: readOpKey(r),
  item: r.text(),
});

export const writeConflictId = (w: Writer, { kind, lost, won, item }: ConflictId) =>
  writeOpKey(writeOpKey(w.number(kind), lost), won).text(item);
