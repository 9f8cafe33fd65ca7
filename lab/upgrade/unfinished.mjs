// A node of release 0.1 moves, forwards, erases and splits, and is killed. Each prefix of its Raft log is a state in which it could have
// been killed, so the one small fixture has every step of that work. Run this file to record it again, with SHAPESHIFT_OLD_BIN set.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { picture, sha256, sleep, until } from "../released/drive.mjs";
import {
  add,
  amend,
  copy,
  newWorld,
  OLD,
  op,
  publish,
  recordAt,
  snapshot,
  SPACES,
} from "./world.mjs";

export const FIXTURE = fileURLToPath(
  new URL("testdata/unfinished.tar.xz", import.meta.url),
);
const [A, B, C] = SPACES;

const upload = (w, name) =>
  w.must(`spaces/${A}/files/${sha256(picture(name))}/upload?type=image/jpeg`, {
    body: picture(name),
  });
const move = (w, id, from, to) =>
  w.must(recordAt(from, id, "/move"), { body: { to } });
export const keptOn = async (w, id) =>
  (await w.pages(`spaces/${A}/rejections`, "rejections")).find(
    (kept) => kept.ops?.[0].id === id,
  );
export const parts = (seal, bolt) => [
  { sku: "seal", qty: seal },
  { sku: "bolt", qty: bolt },
];

/** A held edit and a retried one expire, and leave only their tickets. */
async function outliveTheRetention(w) {
  publish(w);
  await w.write("office", A, 3, [
    op("create", "old", { title: "Old", bolts: 0 }),
  ]);
  await w.send("ana", A, 3, [
    add("old", 1, { priority: 0 }),
    add("old", 2, { status: "done" }),
  ]);
  w.command(
    "space",
    "reapply",
    A,
    (await w.pages(`spaces/${A}/rejections`, "rejections"))[1].position,
  );
  await until("expiry", async () => !(await keptOn(w, "old")));
}

async function prepare(w) {
  const valve = (id, more) =>
    op("create", id, {
      title: id,
      bolts: 0,
      visits: [{ id: `${id}-visit`, who: "Ana" }],
      ...more,
    });
  const { ref } = await upload(w, "secret");
  for (const name of ["secret", "owed"])
    w.notes.files[name] = sha256(picture(name));
  await w.write("office", A, 3, [
    valve("job", {
      photo: ref.replace(w.notes.files.secret, w.notes.files.owed),
    }),
    valve("secret", { title: "SECRET-TITLE", photo: ref }),
    valve("shared", {
      tags: ["old"],
      notes: "valve leaks",
      parts: parts(1, 1),
    }),
    ...["retried", "stays", "went", "held"].map((id) => valve(id)),
  ]);
  const seen = (w.notes.seen = (await w.http(recordAt(A, "job"))).cursor);
  const base = { tags: ["old"], notes: "valve leaks", parts: parts(1, 1) };
  await w.write(
    "ana",
    A,
    3,
    [
      add(
        "shared",
        1,
        {
          tags: ["old", "gas"],
          notes: "valve leaks badly",
          parts: parts(5, 1),
        },
        base,
      ),
    ],
    { seen },
  );
  await w.write(
    "bo",
    A,
    3,
    [
      add(
        "shared",
        2,
        {
          tags: ["old", "rust"],
          notes: "rusty valve leaks",
          parts: parts(1, 7),
        },
        base,
      ),
    ],
    { seen },
  );
  await w.write("cy", A, 3, [add("stays", 1)]);

  await w.send("ana", A, 3, [add("retried", 4, { status: "done" })]);
  w.command("space", "reapply", A, (await keptOn(w, "retried")).position);
  await w.send("bo", A, 3, [add("held", 16, { priority: 0 })]);
  for (const id of ["retried", "went", "secret", "held"])
    await move(w, id, A, B);
  amend(w, "6.9"); // after which the held edit is tried again, and follows its record
  await until(
    "the held edit",
    async () =>
      (await w.pages(`spaces/${B}/rejections`, "rejections")).length > 0,
  );
  await w.write(
    "cy",
    A,
    4,
    [
      {
        op: "create",
        collection: "visits",
        id: "late-visit",
        set: { inspection_id: "went", who: "Cy" },
      },
    ],
    { seen },
  );
  const [code] = await w.send(
    "cy",
    A,
    3,
    [[add("stays", 8), add("went", 8, { status: "done" })]],
    { seen },
  );
  if (code !== "partly_applied") throw new Error(code);
  await w.write("office", A, 3, Array(200).fill(add("stays", 1))); // so that this space's positions are far higher than the other's
  w.notes.high = (await w.http(recordAt(A, "stays"))).cursor;
  await w.write("sue", B, 3, [op("update", "went", { title: "Sue's title" })]);
}

const lateEdit = (w, as, bolts) =>
  w.must(`spaces/${A}/edits`, {
    as,
    body: {
      version: 3,
      writer: `${as}-late`,
      edits: [{ seq: 1, seen: w.notes.seen, ops: [add("job", bolts)] }],
    },
  });

/** The work through which the log is cut. */
async function work(w) {
  await move(w, "job", A, B);
  await lateEdit(w, "ana", 10);
  await move(w, "job", B, C);
  await lateEdit(w, "bo", 100);
  await w.must(recordAt(B, "secret", "/erase"), { body: {} });
  w.command("cluster", "split", 0);
}

/** What users do after the restart. They have had no answers, so they send their edits again. */
export async function afterwards(w) {
  await upload(w, "owed");
  for (const edit of [
    ["ana", 10],
    ["bo", 100],
  ])
    await until(
      "a verdict",
      async () => (await lateEdit(w, ...edit)).verdicts[0].status === "applied",
    );
}

const lastFile = (dir) =>
  `${dir}/log/${fs.readdirSync(`${dir}/log`).findLast((name) => name.endsWith(".log"))}`;

/** Makes the directory "cut" from the node, as if that had been killed when the last file of its log had so many bytes. */
export function cutAt(w, bytes) {
  copy(w.at("node"), w.at("cut"));
  fs.truncateSync(lastFile(w.at("cut")), bytes);
  fs.writeFileSync(
    w.at("cut/log/END"),
    Buffer.from("00000000000000008c28b28a", "hex"),
  ); // an offset of 0, and its checksum
}

async function record() {
  const w = Object.assign(await newWorld(), { bin: OLD });
  await w.start(["node"], "--shards", 1, "--retention", "2s");
  await outliveTheRetention(w);
  await w.stop();
  await w.start(["node"]);
  await prepare(w);
  await w.stop();
  copy(w.at("node"), w.at("before"));
  await w.start(["node"]);
  const first = fs.statSync(lastFile(w.at("node"))).size;
  await work(w);
  await sleep(1000);
  await w.stop(["SIGKILL"]);
  for (const folder of ["state", "files"])
    fs.cpSync(w.at("before", folder), w.at("node", folder), {
      recursive: true,
    });
  copy(w.at("before/state"), w.at("node/state"));

  const log = fs.readFileSync(lastFile(w.at("node")));
  w.notes.cuts = [];
  for (let bytes = first; ; bytes += log.readUInt32BE(bytes + 4)) {
    cutAt(w, bytes);
    await w.start(["cut"], "--retention", "1h");
    await sleep(3000); // it looks for unfinished work once a second
    const opened = await snapshot(w);
    await afterwards(w);
    w.notes.cuts.push({ bytes, opened, final: await snapshot(w) });
    await w.stop(["SIGKILL"]);
    if (bytes === log.length) break;
  }
  w.text("notes.json", JSON.stringify(w.notes));
  execFileSync("tar", ["-cJf", FIXTURE, "-C", w.dir, "node", "notes.json"]);
}

if (process.argv[1] === fileURLToPath(import.meta.url)) await record();
