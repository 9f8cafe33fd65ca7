// One launch of an app on the SDK. apps_test.go has its input, what it prints, and the same on the Go client.
import { text } from "node:stream/consumers";
import { open } from "../../js/client/dist/index.js";
import { sqlite } from "../../js/client/dist/storage/sqlite.js";

const { store, schema, space, url, edits } = JSON.parse(
  await text(process.stdin),
);
const db = await open({
  url,
  schema,
  storage: sqlite(store),
  spaces: [space],
  connect: false,
});
const { jobs } = db.space(space);
for (const [id, set] of Object.entries(edits ?? {})) {
  await (jobs.get(id) ? jobs.update(id, set) : jobs.create({ id, ...set }));
}
let refusal = "";
if (url) {
  db.connect();
  await db.synced().catch((error) => {
    if (error.code !== "upgrade_required") throw error;
    refusal = error.message;
  });
}
const lost = db.conflicts.map(({ id, fields }) => `${id} ${fields}`).toSorted();
console.log(JSON.stringify({ jobs: jobs.list(), conflicts: lost, refusal }));
await db.close();
