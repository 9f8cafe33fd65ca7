// Items and records of release 0.1 that could be taken for others, with two backups and two devices.
// Run this file from the root of a built checkout of that release to record it again.
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { sleep } from "../released/drive.mjs";
import { A, B, record, STUCK, tour, visit } from "./travels.mjs";
import { add, newWorld, op, recordAt } from "./world.mjs";

export const FIXTURE = fileURLToPath(
  new URL("testdata/lookalikes.tar.xz", import.meta.url),
);

export async function lookalikeWorld() {
  const w = await newWorld();
  w.story.devices = {
    tom: { version: 4, spaces: [A] },
    cy: { version: 3, spaces: [B] },
  };
  return w;
}

/** @param {string} id @param {string[]} kinds Those of its readings. */
const job = (id, ...kinds) =>
  op("create", id, {
    title: id,
    bolts: 0,
    readings: kinds.map((kind) => ({ kind, unit: "bar" })),
  });

/** Between two backups, three jobs move. One is erased, one is changed, and the third's successor is erased. */
async function moveBetweenBackups(w) {
  const ids = ["erased", "changed", "succeeded"];
  await w.write(
    "office",
    A,
    3,
    ids.map((id) => job(id)),
  );
  await w.write("office", STUCK, 3, [job("erased")]);
  w.command("backup", w.at("backups/monday"));
  for (const id of ids) await tour(w, id, A, B);
  await w.write("office", A, 3, [
    op("create", "succeeded", { title: "successor" }),
  ]);
  await w.must(recordAt(A, "succeeded", "/erase"), { body: {} });
  await w.must(recordAt(B, "erased", "/erase"), { body: {} });
  await w.online("cy", (db) =>
    db.space(B).inspections.update("changed", { title: "Cy's" }),
  );
  w.command("backup", w.at("backups/tuesday"));
}

async function editOffline(w) {
  w.offline(
    "gen",
    "--migrations",
    w.at("migrations"),
    "--out",
    w.at("schemas/v4.mjs"),
  );
  await w.write("office", A, 3, [
    job("valves", "Valve 1", "Valve 2"),
    job("giver", "Gas", "Water"),
    job("taker"),
    job("visited"),
  ]);
  await w.online("tom");
  await tour(w, "visited", A, B);
  await w.launch("tom", (db) =>
    db
      .space(A)
      .visits.create({ id: "unheard", inspection_id: "visited", who: "Tom" }),
  );
  // The server applies that edit, and the device does not hear so.
  const unsent = fs.readFileSync(w.at("devices/tom.db"));
  await w.online("tom");
  fs.writeFileSync(w.at("devices/tom.db"), unsent);
  const gas = await w.launch("tom", async (db) => {
    const { readings, visits } = db.space(A);
    const [valve, gas] = ["Valve 1", "Gas"].map(
      (kind) => readings.list({ where: { kind } })[0].id,
    );
    await visits.update("unheard", { minutes: 30 });
    await readings.update(valve, { value: 7 });
    await readings.update(gas, { inspection_id: "taker" });
    return gas;
  });
  await w.write("office", A, 4, [
    { op: "delete", collection: "readings", id: gas },
  ]);
}

/** Ana's edit follows its job, and waits for a quarantine. */
async function strandChild(w) {
  await w.write("office", A, 3, [job("parent")]);
  const seen = (await w.http(recordAt(A, "parent"))).cursor;
  await tour(w, "parent", A, STUCK);
  w.command("space", "quarantine", STUCK);
  const edit = [
    add("parent", 1),
    visit("create", "unborn", { inspection_id: "parent", who: "Ana" }),
  ];
  w.send("ana", A, 4, [edit], { seen }).catch(() => {});
  await sleep(2000); // nothing shows that it is on its way
}

if (process.argv[1] === fileURLToPath(import.meta.url))
  await record(await lookalikeWorld(), FIXTURE, [
    moveBetweenBackups,
    editOffline,
    strandChild,
  ]);
