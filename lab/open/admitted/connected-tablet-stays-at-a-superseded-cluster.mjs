// Written by a model. The app's only URL comes to name a restored cluster, as a change in DNS would, and the old cluster runs on. A tablet that is connected
// stays there, and is told that its edits are applied. Those beyond 4 MiB are lost once the old cluster is off. CONTROL=1 breaks its connection at the cut-over.
import crypto from "node:crypto";
import { A, CONTROL, fine, finish, must, proxy, sleep, start, until } from "./lib/world.mjs";

const old = await start(["{create: jobs, fields: {notes: string}}"]),
  name = await proxy(old.port),
  ana = await old.device("ana", 1, [A], { url: name.url });
must(await ana.trySync(), "the tablet did not sync");
const backup = await old.backup(),
  fresh = await start([]);
fine(await fresh.cli("restore", backup, "--since", old.url));
if (CONTROL) name.point(fresh.port);
else name.to = fresh.port;
await sleep(2000);
const ids = Array.from({ length: 60 }, (_, i) => `job-${i}`);
for (const id of ids)
  await ana.s.jobs.create({ id, notes: crypto.randomBytes(90_000).toString("base64") });
must((await ana.trySync()) && !ana.db.rejected.length, "the edits were not acknowledged");
await old.kill();
must(
  (await until(40_000, () => ana.db.details.restores)) && (await ana.trySync()),
  "the tablet did not reach the new cluster",
);
const lost = (await Promise.all(ids.map((id) => fresh.record("jobs", id)))).filter(
  (job) => !job,
).length;
finish(
  !lost,
  "all 60 acknowledged jobs in the cluster that the app's URL names",
  `${lost} that are lost, and ${ana.db.rejected.length} entries on the tablet`,
);
