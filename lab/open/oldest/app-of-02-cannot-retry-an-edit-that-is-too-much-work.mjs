// Offline, Ana changes a merged text 40 times in one edit, and the office makes that text a megabyte long. Her edit is rejected as too much work.
// The SDK of 0.2 retries it whole, so it is rejected again. CONTROL=1 gives her today's SDK, which retries its ops one by one. Written by a model.
import {
  A,
  CONTROL,
  TODAY,
  begin,
  create,
  finish,
  must,
  rootOf,
  show,
  update,
} from "./lib/releases.mjs";

const sdk = CONTROL ? TODAY : rootOf("02"),
  n = await begin(TODAY, "{notes: {type: string, merge: text}}"),
  words = Array.from({ length: 40 }, (_, i) => `w${i}`);
await n.edit(A, create("jobs", "j", { notes: "Seal" }));
await n.app("ana", sdk, A, async (db) => {
  db.disconnect();
  await db.transact(A, ({ jobs }) => {
    for (const i of words.keys())
      jobs.update("j", { notes: ["Seal", ...words.slice(0, i + 1)].join(" ") });
  });
});
await n.edit(A, update("jobs", "j", { notes: `${"x".repeat(1_000_000)} Seal` }));
const codes = await n.app("ana", sdk, A, async (db) => {
  must(db.rejected[0]?.code === "too_large", "her edit was not too much work");
  await db.rejected[0].retry();
  await db.synced();
  return db.rejected.map(({ code }) => code);
});
const { notes } = await n.ask(A, "records/jobs/j?version=1");
finish(notes.endsWith(words.join(" ")), "her retry to be applied", `the rejections ${show(codes)}`);
