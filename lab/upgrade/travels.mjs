// Records that release 0.1 has moved more than once, with late edits, late children and devices that have missed the moves. The cluster has no rules.
// Run this file from the root of a built checkout of that release to record it again.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { until } from "../released/drive.mjs";
import { add, newWorld, op, recordAt, SPACES } from "./world.mjs";

export const FIXTURE = fileURLToPath(
  new URL("testdata/travels.tar.xz", import.meta.url),
);
export const [A, B, C, D, STUCK] = [...SPACES, "west:crew", "stuck:crew"];
/** Tom has the SDK, and Gus the Go client. */
export const USERS = ["tom", "gus"];

export async function travelWorld() {
  const w = await newWorld();
  const device = { version: 3, spaces: [A] };
  Object.assign(w.story, {
    devices: { tom: device },
    goDevice: { ...device, user: "gus" },
  });
  return w;
}

export async function tour(w, id, ...spaces) {
  for (const [i, to] of spaces.slice(1).entries())
    await w.must(recordAt(spaces[i], id, "/move"), { body: { to } });
}

export const visit = (kind, id, set) => ({
  op: kind,
  collection: "visits",
  id,
  set,
});
const create = (w, space, ...ids) =>
  w.write(
    "office",
    space,
    3,
    ids.map((id) => op("create", id, { title: id, bolts: 0 })),
  );
const cursorOf = async (w, id) => (await w.http(recordAt(A, id))).cursor;

/** By the id of a job, where it goes before a child is added to it in A, and where afterwards. */
export const WAYS = {
  "left-twice": [[B, C], []],
  "left-again": [[B], [C]],
  "left-thrice": [[B, C], [D]],
  "left-and-returned": [[B], [C, A]],
  "left-in-a-loop": [[B, C, B, D], []],
};

async function addLateChildren(w) {
  for (const [id, [before, after]] of Object.entries(WAYS)) {
    await create(w, A, id);
    const seen = (w.notes.cursors[id] = await cursorOf(w, id));
    await tour(w, id, A, ...before);
    await w.write(
      "cy",
      A,
      4,
      [visit("create", `of-${id}`, { inspection_id: id, who: "Cy" })],
      { seen },
    );
    await tour(w, id, before.at(-1), ...after);
  }
}

/** Each device ends with a rejected edit and a queued one to each of its records. */
async function editOnDevices(w) {
  const edit = async (kinds, set, sync) => {
    await w.launch("tom", async (db) => {
      for (const kind of kinds)
        await db.space(A).inspections.update(`tom-${kind}`, set(kind));
      if (sync) await w.sync(db);
    });
    w.go({
      sync,
      edits: kinds.map((kind) => ({
        space: A,
        ops: [op("update", `gus-${kind}`, set(kind))],
      })),
    });
  };
  const kinds = ["came", "went", "unseen", "namesake"];
  for (const user of USERS) {
    await create(w, A, `${user}-went`, `${user}-unseen`, `${user}-namesake`);
    await create(w, B, `${user}-came`);
    await tour(w, `${user}-came`, B, A);
    await tour(w, `${user}-namesake`, A, B);
    await create(w, A, `${user}-namesake`);
  }
  await w.write("bo", A, 3, [add("tom-namesake", 10)]);
  await edit([], null, true);
  const onAll = (kind) =>
    w.write(
      "office",
      A,
      3,
      USERS.flatMap((user) => kinds.map((name) => op(kind, `${user}-${name}`))),
    );
  await onAll("delete");
  await edit(kinds, (kind) => ({ title: `rejected ${kind}` }), true);
  await onAll("restore");
  for (const user of USERS) await tour(w, `${user}-went`, A, B);
  await edit([], null, true);
  await edit(
    ["came", "unseen", "namesake"],
    (kind) => ({ title: `queued ${kind}` }),
    false,
  );
  for (const user of USERS) await tour(w, `${user}-unseen`, A, B);
  await w.write("bo", A, 3, [add("tom-namesake", 10), add("tom-namesake", 10)]);
}

/** Ana's first edit is applied in B, and her second waits for a quarantine, so neither has had its answer. */
async function strandEdits(w) {
  await create(w, A, "job", "stuck");
  const seen = await cursorOf(w, "job");
  await tour(w, "job", A, B);
  await tour(w, "stuck", A, C);
  await w.write("ana", C, 3, [add("stuck", 100), add("stuck", 100)]); // under the same name and numbers
  await tour(w, "stuck", C, STUCK);
  w.command("space", "quarantine", STUCK);
  w.send("ana", A, 3, [add("job", 1), add("stuck", 1)], { seen }).catch(
    () => {},
  );
  await until(
    "her first edit",
    async () => (await w.must(recordAt(B, "job"))).bolts,
  );
  for (const as of ["bo", "dee"]) await w.write(as, B, 3, [add("job", 10)]);
  await tour(w, "job", B, C);
}

/** A device pads its store with 1 MiB of noise, which no archive can compress. It has no other file. */
function dropReserve(file) {
  const db = createRequire(path.resolve("js/package.json"))("better-sqlite3")(
    file,
  );
  db.exec("DELETE FROM shapeshift_files; VACUUM").close();
}

/** Plays a story on one node of release 0.1 with four versions, kills that, and packs up all that it has left. */
export async function record(w, fixture, play) {
  if (!w.offline("version").includes("protocol 7"))
    throw new Error("a fixture must be made by release 0.1");
  const file = (v) => w.text(`migrations/00${v}.yaml`, w.story.migrations[v]);
  const files = [1, 2, 3].map(file);
  for (const folder of ["devices", "schemas"]) fs.mkdirSync(w.at(folder));
  w.offline(
    "gen",
    "--migrations",
    w.at("migrations"),
    "--out",
    w.at("schemas/v3.mjs"),
  );
  await w.start(["node"], "--shards", 1);
  w.command("migrate", "publish", ...files, file(4));
  // Release 0.1 forwards only the edits of those whom a space had met before a move.
  for (const as of ["ana", "cy"])
    await w.write(as, A, 3, [op("create", as, { title: as })]);
  for (const part of play) await part(w);
  await w.stop(["SIGKILL"]);
  for (const name in w.story.devices) dropReserve(w.at(`devices/${name}.db`));
  execFileSync("tar", [
    "--owner=0",
    "--group=0",
    "-cJf",
    fixture,
    "-C",
    w.dir,
    ...fs.readdirSync(w.dir),
  ]);
  process.exit();
}

if (process.argv[1] === fileURLToPath(import.meta.url))
  await record(await travelWorld(), FIXTURE, [
    addLateChildren,
    editOnDevices,
    strandEdits,
  ]);
