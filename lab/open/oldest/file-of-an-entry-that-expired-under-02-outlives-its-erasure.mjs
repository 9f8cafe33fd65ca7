// Under release 0.2, a job's photo is removed from its list, and expires, with a retention of 2 s and 1,000 later deletes. The log is trimmed, and the node
// is upgraded. The job is then erased, and the photo's file is still served. CONTROL=1 runs today's release throughout. Written by a model.
import crypto from "node:crypto";
import {
  A,
  CONTROL,
  TODAY,
  begin,
  create,
  finish,
  must,
  rootOf,
  sleep,
  until,
} from "./lib/releases.mjs";

const settings = ["--retention", "2s", "--log-bytes", 65536],
  n = await begin(
    CONTROL ? TODAY : rootOf("02"),
    "{title: string, photos: {type: list, of: {image: file}}}",
    settings,
  ),
  bytes = Buffer.from("Mrs Lee's kitchen"),
  route = `files/${crypto.createHash("sha256").update(bytes).digest("hex")}`,
  { ref } = await n.ask(A, `${route}/upload?type=text/plain`, bytes),
  remove = (collection, id) => ({ op: "delete", collection, id }),
  status = async () => (await n.call(A, route)).status;
await n.edit(A, create("jobs", "j", { photos: [{ id: "p", image: ref }] }));
// A tablet that has seen the photo stays away, so its file is not collected as unused.
await n.app("ana", CONTROL ? TODAY : rootOf("02"), A);
await n.edit(A, remove("jobs.photos", "p"));
for (let batch = 0; batch < 11; batch++) {
  const ids = Array.from({ length: 100 }, (_, i) => `k${batch}-${i}`);
  await n.edit(
    A,
    ids.map((id) => create("jobs", id, {})),
  );
  await n.edit(
    A,
    ids.map((id) => remove("jobs", id)),
  );
}
for (let i = 0; i < 25; i++, await sleep(1000))
  await n.edit(
    A,
    create("jobs", `busy${i}`, { title: crypto.randomBytes(100_000).toString("hex") }),
  );
settings.splice(0, 2);
await n.upgrade(TODAY);
must((await status()) === 200, "the file was collected before the erasure");
await n.ask(A, "records/jobs/j/erase?version=1", {});
finish(
  await until(20_000, async () => (await status()) !== 200),
  "the erased job's file to go",
  `the status ${await status()}`,
);
