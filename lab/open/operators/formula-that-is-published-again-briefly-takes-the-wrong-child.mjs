// A restore loses Ana's photo and Bo's later one, and the version that makes a job's first photo its cover. Bo returns before Ana, and that version is
// then published again. For a moment the cover is Bo's. With CONTROL=1 Ana returns first. Written by a model.
import { restorable } from "./lib/restores.mjs";
import { CONTROL, finish, must, until } from "./lib/world.mjs";

const SPACE = "north:depot",
  COVER = "  - {add: jobs.cover, type: string, from: photos.caption.first()}\n";
const w = await restorable({
  steps:
    "  - {create: jobs, fields: {title: string}}\n  - {create: photos, fields: {caption: string, job: {type: ref, to: jobs, on_delete: cascade}}}\n",
});
await w.c.create(SPACE, "j", { title: "Valve" });
const ana = await w.device("ana", [SPACE]),
  bo = await w.device("bo", [SPACE]);
await w.backup();
await w.c.publish(2, COVER);
for (const [name, device] of Object.entries({ ana, bo }))
  await w.applied(
    device,
    device.db.space(SPACE).photos.create({ id: name, caption: name, job: "j" }),
  );
await w.restore();
await w.sync(...(CONTROL ? [ana, bo] : [bo, ana]));
const covers = new Set(),
  read = async () => {
    const cover = (await w.c.get(SPACE, "j", { version: 2 })).json?.cover;
    if (cover) covers.add(cover);
    return cover === "ana";
  },
  [isRight] = await Promise.all([until(20000, read, 5), w.c.publish(2, COVER)]);
must("the cover never became Ana's", isRight);
finish(
  covers.size === 1,
  `expected only ana's photo as the cover; it was ${[...covers].join(", then ")}`,
);
