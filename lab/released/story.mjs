// Two crews inspect valves through seven versions. `before` is frozen in the fixture, and `afterwards` is done by the release under test.
import fs from "node:fs";
import { picture, sha256, sleep, until } from "./drive.mjs";

const A = "north:crew-12",
  B = "south:crew-9",
  ARCHIVE = "records:2026";

const pressure = (factor) => `version: 5
steps:
  - convert: inspections
    from: [pressure_psi]
    to: {pressure_kpa: number}
    up: {pressure_kpa: pressure_psi * ${factor}}
    down: {pressure_psi: pressure_kpa / ${factor}}
  - {wrap: inspections.inspector, into: inspectors}
  - {rename: inspections.street, to: site.street}
  - {rename: inspections.city, to: site.city}
  - {rename: inspections.postcode, to: site.postcode}
`;

const migrations = {
  1: `version: 1 # retired, and its gate_code is erased
steps:
  - create: inspections
    fields:
      title: {type: string, required: true}
      address: string
      status: string
      inspector: string
      gate_code: string
      fax: string
      pressure_psi: number
      depth_cm: number
      photo: file
      notes: {type: string, merge: text}
      bolts: {type: int, merge: sum}
      tags: {type: array, of: string, merge: set}
      parts: {type: array, of: {sku: string, qty: int, note: string}}
      readings: {type: array, of: {kind: string, value: number, unit: string, at: string}}
      visits: {type: list, of: {who: string, minutes: int}}
`,
  2: `version: 2
steps:
  - {remove: inspections.gate_code}
`,
  3: `version: 3
steps:
  - {split: inspections.address, into: [street, city, postcode], separator: ", ", rest: street}
  - {add: inspections.priority, type: int, default: 3}
  - enum: inspections.status
    values: {open: [open, new], in_progress: [in progress, wip], done: [done, closed], other: [other]}
    fallback: other
  - {remove: inspections.fax}
`,
  4: `version: 4
steps:
  - {extract: inspections.parts, into: parts, parent: inspection_id, position: rank, key: sku}
  - {add: parts.approved, type: bool}
  - {extract: inspections.readings, into: readings, parent: inspection_id}
  - {extract: inspections.visits, into: visits, parent: inspection_id}
`,
  5: pressure("7.0"), // first published with 70.0, and amended. It is amended again afterwards
  6: `version: 6 # rolled back
steps:
  - convert: inspections
    from: [depth_cm]
    to: {depth_m: number}
    up: {depth_m: depth_cm / 100.0}
    down: {depth_cm: depth_m * 100.0}
  - {add: inspections.risk, type: int}
`,
  7: `version: 7
parent: 5
steps:
  - {add: inspections.signed_by, type: string}
`,
  8: `version: 8 # published only afterwards
steps:
  - {restore: inspections.risk, from: 6}
  - {restore: inspections.fax}
`,
};

const rules = (priority) => `version: 7
rules:
  - name: approval
    collection: inspections
    on: update
    fields: [status]
    allow: after.status != "done" || auth.role == "supervisor"
    message: A supervisor must approve this
  - name: urgency
    collection: inspections
    on: update
    fields: [priority]
    allow: ${priority}
`;

const part = (sku, qty, note = `for ${sku}`) => ({ sku, qty, note });
const reading = (kind, value, unit, at) => ({ kind, value, unit, at });
const op = (kind, id, set, collection = "inspections") => ({
  op: kind,
  collection,
  id,
  set,
});
const valve = (id, more) =>
  op("create", id, {
    title: `Valve ${id}`,
    address: "12 Elm St, Leeds, LS1",
    status: "open",
    inspector: "Ana Reyes",
    gate_code: "SECRET-GATE",
    fax: "0113 496 0001",
    pressure_psi: 40,
    depth_cm: 120,
    notes: "valve leaks at the joint",
    bolts: 10,
    tags: ["gas", "old"],
    ...more,
  });
const find = (table, field, value) =>
  table.list().find((record) => record[field] === value).id;

async function before(w, restart) {
  const publish = (...versions) =>
    w.command(
      "migrate",
      "publish",
      ...versions.map((v) => w.at(`migrations/00${v}.yaml`)),
    );

  // Version 1.
  publish(1);
  for (let round = 0; round < 3; round++)
    // 1,500 records, in many edits
    await w.write(
      "office",
      ARCHIVE,
      1,
      Array.from({ length: 500 }, (_, i) => {
        const n = round * 500 + i;
        return valve(`old-${n}`, {
          title: `Meter ${(n * 7919) % 1500}`,
          status: ["open", "wip", "Closed"][n % 3],
          pressure_psi: 20 + (n % 61) / 4,
          bolts: n,
          parts: n % 50 ? [] : [part(`p${n}`, n)],
        });
      }),
    );
  await until(
    "a trimmed log",
    async () =>
      (
        await w.http(
          `spaces/${ARCHIVE}/changes?version=1&follow=false&limit=1&after=1`,
        )
      ).status === 410,
  );
  await restart();
  const plan = picture("site-plan", 300_000);
  w.notes.files["site-plan"] = (
    await w.must(`spaces/${A}/files/${sha256(plan)}/upload?type=image/png`, {
      body: plan,
    })
  ).ref;
  await w.write("office", A, 1, [
    ...[
      "merged",
      "fought",
      "late",
      "refused",
      "held",
      "twice",
      "retired",
      "go",
      "deep",
      "given",
      "gone",
    ].map((id) => valve(id)),
    valve("odd", {
      title: 'Vanne n° 4 \u{1F6B0} "quoted"',
      address: "Flat 2, 5 High St, York, YO1",
      status: "Ask Sam",
      photo: w.notes.files["site-plan"],
      depth_cm: null,
    }),
    valve("keyed", {
      parts: [part("seal", 2), part("bolt", 8), part("cap", 1), part("pin", 4)],
    }),
    valve("keyed-2", { parts: [part("hose", 1)] }),
    valve("keyed-3", { parts: [part("lever", 1), part("knob", 2)] }),
    valve("keyless", {
      readings: [
        reading("flow", 3.5, "l/s", "inlet"),
        reading("noise", 61, "dB", "cover"),
        reading("heat", 14, "C", "stem"),
      ],
    }),
    valve("keyless-2", { readings: [reading("tilt", 2, "deg", "base")] }),
    valve("listed", {
      visits: [
        { id: "v1", who: "Ana", minutes: 20 },
        { id: "v2", who: "Bo", minutes: 35 },
      ],
    }),
    valve("deleted", {
      visits: [{ id: "v3", who: "Cy", minutes: 5 }],
      parts: [part("nut", 6)],
    }),
    valve("moved", {
      visits: [{ id: "v4", who: "Ana", minutes: 50 }],
      parts: [part("gasket", 3), part("spring", 1)],
    }),
    valve("reused", { title: "The first with this id" }),
    valve("erased", {
      title: "SECRET-TITLE",
      visits: [{ id: "v5", who: "SECRET-VISITOR", minutes: 1 }],
    }),
  ]);
  await w.write("office", B, 1, [
    valve("south", { address: "1 Quay Rd, Dover, CT1" }),
  ]);

  await w.online("tom");
  await w.launch("tom", async (db) => {
    // stays offline while version 1 is retired
    const { inspections } = db.space(A);
    await inspections.update("retired", {
      address: "9 Old Rd, Leeds, LS1",
      bolts: 11,
      fax: "0113 496 0999",
    });
    await inspections.create({
      id: "toms",
      title: "Found by Tom",
      status: "WIP",
      visits: [{ id: "v6", who: "Tom", minutes: 9 }],
    });
  });

  // Versions 2 to 5. Ana's tablet is on 2, Bo's on 3, Cy's on 5.
  publish(2, 3, 4);
  w.command("migrate", "publish", w.text("wrong/005.yaml", pressure("70.0")));
  w.command("migrate", "retire", 1);
  w.command("erase", "field", "inspections.gate_code", "--version", 1);
  await w.write("office", A, 5, [
    op("update", "deep", {
      pressure_kpa: 700,
      inspectors: ["Ana Reyes", "Dee Okoro"],
    }),
  ]);
  w.command("migrate", "amend", w.at("migrations/005.yaml"));

  // Races that merge, and races that do not.
  for (const name of ["ana", "bo", "cy"]) await w.online(name);
  await w.launch("ana", async (db) => {
    const { inspections } = db.space(A);
    await inspections.update("merged", {
      address: "14 Elm St, Leeds, LS1",
      notes: "old valve leaks at the joint",
      bolts: 12,
      tags: ["gas", "old", "ana"],
    });
    await inspections.update("fought", { title: "Ana's title" });
    await inspections.update("fought", { depth_cm: 130 });
    await inspections.update("gone", {
      notes: "valve leaks at the joint and smells",
      bolts: 13,
    });
    await inspections.update("keyed", (draft) => void (draft.parts[0].qty = 3));
    await inspections.update(
      "keyed-3",
      (draft) => void (draft.parts[0].note = "Ana's note"),
    );
    await inspections.update("moved", {
      photo: await w.photo(db, "confirmed"),
    });
    await inspections.update("erased", { photo: await w.photo(db, "erased") });
  });
  await w.online("cy", async (db) => {
    const { inspections, parts, readings } = db.space(A);
    await inspections.update("merged", {
      site: { postcode: "LS9" },
      notes: "valve leaks at the joint badly",
      bolts: 15,
      tags: ["gas", "cy"],
    });
    await inspections.update("fought", { title: "Cy's title", depth_cm: 140 });
    await inspections.delete("gone");
    await parts.update(find(parts, "sku", "seal"), { approved: true });
    await inspections.update("keyed-3", {
      notes: "valve leaks at the joint still",
    });
    await parts.update(find(parts, "sku", "lever"), { note: "Cy's note" });
    await parts.update(find(parts, "sku", "cap"), { approved: true });
    await parts.update(find(parts, "sku", "cap"), { inspection_id: "keyed-2" });
    await parts.create({
      id: "chosen-id",
      inspection_id: "keyed",
      sku: "clip",
      qty: 5,
      approved: false,
    });
    await readings.update(find(readings, "kind", "heat"), {
      inspection_id: "keyless-2",
    });
  });
  await w.online("ana", (db) =>
    db.conflicts.find((c) => c.fields.includes("depth_cm")).dismiss(),
  );
  await restart();

  // A bad version, its rollback, and the rules.
  publish(6);
  await w.write("office", A, 6, [
    op("update", "deep", { depth_m: 2.5, risk: 4 }),
  ]);
  await w.online("dee");
  w.command("migrate", "rollback", 6);
  publish(7);
  w.command(
    "rules",
    "publish",
    w.text("rules.yaml", rules("100 / after.priority > 0")),
  );
  await w.write("office", ARCHIVE, 7, [
    op("update", "old-7", { signed_by: "Sue", bolts: 70 }),
    op("delete", "old-8"),
  ]);
  await w.write("office", A, 7, [op("delete", "deleted")]);
  await w.online("bo", async (db) => {
    const { inspections } = db.space(A);
    await inspections.update("held", { priority: 0, bolts: 14 }); // held: the rule divides by zero
    await inspections.update("refused", { status: "done", bolts: 12 }); // refused, and kept
  });
  await w.launch(
    "cy",
    async (db) => {
      // a test build leaves an edit at a version that is not published
      await db.space(A).inspections.update("odd", { risk: 9 });
    },
    { version: 8 },
  );
  await w.launch("cy", async (db) => {
    db.connect();
    await until("an unpublished edit", () => db.pending[0].unpublished);
    await db.pending[0].setAside();
    await w.sync(db);
  });
  for (const name of ["ana", "bo", "cy", "dee"]) await w.online(name);
  w.go({ sync: true });

  // Eve's tablet is put back to a copy whose pending edit the server has applied.
  await w.online("eve");
  await w.launch("eve", (db) =>
    db.space(A).inspections.update("twice", {
      bolts: 17,
      notes: "valve leaks at the joint again",
    }),
  );
  fs.cpSync(w.at("devices"), w.at("copies"), { recursive: true });
  await w.online("eve");
  for (const file of fs.readdirSync(w.at("devices")))
    if (file.startsWith("eve.")) fs.rmSync(w.at("devices", file));
  for (const file of fs.readdirSync(w.at("copies")))
    if (file.startsWith("eve."))
      fs.copyFileSync(w.at("copies", file), w.at("devices", file));

  // From here on, every device is offline. These edits are pending in the fixture.
  await w.launch("ana", async (db) => {
    const { inspections } = db.space(A);
    await inspections.update("late", {
      address: "99 Elm St, Leeds, LS1",
      notes: "rusty valve leaks at the joint",
      bolts: 13,
      tags: ["gas", "old", "rust"],
    });
    await inspections.update("late", {
      bolts: 14,
      status: "WIP",
      pressure_psi: 55,
      fax: "0113 496 0777",
    });
    await inspections.update("late", {
      photo: await w.photo(db, "not-uploaded", 200_000),
    });
    await inspections.update("keyed", (draft) => {
      draft.parts = draft.parts.filter((item) => item.sku !== "pin");
      draft.parts.find((item) => item.sku === "bolt").qty = 9;
      draft.parts.push(part("washer", 7));
    });
    await inspections.update("keyless", (draft) => {
      draft.readings[0].value = 4.5;
      draft.readings.push(reading("gas", 0.25, "ppm", "vent"));
    });
    await inspections.update("listed", (draft) => {
      draft.visits.reverse();
      draft.visits.push({ id: "v7", who: "Ana", minutes: 3 });
    });
    await inspections.update("moved", (draft) => {
      draft.bolts += 5;
      draft.parts[0].qty = 4;
      draft.visits.push({ id: "v8", who: "Ana", minutes: 12 });
    });
    await inspections.update("reused", {
      notes: "valve leaks at the joint of the first",
    });
    await inspections.update("erased", { notes: "SECRET-LATE-NOTE" });
    await inspections.create({
      id: "anas",
      title: "Found by Ana",
      address: "3 Mill Lane, York, YO2",
      parts: [part("tap", 1)],
    });
    await inspections.update("anas", { bolts: 2 });
  });
  await w.launch("bo", async (db) => {
    const { inspections } = db.space(A);
    await inspections.update("merged", {
      status: "done",
      bolts: 20,
      depth_cm: 1,
    }); // will be refused
    await inspections.update("merged", { bolts: 22, priority: 1 }); // on top of that: adds 2
    await inspections.update("refused", { bolts: 11, city: "Hull" }); // after the edit that was refused: adds 1
    await inspections.update("late", { title: "Bo's title", bolts: 11 });
    await inspections.update("given", { depth_cm: 77 }); // the office deletes it
    await db.transact(A, ({ inspections: both }) => {
      both.delete("retired");
      both.restore("retired");
      both.update("odd", { priority: 2 });
    });
  });
  await w.launch("cy", async (db) => {
    const { inspections, parts, readings, visits } = db.space(A);
    await parts.update(find(parts, "sku", "hose"), { inspection_id: "keyed" });
    await parts.update("chosen-id", { approved: true });
    await readings.update(find(readings, "kind", "tilt"), { value: 3 });
    await visits.update("v2", { minutes: 36 });
    await inspections.update("deep", { pressure_kpa: 770 });
    await db.space(B).inspections.update("south", {
      photo: await w.photo(db, "encrypted"),
      bolts: 16,
    });
  });
  await w.launch("dee", (db) =>
    db.space(A).inspections.update("listed", { depth_m: 0.75, risk: 2 }),
  );
  await w.launch("eve", (db) =>
    db.space(A).inspections.update("twice", { bolts: 18 }),
  );
  w.go({
    edits: [op("update", "go", { status: "done" })].map((o) => ({
      space: A,
      ops: [o],
    })),
    sync: true,
  }); // refused
  w.go({
    edits: [
      op("update", "go", {
        address: "12 Elm St, Leeds, LS4",
        bolts: 13,
        tags: ["gas", "old", "go"],
      }),
      op("create", "gos", { title: "Found by Go", parts: [part("lid", 2)] }),
    ].map((o) => ({ space: A, ops: [o] })),
  });

  // What the office does meanwhile.
  w.notes.cursors[A] = {
    version: 7,
    cursor: (await w.http(`spaces/${A}/records/inspections?version=7`)).cursor,
  };
  const seen = (id, set, base) => ({ ...op("update", id, set), base });
  await w.write("sue", A, 7, [
    seen(
      "late",
      {
        title: "Sue's title",
        site: { city: "York" },
        notes: "valve leaks at the joint slowly",
        bolts: 110,
        tags: ["old", "sue"],
      },
      { notes: "valve leaks at the joint", bolts: 10, tags: ["gas", "old"] },
    ),
    seen("go", { site: { street: "2 Go St" }, bolts: 30 }, { bolts: 10 }),
    op("update", "deep", { status: "done", signed_by: "Sue" }),
    op("delete", "given"),
  ]);
  const items = async (collection, field, value) =>
    (
      await w.pages(`spaces/${A}/records/${collection}?version=7`, "records")
    ).find((r) => r[field] === value).id;
  await w.write("sue", A, 7, [
    op(
      "update",
      await items("parts", "sku", "bolt"),
      { inspection_id: "keyed-2" },
      "parts",
    ),
    op(
      "update",
      await items("readings", "kind", "noise"),
      { value: 64 },
      "readings",
    ),
  ]);
  for (const id of ["moved", "reused"])
    w.command("space", "move", A, "inspections", id, "--to", B, "--version", 7);
  await w.write("office", A, 7, [
    op("create", "reused", { title: "The second with this id" }),
  ]);
  w.command("erase", "record", A, "inspections", "erased", "--version", 7);
  await w.send("ivy", A, 2, [
    op("update", "odd", { status: "closed", bolts: 1 }),
  ]); // refused
  w.command("token", "revoke", "thief");
  await sleep(3000); // for the copy of the moved record's photo
}

/** Uses what no view shows: kept edits, conflicts' losing sides, hidden fields, and writes as they were written. */
async function afterwards(w, online, see) {
  const read = (id) =>
    w.must(`spaces/${A}/records/inspections/${id}?version=7`);
  see(
    "the rules still refuse",
    await w.send("ivy", A, 2, [op("update", "keyed", { status: "Closed" })]),
  );
  see(
    "an erased id stays taken",
    await w.send("ivy", A, 2, [op("create", "erased", { title: "Again" })]),
  );
  see(
    "a retired version is refused",
    (await w.http(`spaces/${A}/records/inspections?version=1`, { as: "ivy" }))
      .status,
  );

  w.command(
    "rules",
    "publish",
    w.text("rules.yaml", rules("after.priority >= 0")),
  );
  await until("the held edit", async () => (await read("held")).priority === 0);

  // An admin applies Bo's refused edit, and Bo retries his copy. The sum gains 2 once.
  const kept = (await w.pages(`spaces/${A}/rejections`, "rejections")).find(
    (r) => r.ops?.[0].id === "refused",
  );
  w.command("space", "reapply", A, kept.position);
  await online("bo", (db) =>
    db.rejected.find((edit) => edit.ops[0].id === "refused").retry(),
  );

  await online("cy", (db) =>
    db.conflicts
      .find((c) => c.id === "fought" && c.fields.includes("title"))
      .keep("lost"),
  );
  await online("ana", (db) =>
    db.conflicts.find((c) => c.id === "gone").keep("lost"),
  );
  await online("cy", (db) =>
    db.conflicts.find((c) => c.record === "keyed-3").keep("lost"),
  );
  await w.write("office", A, 7, [op("restore", "deleted")]);

  w.command(
    "migrate",
    "amend",
    w.text("migrations/005.yaml", pressure("6.894757")),
  );
  w.command("migrate", "publish", w.at("migrations/008.yaml"));
  await online("cy", (db) => db.resend());
}

const flat = ["inspections"],
  extracted = ["inspections", "parts", "readings", "visits"];

export default {
  port: 11710,
  flags: [],
  spaces: [A, B, ARCHIVE],
  migrations,
  newest: 7,
  collections: {
    1: flat,
    2: flat,
    3: flat,
    4: extracted,
    5: extracted,
    6: extracted,
    7: extracted,
    8: extracted,
  },
  pages: {
    inspections: { where: { bolts: { gte: 11 } }, orderBy: "-title", limit: 8 },
  },
  isOnItems: (op) => /^(parts|readings)\b/.test(op.collection),
  claims: { sue: ["role=supervisor"] },
  revoked: "thief",
  devices: {
    // they return in this order
    ana: { version: 2, spaces: [A] },
    bo: { version: 3, spaces: [A, ARCHIVE] },
    cy: { version: 5, spaces: [A, B], key: "cy's keychain" },
    dee: { version: 6, spaces: [A] },
    eve: { version: 4, spaces: [A] },
    tom: { version: 1, spaces: [A], retired: true, upgradeTo: 7 },
  },
  goDevice: { user: "gus", version: 2, spaces: [A] },
  newDevices: [2, 8],
  histories: [
    [A, "inspections", "merged", 7],
    [A, "inspections", "deep", 3],
    [A, "inspections", "deleted", 2],
    [A, "inspections", "moved", 7],
    [A, "inspections", "erased", 7],
    [ARCHIVE, "inspections", "old-1400", 7],
  ],
  before,
  afterwards,

  // Worked out from the docs. A path with * is compared in any order.
  answers: {
    [`offline device ana v2 ${A} inspections`]: {
      "late/bolts": 14,
      "moved/bolts": 15,
      "merged/address": "14 Elm St, Leeds, LS9",
      "keyed/parts/sku": ["seal", "bolt", "clip", "washer"],
    },
    "offline device ana v2 pending": { length: 11 },
    "offline device ana v2 conflicts": {
      "*/id": ["fought", "gone", "keyed-3"],
    },
    "offline device ana v2 file not-uploaded": { "": "whole" },
    "offline device bo v3 rejected": {
      code: ["rule_undecided", "rule_refused"],
    },
    "offline device cy v5 set aside": { reason: ["unpublished"] },
    [`opened http ${A} v7 inspections`]: {
      "merged/site": { city: "Leeds", postcode: "LS9", street: "14 Elm St" },
      "merged/notes": "old valve leaks at the joint badly",
      "merged/bolts": 17,
      "merged/tags/*": ["gas", "cy", "ana"],
      "fought/title": "Ana's title",
      "deep/depth_cm": 250,
      "deep/pressure_kpa": 700,
      "held/priority": 3,
      "twice/bolts": 17,
      "reused/title": "The second with this id",
      moved: undefined,
      erased: undefined,
    },
    [`opened http ${A} v1 inspections`]: {
      "deep/pressure_psi": 100,
      "deep/gate_code": null,
      "odd/status": "Ask Sam",
      "keyed-2/parts/*/sku": ["hose", "cap", "bolt"],
      "keyless-2/readings/*/kind": ["tilt", "heat"],
    },
    [`opened http ${A} v7 inspections deleted`]: {
      "*/title": ["Valve deleted", "Valve gone", "Valve given"],
    },
    [`opened http ${B} file confirmed`]: { "": "whole" },
    [`opened http ${A} file erased`]: { "": "erased" },
    "opened revocation": { revoked: 401, other: 200 },
    [`reconnected http ${A} v2 inspections`]: {
      "late/address": "99 Elm St, York, LS1",
      "late/notes": "rusty valve leaks at the joint slowly",
      "late/bolts": 115,
      "late/tags/*": ["old", "sue", "rust"],
      "late/title": "Bo's title",
      "late/status": "WIP",
      "merged/bolts": 19,
      "merged/depth_cm": 120,
      "refused/bolts": 11,
      "twice/bolts": 18,
      "twice/notes": "valve leaks at the joint again",
      "retired/bolts": 11,
      "toms/status": "WIP",
      "keyed/parts/*/sku": ["seal", "clip", "washer", "hose"],
      "keyed-2/parts/*/qty": [1, 9],
      "keyless/readings/value": [4.5, 64, 0.25],
      "keyless-2/readings/*/value": [3, 14],
      "listed/visits/minutes": [36, 20, 3],
      "listed/depth_cm": 75,
      "reused/notes": null,
      "deep/pressure_psi": 110,
      "go/address": "2 Go St, Leeds, LS4",
      "go/bolts": 33,
      "anas/bolts": 2,
    },
    [`reconnected http ${B} v2 inspections`]: {
      "moved/bolts": 15,
      "moved/parts/qty": [4, 1],
      "moved/visits/minutes": [50, 12],
      "reused/notes": "valve leaks at the joint of the first",
      "south/bolts": 16,
    },
    [`reconnected http ${A} file not-uploaded`]: { "": "whole" },
    [`reconnected http ${B} file encrypted`]: { "": "whole" },
    "reconnected device ana v2 rejected": {
      code: ["record_deleted", "record_erased"],
    },
    [`opened http ${A} v2 inspections`]: {
      "keyed-3/parts/note": ["Ana's note", "for knob"],
    },
    [`final http ${A} v2 inspections`]: {
      "keyed-3/parts/note": ["Cy's note", "for knob"],
      "deep/pressure_psi": 111.679062801,
    },
    [`final http ${A} v8 inspections`]: {
      "held/priority": 0,
      "held/bolts": 14,
      "refused/bolts": 13,
      "refused/status": "done",
      "fought/title": "Cy's title",
      "gone/bolts": 13,
      "deleted/title": "Valve deleted",
      "deep/risk": 4,
      "listed/risk": 2,
      "odd/risk": 9,
      "late/fax": "0113 496 0777",
      "deep/pressure_kpa": 770,
      "late/pressure_kpa": 379.211635,
    },
  },
};
