// Runs the conformance program on the engines that ENGINES names, and checks in Chromium what no stand-in shows.

import { launchBrowser, launchProfile } from "@shapeshift-sync/browser";
import { once } from "node:events";
import { readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { describe, expect, onTestFailed, onTestFinished, test } from "vitest";
import type { Database } from "../../src/index.js";
import { blockingProxy } from "../support/proxy.js";
import { scripts } from "../support/scripts.js";
import { startCluster } from "../support/cluster.js";
import { scratchDir, SPACE } from "../support/device.js";
import { fernhollow, generate, MIGRATIONS } from "../support/schemas.js";
import { bundle, inBrowser, miniBrowser, start } from "./browsers.js";
import { runOnHermes } from "./hermes.js";
import type { Input, Report } from "./program.js";

const EXPRESSIONS = join(import.meta.dirname, "../../../../spec/vectors/expressions");

const VISITS: Record<string, (url: string) => Promise<unknown>> = {
  async chromium(url) {
    const browser = await launchBrowser();
    onTestFinished(() => browser.close());
    await (await browser.newPage()).goto(url);
  },
  firefox: (url) => start("firefox-esr", "--headless", "--no-remote", url),
  webkit: (url) => start("xvfb-run", "--auto-servernum", miniBrowser(), url),
};

const ENGINES: Record<string, (input: Input) => Promise<Report>> = {
  chromium: (input) => inBrowser(input, VISITS.chromium),
  firefox: (input) => inBrowser(input, VISITS.firefox),
  webkit: (input) => inBrowser(input, VISITS.webkit),
  async hermes(input) {
    const script = await bundle(`
      import { storage, tell } from "./hermes-guest.js";
      import { run } from "./program.js";
      globalThis.main = (input) =>
        run(input, storage).catch((error) => ({ failures: [String(error.stack)] })).then((report) => tell("done", [report]));`);
    return runOnHermes(script, input, scratchDir());
  },
};

const RUNS = (process.env.ENGINES ?? "chromium")
  .split(",")
  .flatMap((engine) => ["allowed", "refused"].map((upgrades) => [engine, upgrades]));

test.each(RUNS)("the SDK conforms on %s, where WebSockets are %s", async (engine, upgrades) => {
  const { url, stop } = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(stop);
  const expressions = readdirSync(EXPRESSIONS)
    .filter((name) => name.endsWith(".json"))
    .flatMap((name) => JSON.parse(readFileSync(join(EXPRESSIONS, name), "utf8")));
  const schemas = { 1: fernhollow(1), 5: fernhollow(5) };
  const report = await ENGINES[engine]({
    url: upgrades === "refused" ? await blockingProxy([url]) : url,
    space: SPACE,
    schemas,
    expressions,
    lenses: scripts(),
  });
  expect(report.failures).toEqual([]);
  expect(report.checks).toBeGreaterThan(2 * expressions.length);
});

// The worker stands for a tab, and is stuck for 20 s just after it has asked for a commit.
test.runIf(process.env.ENGINES?.includes("firefox"))(
  "in Firefox, a tab that stops in the middle of a commit holds up no other",
  async () => {
    const program = `
    import { indexeddb } from "../../src/storage/indexeddb.js";
    indexeddb().open().then(async (storage) => {
      if (!globalThis.document) {
        void storage.commit(0, [["rows", "first", {}]]);
        postMessage("stopping");
        for (const end = Date.now() + 20_000; Date.now() < end; );
        return;
      }
      await new Promise((stopped) => (new Worker("/program.js").onmessage = stopped));
      const late = new Promise((resolve) => setTimeout(resolve, 15_000, ["it is held up"]));
      const failures = await Promise.race([storage.commit(1, [["rows", "second", {}]]).then(() => []), late]);
      await fetch("/report", { method: "POST", body: JSON.stringify({ failures }) });
    });`;
    const visit = (url: string) => start("firefox-esr", "--headless", "--no-remote", url);
    expect((await inBrowser(null, visit, program)).failures).toEqual([]);
  },
);

const BROWSERS = (process.env.ENGINES ?? "chromium").split(",").filter((name) => name in VISITS);

// The worker stands for a tab. It gets stuck for a minute once it has made some request, or has handed that to its own worker.
describe.each(BROWSERS)("in %s, a tab holds up no other if it stops", (browser) => {
  test.each([
    ["while it stores a file", "put", 'storage.files.put("photo", Uint8Array.of(1))'],
    ["while it reads a file", "get", 'storage.files.get("photo")'],
    ["while it lists the rows", "getAllKeys", "storage.load()"],
    ["while it reads the rows", "getAll", "storage.load()"],
  ])("%s", async (_, request, call) => {
    const program = `
    import { indexeddb } from "../../src/storage/indexeddb.js";
    function stopAfter(prototype, method, when) {
      const original = prototype[method];
      prototype[method] = function (...args) {
        if (when(args)) queueMicrotask(() => {
          postMessage("stopping");
          for (const end = Date.now() + 60_000; Date.now() < end; );
        });
        return original.apply(this, args);
      };
    }
    indexeddb().open().then(async (storage) => {
      if (!globalThis.document) {
        stopAfter(IDBObjectStore.prototype, "${request}", () => true);
        stopAfter(Worker.prototype, "postMessage", (args) => JSON.stringify(args).includes('"${request}"'));
        return ${call};
      }
      await storage.commit(0, [["rows", "first", {}]]);
      await new Promise((stopped) => (new Worker("/program.js").onmessage = stopped));
      const late = new Promise((resolve) => setTimeout(resolve, 30_000, ["it is held up"]));
      const writes = [storage.commit(1, [["rows", "second", {}]]), storage.files.put("other", Uint8Array.of(1))];
      const failures = await Promise.race([Promise.all(writes).then(() => []), late]);
      await fetch("/report", { method: "POST", body: JSON.stringify({ failures }) });
    });`;
    expect((await inBrowser(null, VISITS[browser], program)).failures).toEqual([]);
  });
});

/** Here the tab is a real one. Its write waits behind a transaction of the first tab, which ends once it has stopped. */
async function holdsUpNoOther(command: string, ...args: string[]) {
  const program = `
    import { indexeddb } from "../../src/storage/indexeddb.js";
    const sleep = (ms, value) => new Promise((resolve) => setTimeout(resolve, ms, value));
    indexeddb().open().then(async (storage) => {
      const channel = new BroadcastChannel("test");
      const hear = (word) => new Promise((heard) => (channel.onmessage = ({ data }) => data === word && heard()));
      if (location.hash) {
        const calling = setInterval(() => channel.postMessage("open"), 100);
        await hear("holding");
        clearInterval(calling);
        void storage.files.put("photo", Uint8Array.of(1));
        await sleep(500);
        channel.postMessage("stopping");
        await sleep(100);
        for (const end = Date.now() + 60_000; Date.now() < end; );
        return;
      }
      await hear("open");
      const db = await new Promise((opened) => (indexedDB.open("shapeshift").onsuccess = ({ target }) => opened(target.result)));
      const files = db.transaction("files", "readwrite").objectStore("files");
      let hasStopped = false;
      const hold = () => hasStopped || (files.get("photo").onsuccess = hold);
      hold();
      channel.postMessage("holding");
      await hear("stopping");
      hasStopped = await sleep(3000, true);
      const failures = await Promise.race([storage.files.put("other", Uint8Array.of(1)).then(() => []), sleep(15_000, ["it is held up"])]);
      await fetch("/report", { method: "POST", body: JSON.stringify({ failures }) });
    });`;
  const visit = (url: string) => start(command, ...args, url, `${url}#stops`);
  expect((await inBrowser(null, visit, program)).failures).toEqual([]);
}

test.runIf(BROWSERS.includes("firefox"))("in Firefox, a page that stops holds up no other", () =>
  holdsUpNoOther("firefox-esr", "--headless", "--no-remote"),
);

// This is a known issue.
test
  .runIf(BROWSERS.includes("webkit"))
  .fails("in WebKit, a page that stops holds up no other", () =>
    holdsUpNoOther("xvfb-run", "--auto-servernum", miniBrowser()),
  );

test.runIf(process.env.ENGINES?.includes("firefox")).each(["allows", "forbids"])(
  "in Firefox, a commit that is stale or over the quota leaves nothing, if the page %s workers",
  async (policy) => {
    const program = `
    import { indexeddb } from "../../src/storage/indexeddb.js";
    const meta = { httpEquiv: "Content-Security-Policy", content: "worker-src 'none'" };
    if (${policy === "forbids"}) document.head.append(Object.assign(document.createElement("meta"), meta));
    const noise = () => new Uint8Array(8 << 20).map(() => Math.random() * 256);
    indexeddb().open().then(async (storage) => {
      const found = [];
      for (let i = 0; i < 300; i++) await storage.commit(i, [["rows", "first", {}]]);
      for (const stale of [3, 299]) found.push(await storage.commit(stale, [["rows", "stale", {}]]));
      const writes = [["rows", "a", {}], ["rows", "large", { noise: noise() }], ["rows", "first", undefined]];
      found.push(await storage.commit(300, writes).catch(({ name }) => name));
      found.push(await storage.files.put("large", noise()).catch(({ name }) => name));
      found.push(await storage.commit(300, writes).catch(({ name }) => name));
      found.push(await storage.commit(300, [["rows", "first", {}]]).catch(({ name }) => name));
      found.push(await storage.discard([["rows", "first", undefined]], 300));
      found.push(await storage.discard([["rows", "a", undefined]], 301));
      const { revision, rows } = await storage.load();
      return [...found, revision, ...rows.map(([, key]) => key)];
    }).catch(String).then((failures) => fetch("/report", { method: "POST", body: JSON.stringify({ failures }) }));`;
    const profile = scratchDir();
    const limit = 'user_pref("dom.quotaManager.temporaryStorage.fixedLimit", 4096);';
    writeFileSync(join(profile, "user.js"), limit);
    const visit = (url: string) =>
      start("firefox-esr", "--headless", "--no-remote", "--profile", profile, url);
    const { failures } = await inBrowser(null, visit, program);
    expect(failures).toEqual([
      300,
      300,
      ...Array(3).fill("QuotaExceededError"),
      300,
      301,
      301,
      301,
      "first",
    ]);
  },
);

describe.runIf(!process.env.ENGINES)("in Chromium", () => {
  const MEDIA = join(import.meta.dirname, "../media");
  /** What `tab` leaves in the page. */
  type Globals = { db: Database };

  /** Starts a browser that keeps its storage on disk, and returns a way to open the app in a new tab. */
  async function browser(quotaSize?: number) {
    const { url, stop } = await startCluster("--migrations", MEDIA);
    onTestFinished(stop);
    const options = JSON.stringify({ url, schema: generate(1, MEDIA), spaces: [SPACE] });
    const script = await bundle(`
      import { open } from "../../src/browser.js";
      import { indexeddb } from "../../src/storage/indexeddb.js";
      globalThis.opened = open({ ...${options}, storage: indexeddb() }).then((db) => void (globalThis.db = db));`);
    const site = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
    onTestFinished(() => void site.close());
    await once(site, "listening");
    const origin = `http://127.0.0.1:${(site.address() as AddressInfo).port}`;
    const context = await launchProfile(scratchDir());
    onTestFinished(() => context.close());
    return async function tab() {
      const page = await context.newPage();
      await page.goto(origin);
      const devtools = await context.newCDPSession(page);
      if (quotaSize) await devtools.send("Storage.overrideQuotaForOrigin", { origin, quotaSize });
      await page.evaluate(`${script}; opened`);
      return page;
    };
  }

  test("photos that fill the quota are all sent, and edits can then be saved again", async () => {
    const page = await (await browser(4e6))();
    const seen = await page.evaluate(async (space) => {
      const { db } = globalThis as unknown as Globals;
      const { jobs } = db.space(space);
      await db.synced();
      db.disconnect();
      const take = async () =>
        jobs.create({ photo: await db.files.add(crypto.getRandomValues(new Uint8Array(60_000))) });
      let problem: string | undefined;
      while (!problem) await take().catch((error) => (problem = error.cause.name));
      db.connect();
      await Promise.all([db.synced(), db.files.uploaded()]);
      return [problem, await (await jobs.create({ title: "Afterwards" })).verdict];
    }, SPACE);
    expect(seen).toEqual(["QuotaExceededError", { status: "applied" }]);
  });

  test("edits that fill the quota are all sent, and more can then be saved", async () => {
    const page = await (await browser(4e6))();
    // If it runs out of time, this tells a slow machine from a device that has stopped.
    const [began, progress] = [Date.now(), [] as string[]];
    page.on("console", (line) => progress.push(`${Date.now() - began} ms: ${line.text()}`));
    onTestFailed(() => console.error(progress.slice(-20).join("\n")));
    const problem = await page.evaluate(async (space) => {
      const { db } = globalThis as unknown as Globals;
      const { jobs } = db.space(space);
      let writes = 0;
      const write = () => {
        if (++writes % 200 === 0) console.log(`${writes} writes`);
        return jobs.update("x", { title: crypto.getRandomValues(new Uint32Array(100)).join("") });
      };
      await jobs.create({ id: "x" });
      await db.synced();
      db.disconnect();
      let problem: string | undefined;
      while (!problem) await write().catch((error) => (problem = error.cause.name));
      console.log("full");
      db.connect();
      await db.synced();
      console.log("synced");
      db.disconnect();
      // One may be refused while a busy machine is still compacting.
      for (let saved = 0; saved < 300;)
        await write().then(
          () => saved++,
          () => {},
        );
      return problem;
    }, SPACE);
    expect(problem).toBe("QuotaExceededError");
  });

  test("a tab that stops in the middle of a commit holds up no other", async () => {
    const tab = await browser();
    const [stopping, other] = [await tab(), await tab()];
    for (const page of [stopping, other])
      await page.evaluate("db.synced().then(() => db.disconnect())");
    const dialog = stopping.waitForEvent("dialog");
    await stopping.evaluate((space) => {
      const { transaction } = IDBDatabase.prototype;
      IDBDatabase.prototype.transaction = function (...args) {
        if (args[1] === "readwrite" && args[0] !== "files") {
          IDBDatabase.prototype.transaction = transaction;
          queueMicrotask(() => confirm("Delete this job?"));
        }
        return transaction.apply(this, args);
      };
      const { db } = globalThis as unknown as Globals;
      setTimeout(() => db.space(space).jobs.create({ id: "first" }));
    }, SPACE);
    await dialog;
    // If the first commit is holding the rows, the browser ends it after a minute, and it is lost.
    const ids = await other.evaluate(async (space) => {
      const { jobs } = (globalThis as unknown as Globals).db.space(space);
      await jobs.create({ id: "second" });
      return jobs.list().map(({ id }) => id);
    }, SPACE);
    await (await dialog).accept();
    expect(ids).toEqual(["first", "second"]);
  });

  test("a row whose file the browser has lost takes no other with it", async () => {
    const profile = scratchDir();
    const script = await bundle(`
      import { indexeddb } from "../../src/storage/indexeddb.js";
      globalThis.opened = indexeddb().open();`);
    const site = createServer((_, response) => response.end()).listen(0, "127.0.0.1");
    onTestFinished(() => void site.close());
    await once(site, "listening");
    const context = await launchProfile(profile);
    onTestFinished(() => context.close());
    const page = await context.newPage();
    await page.goto(`http://127.0.0.1:${(site.address() as AddressInfo).port}`);
    await page.evaluate(`${script}; opened.then((storage) => storage.commit(0, [
      ["rows", "a", {}], ["rows", "b", new Uint8Array(1 << 20).map(() => Math.random() * 256)], ["rows", "c", {}],
    ]))`);
    const large = readdirSync(profile, { recursive: true, encoding: "utf8" }).filter((name) =>
      /indexeddb\.blob\/\w+\/\w+\/\w+$/.test(name),
    );
    expect(large).toHaveLength(1);
    rmSync(join(profile, large[0]));
    expect(await page.evaluate("opened.then((storage) => storage.load())")).toEqual({
      revision: 1,
      rows: [
        ["rows", "a", {}],
        ["rows", "b", { unreadable: true }],
        ["rows", "c", {}],
      ],
    });
    const repair = 'opened.then((storage) => storage.commit(1, [["rows", "b", undefined]]))';
    expect(await page.evaluate(repair)).toBe(1);
  });

  test("a tab whose database has been deleted lets a new tab sync", async () => {
    const tab = await browser();
    const old = await tab();
    await old.evaluate(async (space) => {
      const { db } = globalThis as unknown as Globals;
      await (
        await db.space(space).jobs.create({ title: "Valve" })
      ).verdict;
      await new Promise((resolve) => (indexedDB.deleteDatabase("shapeshift").onsuccess = resolve));
    }, SPACE);
    const count = await (
      await tab()
    ).evaluate(async (space) => {
      const { db } = globalThis as unknown as Globals;
      await db.synced();
      return db.space(space).jobs.count();
    }, SPACE);
    expect([count, await old.evaluate("db.details.storage.kind")]).toEqual([1, "failed"]);
  });
});
