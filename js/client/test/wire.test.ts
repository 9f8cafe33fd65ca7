// The bytes in spec/protocol.json, which the Go package wire makes from examples_test.go.

import { readFileSync } from "node:fs";
import { expect, test } from "vitest";
import {
  createdAt,
  DELETED,
  ERASE,
  HIDDEN,
  makeDiff,
  MAX_OPS,
  PUT,
  SKIP,
} from "../src/lens/index.js";
import { entryOf } from "../src/wire/change.js";
import { ProtocolError, Reader } from "../src/wire/codec.js";
import { readEdits } from "../src/wire/batch.js";
import { decodeFrames } from "../src/wire/decode.js";
import { encodeEdit } from "../src/wire/edit.js";
import { encodeWovenPush } from "../src/sync/weave.js";
import { encodeFrames, encodePush, fits } from "../src/wire/encode.js";
import { PROTOCOL } from "../src/wire/frames.js";
import { decodePage, unpackPage } from "../src/wire/pages.js";
import { decodedConflict, decodeRecord, encodeRecord } from "../src/wire/record.js";

const spec = JSON.parse(
  readFileSync(new URL("../../../spec/protocol.json", import.meta.url), "utf8"),
);
const bytes = (example) => Uint8Array.from(Buffer.from(spec.hex[example], "hex"));
const hex = (data) => Buffer.from(data).toString("hex");
const utf8 = (text) => new TextEncoder().encode(text);

const [i0, i1] = ["i0", "i1"].map((id) => ({ table: 4096, id }));
const seen = { epoch: 99, position: 300 };
const earlier = { writer: 11, seq: 200, index: 1 };
const [MADE, LOGGED] = [1798761500000, 1798761600000];
const write = (slot, base, value) => ({ slot, value, base: makeDiff(base, value) });
const mixed = [null, true, false, 300, -7, Number.MAX_SAFE_INTEGER, { a: "b" }];
const mine = [
  { writer: 11, seq: 200 },
  { writer: 13, seq: 1 },
];
const edit = {
  time: MADE,
  ops: [
    {
      ...i1,
      seen: { cursor: seen },
      writes: [
        write(4097, "Valve 12 🔧", "Valve 4 🔧"),
        write(4098, 2, -1.25),
        { slot: 8192, value: mixed },
      ],
    },
    { ...i0, seen: { cursor: seen, mine }, writes: [write(DELETED, false, true)] },
  ],
};
const ana = {
  epoch: 99,
  position: 7,
  version: 1,
  subject: "tech-1",
  author: "ana",
  op: { writer: 12, seq: 4, index: 0 },
  time: MADE,
};
const bo = {
  epoch: 99,
  position: 9,
  version: 2,
  subject: "office",
  author: "bo",
  op: earlier,
  time: LOGGED,
};
const record = {
  home: "n:d",
  born: 7 * MAX_OPS,
  firstBorn: 0,
  arrived: 20,
  frozen: 30,
  cells: [
    { stamp: ana, slot: 4097, value: "a", fill: false },
    { stamp: ana, slot: 4098, value: 2, fill: true },
    {
      stamp: bo,
      slot: 4101,
      value: "x",
      fill: false,
      wide: {
        sets: [{ slot: 8192, value: null }],
        untranslated: [{ slot: 8192, offer: [{ slot: 4101, value: "x" }] }],
      },
    },
  ],
};
const conflicts = [
  { kind: 0, lost: { stamp: ana, sets: [{ slot: 4097, value: "a" }] }, won: { stamp: bo } },
  { kind: HIDDEN, item: "i1~a", below: i0, lost: { stamp: bo, omitted: true } },
];
const fingerprint = "0123456789abcdef";
const edits = [bytes("edit body"), new Uint8Array()];
const run = {
  space: "n:c",
  writer: Number.MAX_SAFE_INTEGER,
  seq: 4,
  version: 2,
  fingerprint,
  edits,
};
const [digest] = encodePush([run]).digests;
// Each sender names its frames in its own way. Only the checksum at the end is agreed.
const name = String.fromCharCode(...bytes("Drop").subarray(3));
const change = {
  space: "n:c",
  position: 301,
  skipped: 3,
  epoch: 99,
  revision: 5,
  time: LOGGED,
  subject: "tech-1",
  author: "ana",
  writer: 12,
  seq: 4,
  version: 2,
  edits,
  via: "n:d",
};

const BOTH_WAYS = {
  Ping: {},
  Pong: { at: 1500 },
  Part: { data: utf8("abc") },
  Holding: { name, bytes: 1000 },
  Erased: { id: 3, space: "n:c", records: [{ ...i0, home: "n:e" }], last: 40 },
};
const SENT = {
  ...BOTH_WAYS,
  Hello: {
    protocol: PROTOCOL,
    token: "t",
    author: "ana",
    version: 2,
    fingerprint,
    level: 1,
    cluster: 77,
    epoch: 99,
    revision: 5,
    home: "n:c",
    digest: Number.MAX_SAFE_INTEGER,
    subject: "tech-1",
    sdk: "js/0.2.0",
    can: 5,
  },
  Follow: { space: "n:c", cursor: 300, resume: "\x01\xff", tail: true, time: LOGGED },
  Leave: { space: "n:c" },
  Push: { runs: [run] },
  Token: { token: "t2" },
  Sync: { id: 1, spaces: ["n:c"] },
  Rewind: {},
  Brief: { ticket: true },
  Report: {
    synced: true,
    took: 1500,
    pending: { count: 600, age: 86400 },
    rejected: { count: 1, age: 2 },
    files: { count: 3, age: 4 },
    othersPending: { count: 5, age: 6 },
    othersFiles: { count: 7, age: 8 },
  },
  Drop: { name },
  Kept: { digests: [digest] },
  Cursor: { space: "n:c", position: 300, time: 7 },
  Begin: { name, size: 3000, offset: 1000, holder: 5 },
};
const RECEIVED = {
  ...BOTH_WAYS,
  Begin: { name, size: 3000, offset: 1000 },
  Welcome: {
    cluster: 77,
    epoch: 99,
    subject: "tech-1",
    expiresIn: 60_000,
    node: 5,
    can: 3,
    refusal: "too old",
  },
  Catalog: { entry: '{"revision":6,"kind":"retire","number":1}' },
  Change: change,
  Snapshot: {
    space: "n:c",
    first: true,
    keep: true,
    total: 1,
    page: utf8("page"),
    offset: 3,
    pageBytes: 7,
    log: utf8("log"),
    cursor: 9,
    through: i1,
    conflicts: conflicts.map((each) => [i1, each]),
    resume: "\x01\xff",
    time: LOGGED,
  },
  CaughtUp: { space: "n:c", cursor: 302, moving: true },
  Verdicts: {
    wait: 250,
    outcomes: [
      {
        status: 0,
        verdicts: [
          { seq: 4, count: 2, at: seen },
          { seq: 6, count: 1, code: "too_large", reason: "why" },
          {
            seq: 7,
            count: 1,
            at: seen,
            space: "n:d",
            stray: true,
            earlier: [{ epoch: 0, position: 0 }, seen],
          },
        ],
      },
      { status: 2, verdicts: [] },
    ],
  },
  Denied: { space: "n:c", reason: "why" },
  Synced: { id: 1 },
  Pace: { quiet: 2000, spread: 5000, spare: "https://b.example" },
  Behind: { space: "n:c", head: 900, moving: true },
  Echo: { space: "n:c", position: 301, revision: 5, time: LOGGED, digest },
  ShortChange: { index: 3, position: 303, time: LOGGED, seq: 6, edits },
  Close: { cause: "moved", reason: "why", wait: 10, url: "https://b.example", epoch: 99 },
};
const kindOf = (example) => example[0].toLowerCase() + example.slice(1);

test("the examples are of this protocol", () => expect(spec.protocol).toBe(PROTOCOL));

test.each(Object.entries(SENT))("a device writes %s", (example, fields) => {
  expect(hex(encodeFrames([{ kind: kindOf(example), ...fields }]))).toBe(spec.hex[example]);
});

test.each(Object.entries(RECEIVED))("a device reads %s", (example, fields) => {
  expect(decodeFrames(bytes(example))).toMatchObject([{ kind: kindOf(example), ...fields }]);
});

test("a device writes a push with a weave", () => {
  const plain = (space, seq, ...bodies) => ({ ...run, space, seq, edits: bodies.map(utf8) });
  const runs = [plain("n:d", 1, "b", "c", "e"), plain("n:c", 5, "d")];
  const stretches = [2, 1, 1].map((count, i) => [i % 2, count]);
  const { frame } = encodeWovenPush(plain("n:c", 4, "a"), runs, stretches);
  expect(hex(frame)).toBe(spec.hex["woven push"]);
});

test("a name ends with the checksum of its frame", () => {
  expect([fits(name, utf8("abc")), fits(name, utf8("abd"))]).toEqual([true, false]);
});

test("a device writes an edit", () => {
  expect(hex(encodeEdit(edit))).toBe(spec.hex["edit body"]);
});

test("a device writes the rare parts of an edit", () => {
  const nothing = { cursor: { epoch: 0, position: 0 } };
  const except = [{ record: i0, slot: 4099, cursor: { epoch: 98, position: 7 } }, { slot: 4098 }];
  const item = { $id: "i1~a" };
  const away = { ...i0, home: "n:e" };
  const conflict = {
    kind: HIDDEN,
    lost: earlier,
    won: { writer: 0, seq: 0, index: 0 },
    item: "i1~a",
  };
  const ops = [
    {
      ...i1,
      home: "n:d",
      create: true,
      wholeCopy: true,
      through: 8193,
      confirmed: { epoch: 99, position: 300 },
      writes: [
        { slot: 4097, value: 5, fill: true },
        { ...write(4098, 2, 7), increment: true },
        { slot: 4099, value: [item], guessed: ["i1~a"], returned: ["i1~b"], presumed: ["i1~c"] },
      ],
      seen: { cursor: seen, except },
      needs: earlier,
      parents: [{ slot: 4100, ...away, needs: earlier }],
      again: { key: earlier, first: seen, former: [seen], rejected: "forbidden" },
    },
    {
      ...i1,
      writes: [],
      seen: nothing,
      move: {
        slot: 4099,
        item: "i1~a",
        value: item,
        to: away,
        toNeeds: earlier,
        order: ["i0~c", "i1~a"],
      },
    },
    { ...i1, writes: [], seen: nothing, settle: { conflict, digest: 7, lost: true, in: i0 } },
  ];
  const [FLAGS_AT, PROGRAM] = [5, 4]; // only a server marks an op as a program's
  const expected = bytes("rare edit body");
  expected[FLAGS_AT] -= PROGRAM;
  expect(hex(encodeEdit({ time: 0, ops }))).toBe(hex(expected));
});

test("a change gives its entries with the leader's effects, and none for a rejected edit", () => {
  const [read] = decodeFrames(bytes("Change"));
  const { stamp, ops, effects } = entryOf(read, 0);
  expect(stamp).toEqual({ ...ana, position: 301, version: 2 });
  expect(ops).toMatchObject([i1, { ...i0, writes: [{ slot: DELETED, value: true }] }]);
  expect(effects).toMatchObject([
    { omitted: [4098], overwrote: [4097], cells: [{ slot: 4098, value: 3 }] },
    { record: i0, closed: [{ kind: 0, lost: ana.op, won: bo.op, item: "" }] },
    { kind: SKIP, op: 1 },
  ]);
  expect(effects[1].opened.map(decodedConflict)).toMatchObject(conflicts);
  expect(entryOf(read, 1)).toBeUndefined();
});

test("the server's own change has effects and no ops", () => {
  const { ops, effects } = entryOf(decodeFrames(bytes("server's change"))[0], 0);
  expect(ops).toEqual([]);
  expect(effects).toMatchObject([
    { kind: PUT, record: i1, space: "n:d", whole: { born: record.born } },
    { kind: ERASE, record: { ...i0, home: "n:e" } },
  ]);
});

test("a segment gives its changes", () => {
  expect(decodeFrames(bytes("Segment"))).toMatchObject([change, change]);
});

test("edits come out of their columns", () => {
  const bodies = readEdits(new Reader(bytes("edits in columns")));
  expect(bodies.map(hex)).toContain(spec.hex["edit body"]);
});

test.each([false, true])("a record goes back to the same bytes (lazy: %s)", (lazy) => {
  const body = bytes("record body");
  expect(decodeRecord(body)).toEqual(record);
  expect(encodeRecord(decodeRecord(body, lazy))).toEqual(body);
});

test("a record whose birth has been changed is still dated by its create", () => {
  const body = bytes("raised record body");
  const raised = decodeRecord(body);
  expect([raised.born, createdAt(raised)]).toEqual([9 * MAX_OPS + 1, 7]);
  expect(encodeRecord(raised)).toEqual(body);
});

test("a page gives its records, unless a bit of it has changed", () => {
  const [page, body] = [bytes("page"), bytes("record body")];
  expect(unpackPage(decodePage(page))).toEqual([
    { ...i0, body },
    { ...i1, body },
  ]);
  page[9] ^= 1;
  expect(() => decodePage(page)).toThrow(ProtocolError);
});

test("a frame that is cut short is refused, and one of an unknown kind is passed over", () => {
  for (const example of Object.keys(RECEIVED))
    expect(() => decodeFrames(bytes(example).subarray(0, -1))).toThrow(ProtocolError);
  expect(decodeFrames(Uint8Array.of(120, 2, 0, 0, ...bytes("Ping")))).toEqual([{ kind: "ping" }]);
});
