// A download of many small records fills the 48 MB disk of a tablet whose store is encrypted. The app leaves that space, and then saves. With CONTROL=1 the store is
// not encrypted. It needs `unshare` and tmpfs. Written by a model.
import "../machines/lib/own-mounts.mjs";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { A, B, CONTROL, create, dir, finish, must, sdk, start, until } from "./lib/world.mjs";

const disk = `${dir}/disk`,
  n = await start(["{create: jobs, fields: {notes: string}}"]),
  [{ sqlite }, { encrypted }] = await Promise.all(["storage/sqlite", "storage/encrypted"].map(sdk));
fs.mkdirSync(disk);
execFileSync("mount", ["-t", "tmpfs", "-o", "size=48m", "tmpfs", disk]);
process.prependListener("exit", () => execFileSync("umount", ["-l", disk]));
for (let i = 0; i < 600; i++)
  await n.edit(
    1,
    Array.from({ length: 500 }, (_, k) =>
      create("jobs", `${i}-${k}`, { notes: randomBytes(100).toString("hex") }),
    ),
    B,
  );
const plain = sqlite(`${disk}/app.db`),
  ana = await n.device("ana", 1, [A, B], {
    spaces: [A],
    storage: CONTROL ? plain : encrypted(plain, randomBytes(32)),
  });
await ana.db.follow(B);
ana.db.connect();
must(await until(60_000, () => ana.db.details.storage?.kind === "full"), "the disk did not fill");
ana.db.disconnect();
const failure = await ana.db
  .leave(B)
  .then(() => ana.s.jobs.create({ notes: "Reading" }))
  .then(
    () => undefined,
    (e) => e.message,
  );
finish(!failure, "the app to leave the space and save", failure ?? "so it did");
