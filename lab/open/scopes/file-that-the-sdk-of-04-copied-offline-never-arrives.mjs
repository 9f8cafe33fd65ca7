// Ana's app has the SDK of release 0.4. Offline, she copies the reference of a drawing that she has never opened to a job in another space.
// The drawing's own job goes to Bo before she syncs. Her edit is applied, but the file never reaches that space. CONTROL=1 gives her today's SDK. Written by a model.
import { openApp, rootOf, sync } from "./lib/earlier-sdk.mjs";
import * as w from "./lib/files.mjs";
const OTHER = "north:other",
  spaces = [w.S, OTHER],
  c = await w.yard("  - {create: jobs, fields: {assignee: string, drawing: file}}");
await c.post(1, w.create("jobs", "j", { assignee: "ana", drawing: await c.upload("The drawing") }));
const token = w.token("ana", { spaces: { write_part: spaces } }),
  ana = await openApp(w.CONTROL ? process.cwd() : rootOf("04"), c, token, { spaces });
await sync(ana);
const { drawing } = ana.space(w.S).jobs.get("j");
await ana.space(OTHER).jobs.create({ id: "k", assignee: "ana", drawing });
await c.post(1, w.update("jobs", "j", { assignee: "bo" }));
ana.connect();
await ana.synced();
w.must(await c.get(1, "jobs", "k", w.admin, OTHER), "her edit was not applied");
const upload = await w.within(
    15000,
    ana.files.uploaded().then(
      () => "done",
      (e) => e.code,
    ),
  ),
  office = await c.device(w.whole("sue"), 1, { spaces: [OTHER] });
office.db.connect();
const text = await w.fetched(office, drawing);
w.finish(
  text === "The drawing",
  "the drawing in the other space",
  `${text}, and her upload ended as ${upload}`,
);
