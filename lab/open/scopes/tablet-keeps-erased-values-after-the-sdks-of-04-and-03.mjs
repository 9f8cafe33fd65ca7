// An app with the SDK of release 0.4 is killed just as it hears of an erasure. It is put back to release 0.3, which refuses the store, and is then given today's SDK.
// After a sync, its file still holds the erased name. CONTROL=1 leaves out the launch of 0.3. Written by a model.
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { openApp, rootOf, sync } from "./lib/earlier-sdk.mjs";
import * as w from "./lib/releases.mjs";
w.limit(100);
const NAME = "THE-CUSTOMERS-NAME",
  STORE = `${w.dir}/app.db`,
  token = w.whole("ana"),
  c = await w.cluster(["  - {create: jobs, fields: {customer: string, notes: string}}"]),
  copies = () =>
    [STORE, `${STORE}-wal`]
      .filter(fs.existsSync)
      .map((file) => fs.readFileSync(file, "latin1"))
      .join()
      .split(NAME).length - 1;
const job = (i) =>
  w.create("jobs", `j${i}`, {
    customer: i === 207 ? NAME : "other",
    notes: randomBytes(300).toString("base64"),
  });
for (const first of [0, 200, 400])
  await c.post(
    1,
    Array.from({ length: 200 }, (_, i) => job(first + i)),
  );
await w.sleep(3000); // so that the jobs are folded, and come as chunks
const first = await openApp(rootOf("04"), c, token);
await sync(first);
await first.close();
w.must(copies(), "the name never reached the tablet");
const erased = await c.cli("erase", "record", w.S, "jobs", "j207", "--version", 1);
w.must(erased.ok, erased.said);

/** Runs an app as a process of its own, and returns what it printed. */
async function app(release, body) {
  const dist = `${rootOf(release)}/js/client/dist`,
    options = { url: c.nodes[0].url, spaces: [w.S], token, connect: false },
    source = `import { open } from "${dist}/index.js";
      import { sqlite } from "${dist}/storage/sqlite.js";
      import { schema } from "${await c.schemaFile(1)}";
      const db = await open({ ...${w.show(options)}, schema, storage: sqlite("${STORE}") });
      ${body}`,
    run = w.launch(process.execPath, [w.file("app.mjs", source)]);
  await run.ended;
  return run.said;
}
await app(
  "04",
  `db.connect();
      const look = () => (db.space("${w.S}").jobs.get("j207") ? setImmediate(look) : process.kill(process.pid, "SIGKILL"));
      look();`,
);
w.must(copies(), "the app was killed only after its sweep");
if (!w.CONTROL) await app("03", "process.exit();");
for (let launches = 0; launches < 2; launches++) {
  const db = await openApp(process.cwd(), c, token);
  await sync(db);
  await w.until(3000, () => !copies());
  w.must(!db.space(w.S).jobs.get("j207"), "the erased job still shows");
  await db.close();
}
w.finish(!copies(), "no erased value in the tablet's file", `${copies()} copies of the name`);
