// The console, on versions that split, join and extract collections.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { launchBrowser } from "@shapeshift-sync/browser";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "../../client/test/support/cluster.js";
import { complaintsOf, SPACE } from "./stage.js";

const CLINIC = join(import.meta.dirname, "../../client/test/clinic");

test("lists and opens the records of every kind of collection", async () => {
  const [cluster, browser] = await Promise.all([
    startCluster("--migrations", CLINIC),
    launchBrowser(),
  ]);
  onTestFinished(() => browser.close().then(cluster.stop));
  const ops = Object.entries({
    patients: { kind: "child", name: "Ada", status: 77 },
    emails: { who: "Bo" },
    visits: { ward: "East", day: "2027-03-01", scans: [{ url: "chest.png" }] },
  }).map(([collection, set]) => ({ op: "create", collection, id: "x", set }));
  const body = JSON.stringify({ version: 1, writer: "office", edits: [{ seq: 1, ops }] });
  await fetch(`${cluster.url}/v1/spaces/${SPACE}/edits`, { method: "POST", body });

  const page = await browser.newPage();
  const complaints = complaintsOf(page);
  const shown = {
    children: "Ada",
    downloads: "77",
    contacts: "Bo",
    rounds: "East",
    scans: "chest",
  };
  for (const [collection, text] of Object.entries(shown)) {
    const query = `space=${SPACE}&version=2&collection=${collection}`;
    await page.goto(`${cluster.url}/console/?${collection}#/spaces/space?${query}`);
    const row = page.getByRole("row").filter({ hasText: text });
    await row.getByRole("link").first().click();
    await page.waitForURL(/spaces\/record/);
    await page.getByRole("heading", { name: "History" }).waitFor();
    await page.getByText(text).first().waitFor();
  }
  expect(complaints).toEqual([]);
});

test("keeps a side of a union's conflict in its own record, and not in another with that id", async () => {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
  const steps = [
    "{create: calls, fields: {note: string}}, {create: visits, fields: {note: string}}",
    "{union: [calls, visits], into: meetings, by: kind}",
  ];
  for (const [i, step] of steps.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  const [cluster, browser] = await Promise.all([
    startCluster("--migrations", dir),
    launchBrowser(),
  ]);
  onTestFinished(async () => {
    await browser.close().then(cluster.stop);
    rmSync(dir, { recursive: true });
  });
  const post = (writer: string, ...ops: object[]) =>
    fetch(`${cluster.url}/v1/spaces/${SPACE}/edits`, {
      method: "POST",
      body: JSON.stringify({ version: 1, writer, edits: [{ seq: 1, seen: "0", ops }] }),
    });
  const create = (collection: string, note: string) => {
    return { op: "create", collection, id: "x", set: { note } };
  };
  await post("ana", create("visits", "Buns"), create("calls", "Tea"));
  await post("bo", create("visits", "Cakes"));

  const page = await browser.newPage();
  const query = `space=${SPACE}&version=2&collection=meetings&id=x`;
  await page.goto(`${cluster.url}/console/#/spaces/record?${query}`);
  await page.getByRole("row").filter({ hasText: "Buns" }).filter({ hasText: "Cakes" }).waitFor();
  await page.getByRole("button", { name: "Keep" }).first().click();
  await page.getByText("Kept", { exact: true }).waitFor();
  const noteIn = async (collection: string) => {
    const url = `${cluster.url}/v1/spaces/${SPACE}/records/${collection}/x?version=1`;
    return (await (await fetch(url)).json()).note;
  };
  expect([await noteIn("visits"), await noteIn("calls")]).toEqual(["Buns", "Tea"]);
});

test.each([
  [1, 0, "5 High St, York, LS2"],
  [1, 1, "5 High St, Bath, LS2"],
  [2, 0, "5 High St, York, LS2"],
  [2, 1, "5 High St, Bath, LS2"],
])("at version %d, to keep side %d leaves a part that had merged", async (version, side, want) => {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
  const steps = [
    "{create: sites, fields: {address: string}}",
    '{split: sites.address, into: [street, city, postcode], separator: ", "}',
  ];
  for (const [i, step] of steps.entries())
    writeFileSync(join(dir, `00${i + 1}.yaml`), `{version: ${i + 1}, steps: [${step}]}`);
  const [cluster, browser] = await Promise.all([
    startCluster("--migrations", dir),
    launchBrowser(),
  ]);
  onTestFinished(async () => {
    await browser.close().then(cluster.stop);
    rmSync(dir, { recursive: true });
  });
  const url = `${cluster.url}/v1/spaces/${SPACE}`;
  const base = { address: "5 High St, Leeds, LS1" };
  const post = (writer: string, version: number, op: object, seen = "1") => {
    const edits = [{ seq: 1, seen, ops: [{ collection: "sites", id: "x", ...op }] }];
    return fetch(`${url}/edits`, {
      method: "POST",
      body: JSON.stringify({ version, writer, edits }),
    });
  };
  await post("office", 1, { op: "create", set: base });
  await post("ana", 1, { op: "update", set: { address: "5 High St, York, LS1" }, base });
  await post("cy", 2, { op: "update", set: { postcode: "LS2" }, base: { postcode: "LS1" } });
  await post("bo", 1, { op: "update", set: { address: "5 High St, Hull, LS1" }, base });
  // To keep the winner must not undo later work.
  if (side === 1) await post("di", 2, { op: "update", set: { city: "Bath" } }, "4");

  const page = await browser.newPage();
  await page.goto(
    `${cluster.url}/console/#/spaces/space?space=${SPACE}&version=${version}&tab=Conflicts`,
  );
  await page.getByRole("button", { name: "Keep" }).nth(side).click();
  const result = await page.getByText(/^Kept$|^Settled/).textContent();
  expect(result).toMatch(side === 0 ? /^Kept$/ : /later work stays.*Bath/);
  const record = await fetch(`${url}/records/sites/x?version=1`);
  expect(await record.json()).toMatchObject({ address: want });
});

test("a search shows where a quotation mark matches, in spaces named in any case", async () => {
  const [cluster, browser] = await Promise.all([
    startCluster("--migrations", CLINIC),
    launchBrowser(),
  ]);
  onTestFinished(() => browser.close().then(cluster.stop));
  const ops = [{ op: "create", collection: "visits", id: "x", set: { ward: 'The "East" wing' } }];
  const body = JSON.stringify({ version: 1, writer: "office", edits: [{ seq: 1, ops }] });
  await fetch(`${cluster.url}/v1/spaces/${SPACE}/edits`, { method: "POST", body });
  const page = await browser.newPage();
  await page.goto(`${cluster.url}/console/#/spaces/find?version=1&text=east"+wing&within=North`);
  await page.getByText("1 found in 1 of 1 space").waitFor({ timeout: 60_000 });
  expect(await page.locator("tbody").innerText()).toContain("wing");
});
