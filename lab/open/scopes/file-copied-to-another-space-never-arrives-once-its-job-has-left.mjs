// Offline, Ana files a report in another space, with the drawing of her job, which she has never opened. Meanwhile the job is given to Cy.
// Her report is confirmed, but her tablet may no longer fetch the drawing to upload it there. Release 0.4 (OLD=1) delivers it.
// CONTROL=1 leaves the job with her. Written by a model.
import {
  CONTROL,
  create,
  fetched,
  finish,
  must,
  S,
  show,
  token,
  update,
  whole,
  within,
  yard,
} from "./lib/files.mjs";
const REPORTS = "north:reports",
  c = await yard("  - {create: jobs, fields: {assignee: string, drawing: file}}"),
  drawing = await c.upload("The drawing");
await c.post(1, create("jobs", "j", { assignee: "ana", drawing }));
const ana = await c.device(token("ana", { spaces: { write_part: [S], write: [REPORTS] } }), 1, {
  spaces: [S, REPORTS],
});
await ana.db.space(REPORTS).jobs.create({ id: "r", drawing: ana.s.jobs.get("j").drawing });
if (!CONTROL) await c.post(1, update("jobs", "j", { assignee: "cy" }));
ana.db.connect();
await ana.db.synced();
must(
  (await c.get(1, "jobs", "r", undefined, REPORTS))?.drawing === drawing,
  "her edit was not applied",
);
const outcome = await within(
    15000,
    ana.db.files.uploaded().then(
      () => "done",
      (e) => e.code,
    ),
  ),
  reader = await c.device(whole("dee"), 1, { spaces: [REPORTS] });
reader.db.connect();
const text = await fetched(reader, drawing);
finish(
  text === "The drawing",
  "a reader of the report to get its drawing",
  `${show(text)}, and her upload is ${show(outcome)}`,
);
