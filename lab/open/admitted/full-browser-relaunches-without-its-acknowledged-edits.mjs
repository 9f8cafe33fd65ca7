// K13, X2. A browser has offline edits, and its quota then shrinks below what it holds. It sends them, is closed, and is opened offline.
// It needs Chromium. CONTROL=1 leaves the quota alone.
import { browser } from "./lib/browser.mjs";
import { A, CONTROL, finish, must, show, sleep, start, token, until } from "./lib/world.mjs";

const n = await start(["{create: jobs, fields: {notes: string}}"]),
  { context, origin, tab } = await browser();
const options = { url: n.url, schema: await n.schema(1), spaces: [A], token: token("ana") };
let page = await tab(options);
await page.evaluate(async () => {
  await db.synced();
  db.disconnect();
  const text = () => crypto.getRandomValues(new Uint32Array(3000)).join("");
  for (let i = 0; i < 40; i++) await jobs.create({ id: `job-${i}`, notes: text() });
  await db.close();
});
await page.close();
await sleep(3000);
const shrink = async (page) =>
  CONTROL ||
  (await context.newCDPSession(page)).send("Storage.overrideQuotaForOrigin", {
    origin,
    quotaSize: 100_000,
  });
page = await tab({ ...options, connect: false }, shrink);
await sleep(32_000); // Chromium remembers for half a minute that there was room
await page.evaluate(() => db.connect());
must(
  await until(40_000, async () => (await n.records("jobs")).length === 40),
  "the edits were not sent",
);
await sleep(25_000); // for it to give up on every other way of making room
const look = () =>
  page.evaluate(() => ({
    jobs: jobs.count(),
    pending: db.pending.length,
    status: db.status,
    storage: db.details.storage?.kind,
    message: db.details.storage?.message,
  }));
console.log("before closing:", show(await look()));
await page.close();
page = await tab({ ...options, connect: false });
const after = await look();
await context.close();
finish(after.jobs === 40, "her 40 acknowledged jobs after the relaunch", show(after));
