// Firefox keeps each large value in a file of its own. These tests take all such files away.

import { once } from "node:events";
import { readdirSync, renameSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { describe, expect, onTestFinished, test } from "vitest";
import { chunks, QUEUE } from "../../src/store/layout.js";
import { scratchDir, SPACE } from "../support/device.js";
import { inBrowser, start } from "./browsers.js";

/** Returns what some statements return. `toggleFiles` takes the files away or puts them back, and `raw` does without the SDK. */
async function inFirefox(statements: string) {
  const profile = scratchDir();
  const mover = createServer((_, response) => {
    for (const name of readdirSync(profile, { recursive: true, encoding: "utf8" })) {
      const [, file, isAway] = /^(.*http\+.*\.files\/\d+)(\.away)?$/.exec(name) ?? [];
      if (file) renameSync(join(profile, name), join(profile, isAway ? file : `${file}.away`));
    }
    response.end();
  }).listen(0, "127.0.0.1");
  onTestFinished(() => void mover.close());
  await once(mover, "listening");
  const program = `
    import { openDB } from "idb";
    import { encrypted } from "../../src/storage/encrypted.js";
    import { indexeddb } from "../../src/storage/indexeddb.js";
    const large = new Uint8Array(2 << 20).map(() => Math.random() * 256);
    const toggleFiles = () => fetch("http://127.0.0.1:${(mover.address() as AddressInfo).port}", { mode: "no-cors" });
    indexeddb().open().then(async (storage) => {
      const raw = await openDB("shapeshift");
      ${statements}
    }).catch(String).then((failures) => fetch("/report", { method: "POST", body: JSON.stringify({ failures }) }));`;
  const visit = (url: string) =>
    start("firefox-esr", "--headless", "--no-remote", "--profile", profile, url);
  return (await inBrowser(null, visit, program)).failures;
}

describe.runIf(process.env.ENGINES?.includes("firefox"))("in Firefox", () => {
  test.each(["plain", "encrypted"])("a store that is %s has no file to lose", async (kind) => {
    const found = await inFirefox(`
      if (${kind === "encrypted"}) storage = await encrypted(indexeddb(), new Uint8Array(32)).open();
      const values = [large, large.subarray(0, 9), { text: large.join("€") }, { lists: Array.from({ length: 21_000 }, () => []) }];
      const rows = values.map((value, i) => ["${QUEUE}", String(i), value]);
      await storage.commit((await storage.load()).revision, rows);
      await toggleFiles();
      return (await storage.load()).rows.map((row) => JSON.stringify(row) === JSON.stringify(rows[row[1]]));`);
    expect(found).toEqual([true, true, true, true]);
  });

  test("the lost file of records that were stored whole takes no other row with it", async () => {
    const found = await inFirefox(`
      const key = ["${chunks(SPACE)}", ""];
      await storage.commit(0, [["a", "", {}], ["z", "", {}]]);
      await raw.put("rows", [...key, large], key);
      await toggleFiles();
      const values = (await storage.load()).rows.map(([, , value]) => value.length ?? value);
      return [...values, await storage.commit(1, [[...key, undefined]])];`);
    expect(found).toEqual([{}, { unreadable: true }, {}, 1]);
  });

  test("that of an edit that was stored whole is reported, since the fault may pass", async () => {
    const found = await inFirefox(`
      const key = ["${QUEUE}", "1"];
      await storage.commit(0, [["a", "", {}]]);
      await raw.put("rows", [...key, { large }], key);
      await toggleFiles();
      return storage.load().catch(({ message }) => message);`);
    expect(found).toContain("may be damaged");
  });

  test("a value that fails as if its file were lost can be read again later", async () => {
    const found = await inFirefox(`
      const read = () => raw.get("rows", "key").then(({ length }) => length, ({ name }) => name);
      await raw.put("rows", large, "key");
      return [await toggleFiles().then(read), await toggleFiles().then(read)];`);
    expect(found).toEqual(["UnknownError", 2 << 20]);
  });
});
