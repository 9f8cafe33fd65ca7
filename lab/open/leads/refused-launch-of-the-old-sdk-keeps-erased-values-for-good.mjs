// An app is killed just as it hears of an erasure. It is then put back to release 0.3, which refuses the store, and is updated again. After a sync, its file must not hold the erased values.
// CONTROL=1 leaves out the launch of 0.3.
import crypto from "node:crypto";
import fs from "node:fs";
import { pathToFileURL } from "node:url";
import {
  CONTROL,
  S,
  cluster,
  create,
  file,
  finish,
  launch,
  limit,
  must,
  show,
  sleep,
  whole,
} from "./lib/world.mjs";
limit(100);
const env = process.env,
  OLD = must(env.SHAPESHIFT_03, "SHAPESHIFT_03 must name a built checkout of release 0.3"),
  SECRET = "THE-CUSTOMERS-NAME",
  token = whole("ana");
const c = await cluster([
  `  - create: jobs
    fields: {customer: string, notes: string}`,
]);
for (let k = 0; k < 3; k++)
  await c.post(
    1,
    Array.from({ length: 200 }, (_, i) =>
      create("jobs", `job-${k}-${i}`, {
        customer: k === 1 && i === 7 ? SECRET : "other",
        notes: crypto.randomBytes(300).toString("base64"),
      }),
    ),
  );
await sleep(3000);
const tablet = await c.device(token, 1);
await sleep(1000);
await tablet.db.close();
const stored = () =>
    ["", "-wal"]
      .map((end) =>
        fs.existsSync(tablet.file + end) ? fs.readFileSync(tablet.file + end, "latin1") : "",
      )
      .join(),
  count = () => stored().split(SECRET).length - 1;
must(count(), "the name never reached the tablet");
const app = async (root, body) => {
  const at = (f) => show(pathToFileURL(`${root}/js/client/dist/${f}.js`).href);
  const run = launch(process.execPath, [
    file(
      "app.mjs",
      `import { open } from ${at("index")}; import { sqlite } from ${at("storage/sqlite")}; import { schema } from ${show(pathToFileURL(await c.schemaFile(1)).href)};
    const db = await open({ url: ${show(c.nodes[0].url)}, schema, spaces: [${show(S)}], token: ${show(token)}, storage: sqlite(${show(tablet.file)}), connect: false }).catch((e) => (console.log(e.code), process.exit()));
    const jobs = db.space(${show(S)}).jobs, die = () => process.kill(process.pid, "SIGKILL"); ${body}`,
    ),
  ]);
  return (await run.ended, run.said.trim());
};
{
  const r = await c.cli("erase", "record", S, "jobs", "job-1-7", "--version", 1);
  must(r.ok, r.said);
}
await app(
  process.cwd(),
  `db.connect(); const look = () => (jobs.get("job-1-7") ? setImmediate(look) : die()); look();`,
);
console.log(`After the kill, the file has the name ${count()} times.`);
if (!CONTROL) console.log(`Release 0.3 says: ${await app(OLD, "process.exit()")}`);
for (let i = 0; i < 2; i++) {
  await tablet.launch();
  await tablet.sync();
  await sleep(1500);
}
const shown = tablet.s.jobs.get("job-1-7");
await tablet.db.close();
finish(
  !count() && !shown,
  "no erased value in the tablet's file after it has synced",
  `${count()} copies in the file, and the job ${shown ? "shows" : "does not show"}`,
);
