// Deleted records and idle writers expire, on real nodes whose retention is one second.

import { expect, onTestFinished, test } from "vitest";
import { memory } from "../src/storage/memory.js";
import { startCluster } from "./support/cluster.js";
import { backUp, launch, SPACE } from "./support/device.js";
import { MIGRATIONS } from "./support/schemas.js";

/** How many of a space's latest deletes never expire. */
const KEPT_DELETES = 1000;

test("a device that was away for longer than the retention repeats nothing and loses nothing", async () => {
  const cluster = await startCluster("--migrations", MIGRATIONS, "--", "--retention", "1s");
  onTestFinished(() => cluster.stop());
  const online = { url: cluster.url, spaces: [SPACE] };
  const storage = memory();
  const ana = await launch(1, { ...online, storage, connect: false });
  await ana.inspections.create({ id: "gone", title: "Valve", photos: [{ url: "1" }] });
  await ana.inspections.create({ id: "kept", title: "Pump" });
  const backup = await backUp(storage);
  ana.db.connect();
  await ana.db.synced();
  ana.db.disconnect();

  const bo = await launch(5, online);
  await bo.db.synced();
  await bo.inspections.update("kept", { title: "Renamed" });
  await bo.inspections.delete("gone");
  const others = Array.from({ length: KEPT_DELETES }, (_, i) => `${i}`);
  await Promise.all(others.map((id) => bo.inspections.create({ id, title: id })));
  await Promise.all(others.map((id) => bo.inspections.delete(id)));
  await bo.db.synced();
  const history = `${cluster.url}/v1/spaces/${SPACE}/records/inspections/gone/history?version=1`;
  while ((await fetch(history)).ok) await new Promise((resolve) => setTimeout(resolve, 100));

  await ana.inspections.update("gone", { notes: "Too late" });
  await ana.inspections.create({ id: "new", title: "Hydrant" });
  ana.db.connect();
  await ana.db.synced();
  expect(ana.db.rejected).toMatchObject([{ code: "record_missing" }]);

  const oldCopy = await launch(1, { ...online, storage: backup });
  await oldCopy.db.synced();
  await bo.db.synced();
  for (const { inspections } of [ana, bo, oldCopy]) {
    expect(inspections.list().map(({ title }) => title)).toEqual(["Renamed", "Hydrant"]);
  }
  expect(bo.photos.list()).toEqual([]);
});
