// Under release 0.4, Ana attaches a manual that the space already has, so she sends no bytes. A broken rule holds her edit until after the upgrade.
// It is then applied, and her colleague Bo, who holds a part, is refused the file. CONTROL=1 mends the rule before the upgrade. Written by a model.
import { openApp, rootOf } from "./lib/earlier-sdk.mjs";
import * as w from "./lib/files.mjs";
const BY_CREW = "scopes:\n  - {collection: jobs, match: [{record: crew, token: auth.crew}]}\n",
  BROKEN = "rules:\n  - {name: broken, collection: jobs, on: update, allow: 'int(after.crew) > 0'}",
  MANUAL = "The manual";
w.release.program = `${rootOf("04")}/bin/shapeshift`;
const c = await w.yard(
  "  - {create: jobs, fields: {crew: string, manual: file}}",
  BY_CREW + BROKEN,
);
await c.post(1, [
  w.create("jobs", "other", { crew: "blue", manual: await c.upload(MANUAL) }),
  w.create("jobs", "j", { crew: "red" }),
]);
const ana = await openApp(rootOf("04"), c, w.token("ana", { crew: "red" }));
ana.connect();
await ana.synced();
const manual = await ana.files.add(new Blob([MANUAL], { type: "text/plain" }));
await ana.space(w.S).jobs.update("j", { manual });
await ana.synced();
await ana.files.uploaded();
w.must(ana.rejected[0]?.code === "rule_undecided", "her edit was not held");
if (!w.CONTROL) {
  await c.upgrade();
  await w.sleep(12000); // so that the cluster has taken up the new protocol
}
await c.rules(1, BY_CREW);
w.must(
  await w.until(30000, async () => (await c.get(1, "jobs", "j")).manual),
  "her edit was not released",
);
if (w.CONTROL) await c.upgrade();
await ana.synced();
const bo = await c.device(w.token("bo", { crew: "red" }), 1);
bo.db.connect();
await w.until(5000, async () => (await w.fetched(bo, manual)) === MANUAL);
const text = await w.fetched(bo, manual);
w.finish(text === MANUAL, "the manual of Bo's own job", text);
