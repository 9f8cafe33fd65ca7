// Written by a model. A rule refuses Ana's edit, and an admin named Root applies it once the rule is gone. The record's history names only Ana.
// CONTROL=1 has Root make that change as an edit of her own.
import { A, CONTROL, create, fine, finish, must, start, token, update } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {price: int}}"]),
  root = token("root-admin", [], { scope: "shapeshift:admin" }),
  change = update("jobs", "j", { price: 500 });
await n.edit(1, create("jobs", "j", { price: 1 }));
fine(
  await n.rules({
    version: 1,
    rules: [{ name: "cheap", collection: "jobs", valid: "price < 100" }],
  }),
);
must(
  (await n.tryEdit(1, change, A, { writer: "ana", who: token("ana") })).status === "rejected",
  "the edit was not refused",
);
fine(await n.rules({ version: 1, rules: [] }));
if (CONTROL) await n.edit(1, change, A, { writer: "console", who: root });
else
  fine(
    await n.call(
      `/v1/admin/spaces/${A}/rejections/${(await n.rejections())[0].position}/apply`,
      {},
      root,
    ),
  );
must((await n.record("jobs", "j")).price === 500, "the edit was not applied");
const { text } = fine(await n.get("records/jobs/j/history", 1));
finish(
  text.includes("root-admin"),
  "a history that names the admin",
  `one that names ${[...new Set(text.match(/(?<="subject":")[^"]+/g))]}`,
);
