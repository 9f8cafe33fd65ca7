// What a tablet says of its edits, its conflicts and its figures.

import { expect, test } from "vitest";
import { crew, start } from "./stage";
import { PATIENCE } from "./tablet";

async function signedIn() {
  const { app, visit } = await start();
  const page = await visit();
  const [ana, ben, cleo] = await crew(page);
  return { app, page, ana, ben, cleo };
}

/** An edit that Cleo made on the unpublished version 6 holds up one of version 5. */
async function heldUp() {
  const { app, page, ben, cleo } = await signedIn();
  await cleo.press("Upgrade to v6");
  await cleo.is("Held");
  await cleo.type("Notes", "Seized");
  await cleo.holds("pending", "Seized");
  await cleo.press("Back to v5");
  await cleo.shows({ Depth: "120" });
  await cleo.type("Priority", "1");
  await cleo.is("Held");
  return { app, page, ben, cleo };
}

test("a tablet that waits for an unpublished version is listed with that reason", async () => {
  const { app, cleo } = await heldUp();
  const listed = async () => (await app.command("devices", "--subject", "cleo")).stdout;
  await expect.poll(listed, PATIENCE).toMatch(/: refused.*version 5,.*behind one of version 6/s);
  await cleo.press("Set aside");
  await expect.poll(listed, PATIENCE).toContain(": synced");
});

test("an edit of an unpublished version is named as the hold-up, and can wait aside", async () => {
  const { page, ben, cleo } = await heldUp();
  const advice = cleo.screen.locator(".advice");
  expect(await advice.textContent()).toContain("an edit waits for the version 6");
  await cleo.press("Set aside");
  await ben.shows({ Priority: "1" });
  await page.getByRole("button", { name: "Ship the bad v6" }).click();
  await cleo.press("Send again");
  await ben.shows({ Notes: "Seized" });
});

test("a keep is described while it waits and when it is rejected, with no retry", async () => {
  const { ana, ben, cleo } = await signedIn();
  await ana.setOnline(false);
  await ben.type("Pressure", "61");
  await ana.type("Pressure", "62");
  await cleo.shows({ Pressure: "420.58" });
  await ana.setOnline(true);
  for (const each of [ana, ben]) await each.holds("conflict", "replaced");
  await ben.setOnline(false);
  await ben.press("Keep mine");
  expect(await ben.screen.locator(".pending").textContent()).toContain("keep one side");
  await ana.press("Keep mine");
  await ana.type("Notes", "Checked");
  await cleo.shows({ Notes: "Checked" });
  await ben.setOnline(true);
  await ben.holds("rejected", "keep one side");
  expect(await ben.screen.locator(".rejected button").allTextContents()).toEqual(["Dismiss"]);
});

test("a photo that races with a delete is described on both cards", async () => {
  const { ana, ben, cleo } = await signedIn();
  await ana.setOnline(false);
  await ana.attach("gauge");
  await ana.holds("pending", "photos");
  await cleo.press("Delete");
  await ben.screen.getByText("was deleted").waitFor();
  await ana.setOnline(true);
  for (const each of [ana, cleo])
    expect(await each.screen.locator(".conflict").textContent()).toMatch(/photos|gauge/);
});

test("a latitude keeps its digits, and a priority must be whole", async () => {
  const { page, cleo } = await signedIn();
  await cleo.type("Priority", "2.5");
  expect.soft(await page.getByRole("alert").textContent()).toContain("“2.5” is not a whole number");
  await cleo.press("Upgrade to v6");
  await cleo.type("Lat", "54.123456");
  await cleo.holds("pending", "54.123456");
  await cleo.shows({ Lat: "54.123456" });
});

test("rival corrections of one word are a conflict", async () => {
  const { ana, ben, cleo } = await signedIn();
  await ana.setOnline(false);
  await cleo.type("Notes", "Heavy weep at the outlet flange");
  await ben.shows({ Notes: "Heavy weep at the outlet flange" });
  await ana.type("Notes", "No weep at the outlet flange");
  await ana.setOnline(true);
  for (const each of [ana, cleo]) await each.holds("conflict", "Heavy weep");
});
