// After a backup, Ana attaches a manual that the space has already, on a job of another crew. A restore loses her edit and her upload, and her tablet
// no longer has the bytes. Her edit returns, but Bo, who has the same part, is refused the manual. With CONTROL=1 her tablet keeps them.
// Written by a model.
import crypto from "node:crypto";
import { A, CONTROL, create, fine, finish, must, sleep, start, token } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {crew: string, manual: file}}"]),
  bytes = Buffer.from("The pump's manual"),
  hash = crypto.createHash("sha256").update(bytes).digest("hex"),
  files = `/v1/spaces/${A}/files/${hash}`,
  member = (user) => token(user, { write_part: [A] }, { crew: "red" });
fine(
  await n.rules({
    version: 1,
    scopes: [{ collection: "jobs", match: [{ record: "crew", token: "auth.crew" }] }],
  }),
);
const { ref } = fine(await n.call(`${files}/upload?type=text/plain`, bytes)).json;
await n.edit(1, [
  create("jobs", "theirs", { crew: "blue", manual: ref }),
  create("jobs", "j", { crew: "red" }),
]);
const ana = await n.device("ana", 1, [A], {
    token: member("ana"),
    ...(!CONTROL && { fileCacheBytes: 1 }),
  }),
  backup = await n.backup(),
  upload = async () => {
    must(await ana.trySync(), "Ana's tablet did not sync");
    const ending = await Promise.race([
      ana.db.files.uploaded().then(
        () => "done",
        (e) => e.code,
      ),
      sleep(15_000),
    ]);
    ana.db.disconnect();
    return ending;
  },
  status = async () => (await n.call(files, undefined, member("bo"))).status;
await ana.s.jobs.update("j", {
  manual: await ana.db.files.add(new Blob([bytes], { type: "text/plain" })),
});
await upload();
must((await status()) === 200, "Bo was refused the manual before the restore");
await ana.launch();
fine(await n.restore(backup));
const ending = await upload();
must((await n.record("jobs", "j")).manual, "her edit did not return");
const last = await status();
finish(
  last === 200,
  "Bo to get the manual",
  `the status ${last}, and her upload ended as ${ending}`,
);
