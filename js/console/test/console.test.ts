// Fernhollow's incident, handled from the console. Each test goes on from the one before.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { Locator, Page } from "@shapeshift-sync/browser";
import { afterAll, afterEach, beforeAll, expect, test } from "vitest";
import { INCIDENT } from "../../client/test/support/schemas.js";
import { RECORD, setStage, SPACE, workADay, type Stage } from "./stage.js";

const [BAD, AMENDED, SECOND_TRY] = ["006-bad", "006-amended", "007-second-try"].map((name) =>
  join(INCIDENT, `${name}.yaml`),
);
const PATIENTLY = { timeout: 60_000 };

let stage: Stage;
let page: Page;

beforeAll(async () => {
  stage = await setStage();
  page = stage.page;
  await workADay(stage);
});
afterEach(() => expect(stage.complaints.splice(0)).toEqual([]));
afterAll(() => stage.strike());

const region = (name: string) => page.getByRole("region", { name, exact: true });
const button = (name: string) => page.getByRole("button", { name, exact: true });
const dialog = () => page.getByRole("dialog");
const tab = (name: string) => page.getByRole("tab", { name }).click();
const pick = (file: string) => page.locator("input[type=file]").setInputFiles(file);
const textOf = async (part: Locator) => (await part.allInnerTexts()).join(" ").replace(/\s+/g, " ");
const shows = (part: Locator, text: string | RegExp) =>
  expect.poll(() => textOf(part), PATIENTLY).toMatch(text);

/** Goes to an address, and waits until the page that was there has gone. */
const visit = (address: string) =>
  page.evaluate(
    (hash) =>
      new Promise((resolve) => {
        addEventListener("hashchange", () => resolve(null), { once: true });
        if (location.hash === hash) dispatchEvent(new Event("hashchange"));
        else location.hash = hash;
      }),
    `#/${address}`,
  );

const visitRecord = (id: string) =>
  visit(
    `spaces/record?space=${SPACE}&collection=inspections&id=${encodeURIComponent(id)}&version=5`,
  );

async function signIn(token: string) {
  await page.getByLabel("Admin token").fill(token);
  await button("Sign in").click();
}

async function confirm(action: string) {
  await button(action).click();
  await dialog().waitFor({ state: "detached" });
}

test("only an admin's token gets in", async () => {
  await page.goto(stage.cluster.urls[1]);
  expect(new URL(page.url()).pathname).toBe("/console/");
  await signIn("letmein");
  await page.getByRole("alert").waitFor();
  await signIn(await stage.sign("ana", "--write", SPACE));
  await shows(page.getByRole("alert"), "needs the scope");
  await stage.picture("sign-in");
  await signIn(stage.admin);
  await shows(region("Devices by version"), /v3 1 v1 2/);
});

test.each([
  [
    "convert: inspections.title, to: {n: int}, up: int(title), down: string(n)",
    "fails on 12 of 12 real values",
  ],
  ["embed: inspections, into: sites.visits, parent: title", "will not show 12 real records"],
])("a check of every record judges all its pages together: %s", async (step, finding) => {
  // The six records fit on one page, which is served twice.
  await page.route("**/catalog/check", async (route) => {
    const { after, ...postData } = route.request().postDataJSON();
    const report = await (await route.fetch({ postData })).json();
    await route.fulfill({ json: { ...report, complete: !!after, next: after ? null : "more" } });
  });
  await visit("preview");
  const steps = `[{create: sites, fields: {name: string}}, {${step}}]`;
  await page.getByLabel("Migration file").fill(`version: 6\nsteps: ${steps}\n`);
  await button("Check every record").click();
  await shows(region("Version 6"), "Tried on all 12 records");
  await page.unroute("**/catalog/check");
  expect(await textOf(page.getByRole("main"))).toContain(finding);
});

test("a migration is previewed on real records, and then published", async () => {
  await visit("preview");
  await page
    .getByLabel("Migration file")
    .fill("version: 6\nsteps:\n  - remove: inspections.nothing\n");
  await button("Check a sample").click();
  await shows(page.getByRole("alert"), "nothing");

  await pick(BAD);
  await page.getByText("Nothing is checked yet").waitFor();
  await button("Check every record").click();
  await shows(region("Version 6"), "Tried on all 6 records. 1 value cannot be translated");
  await shows(region("depth_cm → depth_m"), "depth_cm 120 depth_m 12 depth_cm 120");
  await stage.picture("preview", 1170);

  await button("Publish…").click();
  expect((await stage.api("catalog")).head).toBe(5);
  await confirm("Publish version 6");
  await shows(region("Version tree"), "Version 6 head");
});

test("a space shows its rejections, conflicts and untranslated values", async () => {
  await visit("spaces");
  await page.getByRole("link", { name: SPACE }).click();
  await shows(page.getByRole("tabpanel"), "Foss Bank pump 7");
  await stage.picture("space");
  await tab("Rejections");
  await shows(page.getByRole("tabpanel"), /v3 ben 3 invalid .*priority.* priority urgent/);
  await tab("Conflicts");
  await shows(
    page.getByRole("tabpanel"),
    /ben .*notes Weep at the flange Keep v1 ana .*notes Resealed/,
  );
  await stage.picture("conflicts");
  await tab("Untranslated");
  await shows(page.getByRole("tabpanel"), /kirkgate-9 lat .*by the old oak/);
  await page.getByRole("link", { name: "kirkgate-9" }).first().click();
  await shows(region("In every version"), "lat untranslated");
});

test("the edit that keeps a side has no cursor, which a restore would outdate", async () => {
  await visit(`spaces/space?space=${SPACE}&version=5`);
  await tab("Conflicts");
  const verdicts = [{ status: "applied" }];
  await page.route("**/edits", (route) => route.fulfill({ json: { verdicts } }), { times: 1 });
  const request = page.waitForRequest("**/edits");
  await page.getByRole("button", { name: "Keep" }).first().click();
  const keep = { conflict: expect.any(String), side: "lost" };
  expect((await request).postDataJSON().edits).toEqual([
    { seq: 1, version: expect.any(Number), keep },
  ]);
});

test("a record is found by its text in any space, and says why an edit was overwritten", async () => {
  await visit("spaces");
  await page.getByRole("link", { name: "Find a record" }).click();
  await page.getByLabel("An id, or text in any field").fill("bank PUMP");
  await page.keyboard.press("Enter");
  await shows(region("Records"), /1 found in .*title Foss Bank pump 7/);
  await stage.picture("find");
  await page.getByRole("link", { name: RECORD }).click();
  await shows(region("History"), /overwritten .*had not seen .*Weep at the flange .*Resealed/);

  await visit(`spaces/space?space=${SPACE}&version=5`);
  await page.getByLabel("Search for text").fill("no such text");
  await page.keyboard.press("Enter");
  await shows(page.getByRole("tabpanel"), "No inspections match");
});

test("a rollback says what it touches, and does nothing until it is confirmed", async () => {
  await stage.device("gus", 6, "Sluice 3");
  await stage.write("cleo", 6, { op: "update", id: RECORD, set: { depth_m: 1.5, risk: 40 } });
  await visitRecord(RECORD);
  await shows(region("In every version"), /depth_cm 15 depth_m 1.5/);
  await expect
    .poll(
      async () => (await stage.api("admin/catalog/impact?version=6")).versions[0].devices,
      PATIENTLY,
    )
    .toBe(1);

  await visit("versions?version=6");
  await button("Roll back").click();
  await shows(dialog(), /Edits written 2 Devices 1 .*inspections.risk \(1 value\)/);
  await button("Cancel").click();
  expect((await stage.api("catalog")).revision).toBe(6);

  await button("Roll back").click();
  await page.getByLabel("Amend its lenses too").check();
  await pick(SECOND_TRY);
  await dialog().getByRole("alert").waitFor();
  expect(await button("Roll back version 6").isDisabled()).toBe(true);
  await pick(AMENDED);
  await shows(dialog(), /depth_m 24 .*depth_m 2.4/);
  await stage.picture("rollback");
  await confirm("Roll back version 6");
  await shows(region("Version tree"), /Version 6 withdrawn amended .* Version 5 head/);
  await tab("Edits to review");
  await shows(page.getByRole("tabpanel"), /cleo .*depth_m 1.5/);
  await stage.picture("review");
});

test("a second try forks the tree, and an old version is retired", async () => {
  await visit("preview");
  await pick(SECOND_TRY);
  await button("Check a sample").click();
  await button("Publish…").click();
  await confirm("Publish version 7");
  await shows(region("Version 7"), "Parent v5");

  await region("Version tree").getByRole("link", { name: "Version 1" }).click();
  await region("Version 1").getByRole("button", { name: "Retire" }).click();
  await shows(dialog(), "Devices shut out 2");
  await stage.picture("retire");
  await confirm("Retire version 1");
  await shows(region("Version tree"), /Version 7 head .* Version 1 retired .* 2 devices/);
  await visit("versions?version=6");
  await shows(region("Version 6"), /As amended .*depth_cm \/ 100.0/);
});

test("a record stands side by side in every version, above its history as written", async () => {
  await visitRecord(RECORD);
  const lineage = (text: string) =>
    region("In every version").getByRole("row").filter({ hasText: text });
  await shows(lineage("depth_cm"), `${"depth_cm 150 ".repeat(5)}depth_m 1.5 depth_mm 1500`);
  await shows(
    lineage("address"),
    /^ ?address 9 Foss Bank, York, YO31 7PL .*site.street 9 Foss Bank/,
  );
  await shows(lineage("risk"), `${"– ".repeat(5)}risk 40 risk 40`);
  await shows(region("History"), /v6 cleo .*depth_m 1.5 risk 40 depth_cm 150/);
  await stage.picture("record", 1210);
  await page.getByLabel("Read at").selectOption("7");
  await shows(region("History"), "depth_mm 1500");
});

test("an amendment that loses data needs a second yes", async () => {
  await visit("versions?version=7");
  await button("Amend").click();
  const lossy = readFileSync(SECOND_TRY, "utf8").replace("depth_cm * 10.0", "0.0");
  await dialog().getByLabel("Migration file").fill(lossy);
  const consent = page.getByLabel("The loss of data is intended");
  await consent.waitFor();
  expect(await button("Amend version 7").isDisabled()).toBe(true);
  await consent.check();
  await confirm("Amend version 7");
  await shows(region("Version tree"), "Version 7 head amended");
});

test("what devices write is only ever text", async () => {
  const hostile = `<img src=x onerror="alert(1)">/?#%&`;
  await stage.write("mal", 5, { op: "create", id: hostile, set: { title: hostile } });
  await visit(`spaces/space?space=${SPACE}`);
  await page.getByRole("link", { name: hostile }).click();
  await shows(region("In every version"), `title ${hostile}`);
  await shows(region("History"), `title ${hostile}`);
  expect(await page.locator("main img").count()).toBe(0);

  const injection = page.evaluate((html) => void (document.body.innerHTML = html), hostile);
  await expect(injection).rejects.toThrow("TrustedHTML");
  stage.complaints.length = 0;
});

test("one press keeps either side of a conflict, or brings back a deleted record", async () => {
  const read = (id: string) => stage.api(`spaces/${SPACE}/records/inspections/${id}?version=5`);
  const rowWith = (text: string) => page.getByRole("row").filter({ hasText: text });
  const { head } = await stage.api(`spaces/${SPACE}/log`);
  await stage.write("ben", 3, { op: "update", id: "kirkgate-9", set: { notes: "Seized" } });
  await stage.write("cleo", 5, { op: "delete", id: "kirkgate-9" }, head);
  await stage.write("cleo", 5, { op: "delete", id: "standedge-2" });
  await stage.write("ben", 3, { op: "update", id: "standedge-2", set: { notes: "Flooded" } }, head);

  await visit(`spaces/space?space=${SPACE}&version=5&tab=Deleted`);
  await shows(page.getByRole("tabpanel"), /kirkgate-9 Restore .*standedge-2 Restore/);
  await tab("Conflicts");
  await shows(rowWith("Seized"), /v3 ben .*notes Seized Restore v5 cleo .*delete/);
  await rowWith("Weep at the flange").getByRole("button").first().click();
  await rowWith("Seized").getByRole("button", { name: "Restore" }).click();
  await shows(page.getByRole("tabpanel"), /Kept.*Restored/);
  expect(await page.getByRole("tabpanel").getByRole("row").getByRole("button").count()).toBe(0);
  // A program is told at once that its record is deleted, so its edit is among the rejections.
  await tab("Rejections");
  await rowWith("Flooded").getByRole("button").click();
  await shows(rowWith("Flooded"), "Applied again");
  const records = await Promise.all([RECORD, "kirkgate-9", "standedge-2"].map(read));
  expect(records.map(({ notes }) => notes)).toEqual(["Weep at the flange", "Seized", "Flooded"]);
});

test("a conflict offers only what is left to do, and no press claims what it did not do", async () => {
  const rowWith = (text: string) => page.getByRole("row").filter({ hasText: text });
  const conflicts = `spaces/space?space=${SPACE}&version=5&tab=Conflicts`;
  const note = (notes: string) => ({ op: "update", id: "standedge-2", set: { notes } });
  const { head } = await stage.api(`spaces/${SPACE}/log`);
  await stage.write("ben", 3, note("Drained"));
  await stage.write("cleo", 5, note("Dry"), head);
  await visit(conflicts);
  await shows(rowWith("Drained"), /Keep.*Keep/);
  expect(await rowWith("Weep at the flange").count()).toBe(0);

  // Another operator keeps the other side while this page is open.
  const [{ conflict }] = (await stage.api(`spaces/${SPACE}/conflicts?version=5`)).conflicts;
  const edits = [{ seq: 1, keep: { conflict, side: "won" } }];
  await stage.api(`spaces/${SPACE}/edits`, { version: 5, writer: "operator", edits });
  await rowWith("Drained").getByRole("button").first().click();
  await shows(rowWith("Drained"), /other side/);
  const job = await stage.api(`spaces/${SPACE}/records/inspections/standedge-2?version=5`);
  expect(job.notes).toBe("Dry");

  // Another operator applies the edit, and the record is deleted again, while this page is open.
  await stage.write("cleo", 5, { op: "create", id: "weir-1", set: { title: "Weir" } });
  await stage.write("cleo", 5, { op: "delete", id: "weir-1" });
  await stage.write("ben", 3, { op: "update", id: "weir-1", set: { notes: "Silted" } });
  await visit(`spaces/space?space=${SPACE}&version=5&tab=Rejections`);
  await shows(rowWith("Silted"), "Restore and apply");
  const { position } = (await stage.api(`spaces/${SPACE}/rejections`)).rejections.at(-1);
  const apply = `admin/spaces/${SPACE}/rejections/${position}/apply`;
  await expect(stage.api(apply, { restore: false })).rejects.toThrow("rejected again");
  await stage.api(apply, { restore: true });
  await stage.write("cleo", 5, { op: "delete", id: "weir-1" });
  await rowWith("Silted").getByRole("button").click();
  await shows(rowWith("Silted"), /Already applied at #\d+ Nothing was changed now/);

  // The try that failed is not listed as a second rejection, and a phone shows all of the first.
  await page.setViewportSize({ width: 360, height: 740 });
  await visit(`spaces/space?space=${SPACE}&version=5&tab=Rejections`);
  await shows(rowWith("Silted"), "Already applied");
  expect(await rowWith("Silted").count()).toBe(1);
  const fits = (all: Element[]) => all.every((each) => each.scrollWidth <= each.clientWidth);
  expect(await page.locator("html, .scroll").evaluateAll(fits)).toBe(true);
  await page.setViewportSize({ width: 1440, height: 900 });
});

test("a search finds deleted records, and says when it is cut short", async () => {
  await visit("spaces/find?text=weir-1%20");
  await shows(region("Records"), /1 found in .*weir-1 .*deleted Restore/);
  await button("Restore").click();
  await shows(region("Records"), "Restored");

  const ops = Array.from({ length: 150 }, (_, i) => {
    return { op: "create", collection: "inspections", id: `s${i}`, set: { title: "Standpipe" } };
  });
  await stage.api("spaces/south:crew-1/edits", {
    version: 5,
    writer: "office",
    edits: [{ seq: 1, ops }],
  });
  await visit("spaces/find?text=standpipe");
  await shows(region("Records"), "More than 100 match");
  expect(await page.locator("tbody tr").count()).toBe(100);
});

test("a record that has moved links to its new space", async () => {
  await stage.api(`spaces/${SPACE}/records/inspections/weir-1/move?version=5`, {
    to: "south:crew-1",
  });
  await visitRecord("weir-1");
  await page.getByRole("link", { name: "Open it in south:crew-1" }).click();
  await shows(region("In every version"), "title Weir");
});

test("a device on a retired version is not called accepted", async () => {
  await visit("versions?version=1");
  await tab("Devices");
  await shows(page.getByRole("tabpanel"), /refused.*refused/);
  expect(await textOf(page.getByRole("tabpanel"))).not.toContain("accepted");
});

test("a subject's devices say why they are not syncing", async () => {
  const device = await stage.device("ivy", 5, "Meter 2");
  await visit("devices");
  const lookUp = async () => {
    await page.getByLabel("Subject").fill("ivy");
    await page.getByLabel("Subject").press("Enter");
    await page.getByText(/Last connected|No device of this subject/).waitFor();
    return textOf(page.locator("main"));
  };
  await expect
    .poll(lookUp, PATIENTLY)
    .toMatch(/v5 js.* synced .* Last synced just now .* Pending edits 0/);
  await stage.api("admin/tokens/revoke", { subject: "ivy" });
  await expect.poll(lookUp, PATIENTLY).toContain("it has been revoked");
  device.create().catch(() => {}); // it gets no verdict
  await expect
    .poll(lookUp, PATIENTLY)
    .toMatch(/refused .* it has been revoked.* unverified .* Pending edits 1 the oldest/);
  await stage.picture("devices");
});

test("the plots show edits as they happen", async () => {
  await visit("overview");
  const device = await stage.device("hal", 5, "Meter 8");
  const afterAnEdit = async () => {
    await device.create();
    return textOf(page.locator(".plots"));
  };
  await expect
    .poll(afterAnEdit, PATIENTLY)
    .toMatch(/Edits a second [1-9].* Ack latency [\d.K]+ ?ms/);
  expect(await region("Edits a second").locator("path.line").count()).toBeGreaterThan(0);
});

test("a failure is shown, and can be tried again", async () => {
  await page.route("**/v1/catalog", (route) => route.abort(), { times: 1 });
  await visitRecord("nobody");
  await shows(page.getByRole("alert"), "does not answer");
  await button("Try again").click();
  await shows(page.locator("main"), "No version shows this record");
});

// The test's cluster is small, so the browser is given the answers that a large one would send.
test("18,000 spaces, 128 shards and 30 nodes fit", async () => {
  const spaces = Array.from({ length: 18_000 }, (_, i) => ({
    name: `north:crew-${i}`,
    shard: i % 128,
    head: i,
    records: 5000,
  }));
  await page.route("**/v1/admin/spaces?*", (route) => {
    const first = !route.request().url().includes("after=");
    const json = first
      ? { spaces: spaces.slice(0, 10_000), next: "north:crew-9999" }
      : { spaces: spaces.slice(10_000), next: null };
    return route.fulfill({ json });
  });
  await visit("spaces");
  await region("18,000 spaces").waitFor();
  expect(await page.locator("tbody tr").count()).toBe(100);
  await page.getByLabel("Find a space").fill("crew-17999");
  await shows(region("1 space"), "north:crew-17999");

  const nodes = Array.from({ length: 30 }, (_, i) => ({
    address: `10.0.0.${i + 1}:7500`,
    url: "",
    zone: "",
    live: true,
    replicas: 13,
    leaders: 4,
  }));
  const placement = Array.from({ length: 128 }, (_, shard) => {
    const replicas = [0, 10, 20].map((i) => ({
      address: nodes[(shard + i) % 30].address,
      voter: true,
      current: true,
    }));
    return { shard, leader: replicas[0].address, replicas };
  });
  const json = {
    shards: 128,
    replicas: 3,
    settled: true,
    nodes,
    placement,
    directory: placement[0],
  };
  await page.route("**/v1/admin/cluster", (route) => route.fulfill({ json }));
  await visit("cluster");
  await shows(page.locator(".stats"), "30 of 30 Shards with a leader 128 of 128");
  expect(await page.locator(".map .leader").count()).toBe(128);
  expect(await page.evaluate(() => document.documentElement.scrollWidth <= innerWidth)).toBe(true);
  await stage.picture("large-cluster");
  await page.unrouteAll();
});

test("a photo is shown once it has arrived", async () => {
  const gif = Buffer.from("R0lGODlhAQABAAAAACH5BAEKAAEALAAAAAABAAEAAAICTAEAOw==", "base64");
  const hash = createHash("sha256").update(gif).digest("hex");
  const set = { title: `sha256:${hash}:${gif.length}:image/gif` };
  await stage.write("ana", 5, { op: "create", id: "pictured", set });
  await visitRecord("pictured");
  const file = page.locator(".value.file").first();
  await file.getByRole("button", { name: "image/gif, 37 bytes" }).click();
  await shows(file, "not arrived yet");
  await fetch(`${stage.cluster.url}/v1/spaces/${SPACE}/files/${hash}/upload`, {
    method: "POST",
    headers: { Authorization: `Bearer ${stage.admin}` },
    body: gif,
  });
  await file.getByRole("button").click();
  const width = () => file.locator("img").evaluate((img: HTMLImageElement) => img.naturalWidth);
  await expect.poll(width, PATIENTLY).toBe(1);
});

test("rules are tried on recent edits, and then published", async () => {
  await visit("rules");
  await page
    .getByLabel("Rules file")
    .fill(
      `version: 5\nrules: [{name: chiefs, collection: inspections, allow: 'auth.role == "chief"'}]`,
    );
  await button("Try on recent edits").click();
  await shows(region("chiefs"), /^chiefs [1-9]\d* depending on a claim/);
  await page
    .getByLabel("Rules file")
    .fill("version: 5\nrules: [{name: shallow, collection: inspections, valid: depth_cm < 200.0}]");
  await button("Try on recent edits").click();
  await shows(region("shallow"), /refused.* ben .*standedge-2/);
  await button("Publish…").click();
  await confirm("Publish these rules");
  await shows(region("In force"), "shallow inspections create, update fits");
  await stage.picture("rules");
});

test("the cluster page notices a node die", async () => {
  await visit("cluster");
  await shows(page.locator(".stats"), "Nodes up 3 of 3 Shards with a leader 2 of 2");
  stage.cluster.kill(2);
  await shows(page.locator(".stats"), "Nodes up 2 of 3 Shards with a leader 2 of 2");
  await shows(region("Nodes"), "down");
  await stage.picture("node-down");
});

test("the cluster page claims no health while its own node is silent", async () => {
  await page.route("**/v1/admin/cluster", (route) => route.abort());
  await shows(page.locator(".stats"), /^State Unknown/);
  const link = region("Ask another node").getByRole("link", { name: stage.cluster.urls[0] });
  expect(await link.getAttribute("href")).toBe(`${stage.cluster.urls[0]}/console/#/cluster`);
  await page.unrouteAll();
  await shows(page.locator(".stats"), "Nodes up 2 of 3");
});

test("the cluster page does not wait for the catalog", async () => {
  await page.route("**/v1/catalog", () => {});
  await visit("cluster");
  await region("Nodes").waitFor();
});

test("the theme follows the system until it is switched, and signing out forgets the token", async () => {
  const background = () =>
    page.evaluate(() => getComputedStyle(document.documentElement).backgroundColor);
  const light = await background();
  await page.emulateMedia({ colorScheme: "dark" });
  expect(await background()).not.toBe(light);
  await button("Switch theme").click();
  await button("Sign out").click();
  await page.reload();
  await page.getByLabel("Admin token").waitFor();
  expect(await background()).toBe(light);
});
