// Version 2 is the cookbook's "A field becomes child rows". A user's facility is Leeds. After the backup Bo, on version 2, adds a former posting,
// and Ana, on version 1, then enters "York". That leaves three postings. The cluster is restored, and Ana reconnects first. The posting in
// Leeds is then gone, with a conflict. docs/backups.md: devices "may reconnect in either order".
// With CONTROL=1 Bo reconnects first. Written by a model.
import { restorable } from "./lib/restores.mjs";
import { CONTROL, finish } from "./lib/world.mjs";

const SPACE = "north:depot";
const w = await restorable({ steps: "  - create: jobs\n    fields: {facility: string}\n" });
await w.c.publish(
  2,
  `  - convert: jobs.facility
    to: {postings: {type: array, of: {facility: string, current: bool}}}
    down: postings.filter(p, p.?current.orValue(false)).map(p, p.facility).first()
    up: >
      cel.bind(all, was.postings == null ? [] : was.postings,
        all.map(p, p.with({"current": p.facility == facility})) +
        (all.exists(p, p.facility == facility) ? [] : [{"facility": facility, "current": true}]))
  - {extract: jobs.postings, parent: user, key: facility}
`,
);
await w.c.create(SPACE, "j", { facility: "Leeds" });
const ana = await w.device("ana", [SPACE]);
const bo = await w.device("bo", [SPACE], undefined, { version: 2 });
const { postings } = bo.db.space(SPACE);
await w.backup();
await w.applied(bo, postings.create({ user: "j", facility: "Hull", current: false }));
await w.sync(ana);
await w.applied(ana, ana.jobs(SPACE).update("j", { facility: "York" }));
await w.sync(bo);
const expected = JSON.stringify(postings.list());

await w.restore();
await w.sync(...(CONTROL ? [bo, ana] : [ana, bo]));
await w.settle();
const got = JSON.stringify(postings.list());
finish(got === expected, `expected the postings ${expected}; they are ${got}`);
