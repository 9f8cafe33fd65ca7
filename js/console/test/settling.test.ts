// What the console's Restore and Keep do, and what they say of it.

import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { launchBrowser } from "@shapeshift-sync/browser";
import { expect, onTestFinished, test } from "vitest";
import { startCluster } from "../../client/test/support/cluster.js";
import { picture, SPACE } from "./stage.js";

async function start() {
  const dir = mkdtempSync(join(tmpdir(), "shapeshift-"));
  writeFileSync(
    join(dir, "001.yaml"),
    "{version: 1, steps: [{create: jobs, fields: {depth: int, width: int}}]}",
  );
  const [cluster, browser] = await Promise.all([
    startCluster("--migrations", dir),
    launchBrowser(),
  ]);
  onTestFinished(async () => {
    await browser.close().then(cluster.stop);
    rmSync(dir, { recursive: true });
  });
  const space = `${cluster.url}/v1/spaces/${SPACE}`;
  const send = (writer: string, edit: object) =>
    fetch(`${space}/edits`, {
      method: "POST",
      body: JSON.stringify({ version: 1, writer, edits: [{ seq: 1, ...edit }] }),
    });
  const post = (writer: string, seen: string, op: object) =>
    send(writer, { seen, ops: [{ collection: "jobs", id: "j", ...op }] });
  await post("office", "0", { op: "create", set: { depth: 1 } });
  const page = await browser.newPage();
  return {
    page,
    send,
    post,
    open: (path: string) =>
      page.goto(`${cluster.url}/console/#/spaces/${path}&space=${SPACE}&version=1&collection=jobs`),
    conflicts: async () => (await (await fetch(`${space}/conflicts?version=1`)).json()).conflicts,
  };
}

test("a restore leaves nothing to settle", async () => {
  const { page, post, open, conflicts } = await start();
  await post("ben", "1", { op: "delete" });
  await open("space?tab=Deleted");
  await page.getByRole("button", { name: "Restore" }).click();
  await page.getByText("Restored", { exact: true }).waitFor();
  expect(await conflicts()).toEqual([]);
});

test("a side that gives way to later work is not called kept", async () => {
  const { page, post, open } = await start();
  await post("cleo", "1", { op: "update", set: { depth: 200 } });
  await post("ana", "1", { op: "update", set: { depth: 100 } });
  await post("ben", "3", { op: "update", set: { depth: 300 } });
  await open("record?id=j");
  await page.getByRole("button", { name: "Keep" }).first().click();
  expect(await page.getByText(/^Kept$|has written it since/).textContent()).toMatch(/new conflict/);
  await page.reload();
  expect(await page.getByText(/#5 (came after|gave way)/).textContent()).not.toMatch(/delete/);
});

test("a side is called kept although another field has a new conflict", async () => {
  const { page, post, open } = await start();
  await post("cleo", "1", { op: "update", set: { depth: 200 } });
  await post("ana", "1", { op: "update", set: { depth: 100 } });
  await open("record?id=j");
  await page.route("**/edits", async (route) => {
    await post("dev", "3", { op: "update", set: { width: 1 } });
    await post("eve", "3", { op: "update", set: { width: 2 } });
    await route.continue();
  });
  await page.getByRole("button", { name: "Keep" }).first().click();
  expect(await page.getByText(/^Kept$|has written it since/).textContent()).toBe("Kept");
});

test("the history names a keep, and does not offer to apply one that came too late", async () => {
  const { page, send, post, open, conflicts } = await start();
  await post("cleo", "1", { op: "update", set: { depth: 200 } });
  await post("ana", "1", { op: "update", set: { depth: 100 } });
  const [{ conflict }] = await conflicts();
  await send("dev", { keep: { conflict, side: "won" } });
  await send("eve", { keep: { conflict, side: "lost" } });
  await open("record?id=j");
  const row = (edit: string) => page.locator(".history tr", { hasText: edit }).textContent();
  expect(await row("#4")).toContain("the side that won");
  expect(await row("#5")).toMatch(/the side that lost.*rejected/);
  expect(await row("#5")).not.toContain("Apply again");
});

/** Three writers who have not heard of each other leave 101 under 102, and 102 under 103. */
async function chain() {
  const stage = await start();
  for (const depth of [101, 102, 103])
    await stage.post(`tablet-${depth}`, "1", { op: "update", set: { depth } });
  const row = (text: RegExp) =>
    stage.page.locator("tr", { hasText: text, has: stage.page.locator(".slot") });
  return {
    ...stage,
    first: row(/depth101.*depth102/),
    second: row(/^(?!.*depth101).*depth102.*depth103/),
  };
}

test.each(["record?id=j", "space?tab=Conflicts"])(
  "in %s, a winner that has since been overwritten is not called kept",
  async (path) => {
    const { open, first, second } = await chain();
    await open(path);
    await first.getByRole("button", { name: "Keep" }).last().click();
    const result = first.getByText(/^Kept$|^Settled/);
    expect(await result.textContent()).toMatch(/^Settled, but.*depth103$/);
    await second.getByRole("button", { name: "Keep" }).last().click();
    await second.getByText("Kept", { exact: true }).waitFor();
  },
);

test("a conflict says beforehand that its record holds neither side, for as long as that is so", async () => {
  const { page, open, first, second } = await chain();
  await open("record?id=j");
  const warning = first.getByText("Written since");
  expect(await warning.textContent()).toMatch(/depth103$/);
  expect(await second.textContent()).not.toContain("Written since");
  await picture(page, "chain");

  await second.getByRole("button", { name: "Keep" }).first().click();
  await warning.waitFor({ state: "detached" });
  await page.locator(".comparison", { hasText: "depth102" }).waitFor();
  await first.getByRole("button", { name: "Keep" }).last().click();
  await first.getByText("Kept", { exact: true }).waitFor();
});
