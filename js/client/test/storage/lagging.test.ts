// Commits of a catch-up do not wait for the disk. Those of the user's own work always do.

import Database from "better-sqlite3";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { sql, type SqlValue } from "../../src/storage/sql.js";
import { startCluster } from "../support/cluster.js";
import { launch, scratchDir, SPACE } from "../support/device.js";
import { MIGRATIONS } from "../support/schemas.js";

/** Returns a storage, and for each commit that has changed its rows, whether SQLite synced that and has since copied it to the file. */
function watched() {
  const commits: { hasEdit: boolean; isSynced: boolean; isCopied: boolean }[] = [];
  const db = new Database(join(scratchDir(), "tablet.db"));
  let [hasRows, hasEdit] = [false, false];
  const query = (text: string, values: SqlValue[]) => {
    const statement = db.prepare(text);
    const rows = statement.reader ? statement.all(values) : (statement.run(values), []);
    hasRows ||= text.startsWith("REPLACE INTO shapeshift_revision");
    hasEdit ||= values.some((value) =>
      /^#row \S+ \["queue".*My own(?!.*"applied")/.test(`${value}`),
    );
    if (text === "COMMIT" && hasRows) {
      const isSynced = db.pragma("main.synchronous", { simple: true }) === 2;
      commits.push({ hasEdit, isSynced, isCopied: false });
      hasRows = hasEdit = false;
    }
    if (text.includes("wal_checkpoint")) for (const commit of commits) commit.isCopied = true;
    return rows;
  };
  return { commits, storage: sql(() => ({ query, querySync: query, close: () => db.close() })) };
}

test("a save in the middle of a download is durable when it resolves, and so is the download once it is synced", async () => {
  const cluster = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(() => cluster.stop());
  const { url } = cluster;
  const crew = await launch(1, { url });
  const create = (_, i) => crew.inspections.create({ title: `${i}`, notes: `${i} `.repeat(400) });
  await Promise.all(Array.from({ length: 3000 }, create));
  await crew.db.synced();

  const { commits, storage } = watched();
  const { db, inspections } = await launch(1, { url, storage, spaces: [SPACE] });
  let saves = 0;
  for (; inspections.count() < 3000 + saves; saves++) {
    const before = commits.length;
    await inspections.create({ title: "My own" });
    const own = commits.slice(before).filter(({ hasEdit }) => hasEdit);
    expect(own).toContainEqual({ hasEdit: true, isSynced: true, isCopied: true });
    await new Promise((resolve) => setTimeout(resolve, 5));
  }
  await db.synced();
  expect(commits.some(({ isSynced }) => !isSynced)).toBe(true);
  expect(commits.filter(({ isCopied }) => !isCopied)).toEqual([]);
});

test("commits that lag are copied to the file by a sweep, and before they have filled much of the journal", async () => {
  const { commits, storage } = watched();
  const opened = await storage.open();
  const waiting = () => commits.filter(({ isCopied }) => !isCopied).length;
  let revision = 0;
  const commit = () =>
    opened.commit(
      revision++,
      [["bodies a:b", `${revision}`, new Uint8Array(200_000)]],
      false,
      true,
    );
  while (waiting() === 0) await commit();
  await opened.sweep();
  expect(waiting()).toBe(0);
  for (let i = 0; i < 30; i++) {
    await commit();
    expect(waiting()).toBeLessThan(6);
  }
  await opened.close();
});
