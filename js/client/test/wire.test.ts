import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import fc from "fast-check";
import { expect, test } from "vitest";
import { CREATE, DELETE, DELETION, NOBODY, OVERWRITE, REFUSAL, REFUSE } from "../src/lens/index.js";
import { applyDiff, makeCell, makeDiff, sizeOf, text, UPDATE } from "../src/lens/index.js";
import type { Cell, Conflict, Op, Stamp, Value } from "../src/lens/index.js";
import {
  decodeEdit,
  decodeRecord,
  decodeText,
  encodeEdit,
  encodeRecord,
  firstKind,
} from "../src/wire/bodies.js";
import { readEdits, writeEdits } from "../src/wire/batch.js";
import { ProtocolError, Reader, Writer } from "../src/wire/codec.js";
import {
  decodeFrames,
  encodeFrames,
  encodePush,
  isSpaceName,
  nameOf,
  PROTOCOL,
} from "../src/wire/frames.js";
import type { DeviceFrame, ServerFrame } from "../src/wire/frames.js";
import { compareKeys, decodePage, unpackPage } from "../src/wire/pages.js";
import { decodeDeviceFrames, encodeServerFrames } from "./support/wire.js";

const spec = JSON.parse(
  readFileSync(new URL("../../../spec/protocol.json", import.meta.url), "utf8"),
);
const golden = (name: string) => new Uint8Array(Buffer.from(spec.hex[name], "hex"));
const goldenFrame = (kind: string) => golden(kind[0].toUpperCase() + kind.slice(1));

const MAX = Number.MAX_SAFE_INTEGER;
const sets = [
  { slot: 4097, value: "Valve 4 🔧", base: makeDiff("Valve 12 🔧", "Valve 4 🔧") },
  { slot: 4098, value: -1.25, base: makeDiff(2, -1.25) },
  { slot: 8192, value: [null, true, false, 300, -7, MAX, { a: "b" }] },
];
const follows = [[0, 3, true] as const, [11, 200, false] as const];
const ops: Op[] = [
  { kind: CREATE, table: 4096, id: "i1", sets },
  { kind: DELETE, table: 4096, id: "i0", sets: [], follows },
];
const time = 1798761500000;
const ana = { position: 7, version: 1, subject: "tech-1", author: "ana", launch: 12, seq: 4, time };
const bo = {
  position: 9,
  version: 2,
  subject: "office",
  author: "bo",
  launch: 0,
  seq: 1,
  time: time + 100_000,
};
const cells: Cell[] = [
  { ...ana, slot: 4097, value: "a" },
  { ...ana, slot: 4098, value: 2, reported: true },
  { ...bo, slot: 8192, value: null, base: [2], contested: [[4098, 2]], horizon: 3, with: ana },
];
const i1 = { table: 4096, id: "i1" };
const only = (stamp: Stamp): Cell => ({ ...makeCell(stamp, 0, null), omitted: true });
const conflicts: Conflict[] = [
  { kind: OVERWRITE, ...i1, lost: cells[0], won: cells[2], before: cells.slice(0, 2) },
  { kind: REFUSAL, ...i1, lost: only(bo), won: only(ana), work: ops, seen: 5 },
  { kind: DELETION, ...i1, lost: only(NOBODY), won: only(bo), seen: 6, follows },
];
const space = "n:c";
const app = { version: 2, fingerprint: "0123456789abcdef" };
const edits = [golden("edit body"), new Uint8Array()];
const identity = {
  token: "t",
  author: "ana",
  level: 1,
  cluster: 77,
  epoch: 99,
  revision: 5,
  home: space,
};
const writer = { subject: "tech-1", author: "ana", launch: 12, seq: 4, version: 2 };

const name =
  createHash("sha256").update("abc").digest().toString("latin1", 0, 12) +
  nameOf(Buffer.from("abc")).slice(12);
const pushed = { space, launch: MAX, seq: 4, ...app, edits };
const { digests } = encodePush([pushed]);

const fromDevice: DeviceFrame[] = [
  { kind: "hello", protocol: 3, ...app, ...identity },
  { kind: "follow", space, cursor: 300, resume: "\x01\xff", tail: true },
  { kind: "leave", space },
  { kind: "push", runs: [pushed] },
  { kind: "token", token: "t2" },
  { kind: "sync", id: 1 },
  { kind: "rewind", skip: true },
  { kind: "brief", ticket: true },
  { kind: "drop", name },
  { kind: "kept", digests },
  { kind: "cursor", space, position: 300, time: 7 },
  { kind: "ping" },
  { kind: "begin", name, size: 3000, offset: 1000, holder: 5 },
  { kind: "part", data: Uint8Array.from(Buffer.from("abc")) },
  { kind: "holding", name, bytes: 1000 },
];

const tooLarge = { seq: 5, count: 1, code: "too_large", reason: "why" } as const;
const fromServer: ServerFrame[] = [
  { kind: "welcome", cluster: 77, epoch: 99, subject: "tech-1", expiresIn: 60_000, node: 5 },
  { kind: "catalog", entry: '{"revision":6,"kind":"retire","number":1}' },
  { kind: "change", space, position: 301, revision: 5, time: 1798761600000, ...writer, edits },
  {
    kind: "snapshot",
    space,
    first: true,
    total: 1,
    keep: true,
    page: new TextEncoder().encode("page"),
    offset: 3,
    pageBytes: 7,
    log: new TextEncoder().encode("log"),
    conflicts,
    resume: "",
    cursor: 9,
    marks: [{ launch: 12, next: 6 }],
  },
  { kind: "caughtUp", space, cursor: 302 },
  {
    kind: "verdicts",
    outcomes: [
      { status: 0, next: 6, through: 302, rejections: [tooLarge] },
      { status: 1, next: 1, through: 0, rejections: [] },
    ],
    wait: 250,
  },
  { kind: "denied", space, reason: "why" },
  { kind: "synced", id: 1 },
  { kind: "pong", at: 1500 },
  { kind: "behind", space, head: 900 },
  {
    kind: "echo",
    space,
    position: 301,
    revision: 5,
    time: 1798761600000,
    digest: digests[0],
    patches: new Uint8Array(2),
  },
  { kind: "close", cause: "moved", reason: "why", wait: 10, url: "https://b.example", epoch: 99 },
];

/** The frames that gained a last field in protocol 2. */
const fromDevice2: DeviceFrame[] = [
  { kind: "follow", space, cursor: 300, resume: "", tail: false, time: 1798761600000 },
];

test("the examples here are all of those in the specification", () => {
  expect(spec.protocol).toBe(PROTOCOL);
  const frames = [...fromDevice, ...fromServer, ...fromDevice2];
  expect(Object.keys(spec.hex)).toHaveLength(
    frames.length +
      [
        "edit body",
        "refusal body",
        "record body",
        "named edit body",
        "record body with aliases",
        "remade record body",
        "Snapshot 2",
        "page",
        "Segment",
        "Hello 2",
        "ShortChange",
        "edits in columns",
      ].length,
  );
});

test.each(fromDevice)("$kind is encoded as specified", (frame) => {
  expect(encodeFrames([frame])).toEqual(goldenFrame(frame.kind));
  expect(decodeDeviceFrames(goldenFrame(frame.kind))).toEqual([frame]);
});

test.each(fromServer)("$kind is decoded as specified", (frame) => {
  expect(decodeFrames(goldenFrame(frame.kind))).toEqual([frame]);
  expect(encodeServerFrames([frame])).toEqual(goldenFrame(frame.kind));
});

test.each(fromDevice2)("$kind of protocol 2 is encoded as specified", (frame) => {
  expect(encodeFrames([frame])).toEqual(goldenFrame(`${frame.kind} 2`));
});

test("a snapshot of protocol 2 is decoded as specified", () => {
  expect(decodeFrames(golden("Snapshot 2"))).toMatchObject([{ cursor: 9, time: 1798761600000 }]);
});

test("a short change with a patch, and edits in columns, are decoded as specified", () => {
  const none = new Uint8Array();
  expect(decodeFrames(golden("ShortChange"))).toMatchObject([
    { index: 3, seq: 6, edits: [none, none] },
  ]);
  const backlog = Array(10)
    .fill([golden("edit body"), none, golden("refusal body")])
    .flat();
  expect(readEdits(new Reader(golden("edits in columns")))).toEqual(backlog);
});

test("any edits come back from their columns", () => {
  const number = fc.oneof(fc.nat(), fc.constant(MAX), fc.maxSafeNat());
  const value = fc.jsonValue({ maxDepth: 2 }).map((v) => JSON.parse(JSON.stringify(v)) as Value);
  const anyEdit = fc
    .record({ seen: number, time: number, slot: fc.nat(9000), value })
    .map(({ slot, value, ...head }) =>
      encodeEdit({ ...head, ops: [...ops, { ...ops[0], sets: [{ slot, value }] }] }),
    );
  const anyBodies = fc.array(fc.oneof(anyEdit, fc.constant(new Uint8Array())), { size: "medium" });
  const property = fc.property(anyBodies, (bodies) => {
    expect(readEdits(new Reader(writeEdits(new Writer(), bodies).finish()))).toEqual(bodies);
  });
  fc.assert(property, { seed: 1 });
});

test("edit and record bodies are as specified", () => {
  const record = { born: 7 * 4096, deleted: true, deletion: bo, cells };
  expect(encodeEdit({ seen: 300, time, ops })).toEqual(golden("edit body"));
  expect(decodeEdit(golden("edit body"))).toEqual({ seen: 300, time, ops });
  expect(encodeRecord(record)).toEqual(golden("record body"));
  expect(decodeRecord(golden("record body"))).toEqual(record);
});

test("identities are as specified", () => {
  const meant = [
    [0, 77, true],
    [4097, 2 ** 40, false],
    [1, 300, false],
  ] as const;
  const edit = { seen: 0, time: 0, ops: [{ kind: 2, ...i1, sets: [], meant } satisfies Op] };
  const record = { born: 7 * 4096, aliases: [77, 78], deleted: false, cells: [] };
  expect(encodeEdit(edit)).toEqual(golden("named edit body"));
  expect(decodeEdit(golden("named edit body"))).toEqual(edit);
  expect(encodeRecord(record)).toEqual(golden("record body with aliases"));
  expect(decodeRecord(golden("record body with aliases"))).toEqual(record);
  const remade = { ...record, aliases: [77], remade: 1 };
  expect(encodeRecord(remade)).toEqual(golden("remade record body"));
  expect(decodeRecord(golden("remade record body"))).toEqual(remade);
});

test("a refusal holds the ops of the edit that was rejected", () => {
  const refusal: Op = { kind: REFUSE, ...i1, sets: [], refused: ops };
  expect(decodeEdit(golden("refusal body")).ops).toEqual([refusal]);
  const bodies = [golden("refusal body"), new Uint8Array(), golden("edit body")];
  expect(bodies.map((body) => firstKind(body) === REFUSE)).toEqual([true, true, false]);
});

test("a base comes back from its difference, and splits no character", () => {
  const texts = fc.string({ unit: fc.constantFrom("a", "é", "è", "€", "🔧", "🔨", "🜧") });
  const values = fc.oneof(texts, fc.array(fc.nat(2)), fc.constant(null));
  const property = fc.property(values, values, (base, value) => {
    const set = { slot: 4097, value, base: makeDiff(base, value) };
    const body = encodeEdit({ seen: 0, time, ops: [{ ...ops[0], sets: [set] }] });
    expect(applyDiff(decodeEdit(body).ops[0].sets[0].base!, value)).toEqual(base);
    expect(sizeOf(value)).toBe(new Writer().value(value).finish().length);
  });
  fc.assert(property, { seed: 1, numRuns: 2000 });
});

test("one slot's text is read from a record's body as it is from its cells", () => {
  const anyCell = fc.record({
    position: fc.integer({ min: 1, max: 300 }),
    version: fc.constant(1),
    author: fc.string({ unit: "binary" }),
    slot: fc.constantFrom(4097, 4098),
    value: fc.jsonValue({ stringUnit: "binary" }) as fc.Arbitrary<Value>,
  });
  const property = fc.property(fc.array(anyCell), (some) => {
    const more = some.map((cell) => ({ ...NOBODY, ...cell }));
    const body = encodeRecord({
      born: 4096,
      deleted: true,
      deletion: bo,
      cells: [...cells, ...more],
    });
    expect(decodeText(body, 4097)).toEqual(text(decodeRecord(body), 4097));
  });
  fc.assert(property, { seed: 1 });
});

test("every value comes back as it went", () => {
  const awkward = [JSON.parse('{"__proto__": 1}'), "\ufeffmarked", "\ufeff".repeat(9), 2 ** 53];
  const comesBack = (value: unknown) => {
    const json = JSON.parse(JSON.stringify(value)) as Value;
    expect(new Reader(new Writer().value(json).finish()).value()).toEqual(json);
  };
  awkward.forEach(comesBack);
  for (let n = 0; n < 200; n++) comesBack(["x".repeat(n), `${"x".repeat(n)}é`]);
  fc.assert(fc.property(fc.jsonValue({ stringUnit: "binary" }), comesBack), { seed: 1 });
});

test("a frame that is cut short anywhere is an error", () => {
  for (const { kind } of fromServer) {
    const whole = goldenFrame(kind);
    for (let length = 1; length < whole.length; length++) {
      expect(() => decodeFrames(whole.subarray(0, length))).toThrow(ProtocolError);
    }
  }
});

test("space names are those that a server takes", () => {
  const names = ["a:b", "a:b:c", "A-_.@+=~9:x", `a:${"b".repeat(126)}`];
  const others = ["", "a", "a:", ":b", "a:b c", "a:é", "a:b\n", `a:${"b".repeat(127)}`];
  expect([...names, ...others].filter(isSpaceName)).toEqual(names);
});

test("a page and a segment that a server packed are as specified", () => {
  const page = decodePage(golden("page"));
  const range = { after: { table: 4096, id: "h" }, through: { table: 2 ** 32 - 1, id: "" } };
  expect(page).toMatchObject({ ...range, asOf: 9, count: 2, records: { codec: 2 } });
  const body = golden("record body");
  expect(unpackPage(page)).toEqual(["i1", "i2"].map((id) => ({ table: 4096, id, body })));
  const [change] = decodeFrames(golden("Change"));
  expect(decodeFrames(golden("Segment"))).toEqual([change, change]);
});

test("any bit that is flipped in a page or a segment is noticed", () => {
  for (const [name, decode] of [
    ["page", decodePage],
    ["Segment", decodeFrames],
  ] as const) {
    for (let bit = 0; bit < 8 * golden(name).length; bit++) {
      const damaged = golden(name);
      damaged[bit >> 3] ^= 1 << (bit & 7);
      expect(() => decode(damaged)).toThrow(ProtocolError);
    }
  }
});

test("keys are in the order of their ids' UTF-8", () => {
  const id = fc.string({
    unit: fc.constantFrom("a", "\uffff", "😀", "😁", "\ue000", "𐀀"),
    maxLength: 3,
  });
  const property = fc.property(id, id, (a, b) => {
    const order = compareKeys({ table: 1, id: a }, { table: 1, id: b });
    expect(Math.sign(order)).toBe(Buffer.compare(Buffer.from(a), Buffer.from(b)));
  });
  fc.assert(property, { seed: 1 });
});

test("an edit that is too large with its bases loses only the largest", () => {
  const [before, after] = ["a", "b"].map((letter) => letter.repeat(600_000));
  const sets = [
    { slot: 4097, value: after, base: makeDiff(before, after) },
    { slot: 4098, value: 11, base: makeDiff(10, 11) },
  ];
  const op: Op = { kind: UPDATE, table: 4096, id: "i", sets, follows: [[7, 3, true]] };
  const [sent] = decodeEdit(encodeEdit({ seen: 1, time: 0, ops: [op] })).ops;
  expect([sent.sets.map(({ base }) => base), sent.follows]).toEqual([
    [undefined, sets[1].base],
    op.follows,
  ]);
});
