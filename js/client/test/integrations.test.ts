// The optional imports: the tools for an app's own tests, TanStack DB, and React Native's events.

import {
  BasicIndex,
  count,
  createCollection,
  createLiveQueryCollection,
  eq,
  ilike,
} from "@tanstack/db";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { reconnectOnChange } from "../src/react-native.js";
import { shapeshiftCollectionOptions } from "../src/tanstack.js";
import { startServer } from "../src/testing/index.js";
import { launch, SPACE } from "./support/device.js";
import { BINARY, fernhollow, INCIDENT, MIGRATIONS } from "./support/schemas.js";
import { scripted } from "./support/script.js";

async function start() {
  const server = await startServer({ migrations: MIGRATIONS, spaces: [SPACE], binary: BINARY });
  onTestFinished(() => server.stop());
  return server;
}

test("an app's test takes a device offline, upgrades it there, and brings it back", async () => {
  const server = await start();
  const [old, current] = [await server.device(fernhollow(1)), await server.device(fernhollow(5))];
  const { inspections } = current.db.space(SPACE);
  await inspections.create({ id: "a", title: "Valve" });
  await server.sync();

  old.goOffline();
  await old.db.space(SPACE).inspections.update("a", { address: "4 Mill Lane, York, YO1" });
  await server.command("migrate", "publish", join(INCIDENT, "006-bad.yaml"));
  const upgraded = await old.relaunch(fernhollow(6));
  await server.sync();
  expect([inspections.get("a").site.city, upgraded.db.pending.length]).toEqual([null, 1]);

  upgraded.goOnline();
  await server.sync();
  expect(inspections.get("a").site.city).toBe("York");
});

test("a server that cannot start says why", async () => {
  await expect(startServer({ migrations: MIGRATIONS, binary: "absent" })).rejects.toThrow("ENOENT");
  await expect(startServer({ migrations: "absent", binary: BINARY })).rejects.toThrow("absent");
});

test("TanStack DB clears a field that a draft deletes, and copies a row", async () => {
  const { inspections } = await launch(1);
  await inspections.create({ id: "a", title: "Valve", notes: "Gas" });
  const rows = createCollection(shapeshiftCollectionOptions(inspections));
  await rows.preload();
  await rows.update("a", (draft: any) => void delete draft.notes).isPersisted.promise;
  await rows.insert({ ...rows.get("a"), id: "b" }).isPersisted.promise;
  expect(inspections.list()).toMatchObject([{ notes: null }, { id: "b", title: "Valve" }]);
});

test("TanStack DB joins, counts and searches live, and its writes are edits", async () => {
  const server = await start();
  const [ana, bo] = [await server.device(fernhollow(5)), await server.device(fernhollow(1))];
  const [anas, bos] = [ana.db.space(SPACE), bo.db.space(SPACE)];
  const inspections = createCollection(shapeshiftCollectionOptions(anas.inspections));
  inspections.createIndex((row: any) => row.id, { indexType: BasicIndex });
  const photos = createCollection(shapeshiftCollectionOptions(anas.photos));
  const valves = createLiveQueryCollection((q) =>
    q
      .from({ i: inspections })
      .innerJoin({ p: photos }, ({ i, p }: any) => eq(i.id, p.inspection_id))
      .where(({ i }: any) => ilike(i.title, "%valve%"))
      .groupBy(({ i }: any) => i.title)
      .select(({ i, p }: any) => ({ title: i.title, photos: count(p.id) })),
  );
  await valves.preload();

  await bos.inspections.create({ id: "a", title: "Valve", photos: [{ url: "1" }, { url: "2" }] });
  await bos.inspections.create({ id: "b", title: "Pump", photos: [{ url: "3" }] });
  await server.sync();
  expect(valves.toArray).toMatchObject([{ title: "Valve", photos: 2 }]);

  ana.goOffline();
  await inspections.update("b", (draft: any) => {
    draft.title = "Gate valve";
    draft.site.city = "York";
  }).isPersisted.promise;
  await photos.insert({ id: "new", inspection_id: "b", url: "4" }).isPersisted.promise;
  await inspections.delete("a").isPersisted.promise;
  await expect(inspections.insert({ id: "c" }).isPersisted.promise).rejects.toThrow("required");
  expect(valves.toArray).toMatchObject([{ title: "Gate valve", photos: 2 }]);
  expect([inspections.size, ana.db.pending.length]).toEqual([1, 3]);

  ana.goOnline();
  await server.sync();
  expect(bos.inspections.list()).toMatchObject([{ title: "Gate valve", photos: [{}, {}] }]);
});

test("a device connects afresh in the foreground and on a new network, unless told not to", async () => {
  const server = scripted();
  const { db } = await launch(1, server.options);
  let setState!: (state: string) => void;
  let setNetwork!: (state: object) => void;
  const subscription = { remove() {} };
  reconnectOnChange(db, {
    AppState: { addEventListener: (_, listener) => ((setState = listener), subscription) },
    addNetworkStateListener: (listener) => ((setNetwork = listener), subscription),
  });
  let line = await server.accept();
  const reconnects = async (event: () => void) => {
    event();
    const { closed } = line;
    if (closed) line = await server.accept();
    return closed;
  };
  const wifi = { type: "WIFI", isConnected: true };
  expect(await reconnects(() => ["inactive", "active"].forEach(setState))).toBe(false);
  expect(await reconnects(() => ["background", "inactive", "active"].forEach(setState))).toBe(true);
  expect(await reconnects(() => setNetwork(wifi))).toBe(true);
  expect(await reconnects(() => setNetwork(wifi))).toBe(false);
  expect(await reconnects(() => setNetwork({ ...wifi, type: "CELLULAR" }))).toBe(true);

  db.disconnect();
  setNetwork(wifi);
  expect(db.status).toBe("offline");
});
