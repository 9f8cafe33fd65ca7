// The files that the SDK keeps beside a SQLite database.

import Database from "better-sqlite3";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { sql } from "../../src/storage/sql.js";
import { sqlite } from "../../src/storage/sqlite.js";
import { scratchDir } from "../support/device.js";

test("an app may keep a FILE.lock of its own", async () => {
  const file = join(scratchDir(), "app.db");
  writeFileSync(`${file}.lock`, "4242\n");
  const storage = await sqlite(file).open();
  expect(await storage.commit(0, [["notes", "a", {}]])).toBe(0);
  await storage.close();
  expect(readFileSync(`${file}.lock`, "utf8")).toBe("4242\n");
});

test("small commits seldom test the disk for room", async () => {
  const db = new Database(join(scratchDir(), "app.db"));
  let probes = 0;
  const storage = await sql(() => ({
    query(text, parameters) {
      if (text.includes("INSERT INTO shapeshift_room")) probes++;
      const statement = db.prepare(text);
      return statement.reader ? statement.all(parameters) : (statement.run(parameters), []);
    },
    close: () => db.close(),
  })).open();
  for (let i = 0; i < 100; i++)
    await storage.commit(i, [["notes", `${i}`, { text: "x".repeat(1500) }]]);
  await storage.close();
  expect(probes).toBeGreaterThan(0);
  expect(probes).toBeLessThan(5);
});
