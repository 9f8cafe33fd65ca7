// Text that is being typed in the Fernhollow app, when its field goes away.

import type { Page } from "@shapeshift-sync/browser";
import { expect, test } from "vitest";
import { crew, photograph, start } from "./stage";
import { PATIENCE, tablet } from "./tablet";

const TEXT = "Gas smell by the gate";

/** Ana types on one page, and stays in the field while her colleagues work on another. */
async function startTyping(label = "Notes", text = TEXT) {
  const stage = await start();
  const [dev] = await crew(await stage.visit("?tablet=Dev&version=5"), ["Dev"]);
  const page = await stage.visit("?tablet=Ana&version=1");
  const [ana] = await crew(page, ["Ana"]);
  await ana.begin(label, text);
  const erase = (space: string) =>
    stage.app.command("erase", "record", space, "inspections", "pump-7", "--version", "5");
  return { ...stage, page, ana, dev, erase };
}

const stored = (page: Page) => page.evaluate(() => JSON.stringify({ ...localStorage }));

test("text outlasts a colleague's delete and a reload, and is saved after a restore", async () => {
  const { page, ana, dev } = await startTyping();
  await dev.press("Delete");
  await ana.holds("unsaved", TEXT);
  await page.reload();
  await ana.holds("unsaved", "was deleted");
  await photograph(page, "fernhollow-unsaved");
  await ana.press("Restore it");
  await ana.press("Save it now");
  await dev.shows({ Notes: TEXT });
  await ana.holds("unsaved");
  expect(await stored(page)).not.toContain(TEXT);
});

test("text outlasts a move to a crew that its author cannot write, but not an erasure there", async () => {
  const { page, ana, dev, erase } = await startTyping();
  await dev.press("Reassign to Crew 9");
  await ana.holds("unsaved", "no longer with this crew");
  await page.reload();
  await ana.holds("unsaved", TEXT);
  await ana.setOnline(false);
  await erase("north:crew-9");
  await ana.setOnline(true);
  await ana.holds("unsaved", "was erased");
  expect(await stored(page)).not.toContain(TEXT);
});

test("text goes with an inspection that is erased as it is typed, and its author is told", async () => {
  const { page, ana, erase } = await startTyping();
  await erase("north:crew-12");
  await ana.holds("unsaved", "was erased");
  expect((await stored(page)) + (await ana.screen.textContent())).not.toMatch(/Gas smell|weep/);
});

test("a reload on a slow tablet saves what is being typed", async () => {
  const { context, page, ana, dev } = await startTyping("Location", "53.1,-1.2");
  const browser = await context.newCDPSession(page);
  await browser.send("Emulation.setCPUThrottlingRate", { rate: 4 });
  await page.reload();
  await ana.shows({ Location: "53.1,-1.2" });
  await dev.shows({ Location: "53.1,-1.2" });
  await ana.holds("unsaved");
});

test("text from a tab that was killed is saved, with a conflict if a colleague has written since", async () => {
  const { page, dev, visit } = await startTyping("Pressure", "70");
  await page.close();
  await dev.type("Pressure", "500");
  await dev.type("Site city", "Hull");
  await dev.holds("pending");
  const ana = tablet(await visit("?tablet=Ana&version=1"), "Ana");
  await ana.shows({ Pressure: "70", Address: "4 Mill Lane, Hull, YO1 7HH" });
  await dev.holds("conflict", "Your edit was overwritten");
});

test("a draft that outlives its own save repeats nothing", async () => {
  const notes = "Slight weep at the outlet flange. Gasket ordered";
  const later = "Steady weep at the outlet flange. Gasket ordered today";
  const { page, ana, dev } = await startTyping("Notes", notes);
  const before = await stored(page);
  await page.keyboard.press("Enter");
  await dev.shows({ Notes: notes });
  await dev.type("Notes", later);
  await ana.shows({ Notes: later });

  await page.evaluate((all) => void Object.assign(localStorage, JSON.parse(all)), before);
  await page.reload();
  await expect.poll(() => stored(page), PATIENCE).not.toContain("Gasket ordered");
  await ana.type("Pressure", "100");
  await dev.shows({ Pressure: "689.48", Notes: later });
  await ana.holds("conflict");
});

test("each kind of field is saved after a reload, and text that is no number is listed", async () => {
  const { visit } = await start();
  const page = await visit("?tablet=Dev&version=5");
  const [dev] = await crew(page, ["Dev"]);
  const typed = { Title: "Pump", "Site city": "Hull", Inspectors: "Ana, Dev", Priority: "3" };
  for (const [label, text] of [...Object.entries(typed), ["Title", "Pump 7"], ["Depth", "1,5"]]) {
    await dev.begin(label, text);
    await page.reload();
    if (label !== "Depth") await dev.shows({ [label]: text });
  }
  await dev.holds("unsaved", "“1,5” is not a number");
  await dev.holds("pending");
  await dev.holds("rejected");
  await dev.holds("conflict");
  await dev.shows({ ...typed, Title: "Pump 7", "Site street": "4 Mill Lane", Depth: "120" });
  await dev.press("Discard");
  await dev.holds("unsaved");
});

test("a second tab leaves text alone while it is typed, and lists it if it is another version's", async () => {
  const { page, ana, dev, visit } = await startTyping();
  const twin = tablet(await visit("?tablet=Ana&version=1"), "Ana");
  await twin.type("Pressure", "100");
  await dev.shows({ Pressure: "689.48", Notes: "Slight weep at the outlet flange" });
  await ana.begin("Notes", `${TEXT}, and a leak`);
  await page.close();
  await dev.shows({ Notes: `${TEXT}, and a leak` });

  await twin.begin("Fax", "0123");
  await twin.screen.page().close();
  await tablet(await visit("?tablet=Ana&version=5"), "Ana").holds("unsaved", "0123");
});

test("a tab that is signed out leaves the text of its user's next sign-in", async () => {
  const { page, ana, dev, visit } = await startTyping();
  const idle = tablet(await visit("?tablet=Ana&version=1"), "Ana");
  await idle.is("Synced");
  await ana.press("Sign out");
  await idle.is("Session ended");
  await ana.signIn();
  await ana.begin("Notes", "Seized");
  await page.reload();
  await dev.shows({ Notes: "Seized" });
});

test("sign-out asks before it discards text, and leaves none for the next user", async () => {
  const { page, ana, dev, visit } = await startTyping();
  await dev.press("Delete");
  await ana.holds("unsaved", TEXT);
  const other = tablet(await visit("?tablet=Ana&version=1"), "Ana");
  await other.press("Kirkgate valve 9");
  await other.begin("Notes", "Seized");

  page.once("dialog", (question) => question.dismiss());
  await ana.press("Sign out");
  await ana.holds("unsaved", TEXT);
  page.once("dialog", (question) => question.accept());
  await ana.press("Sign out");
  await ana.signIn("Ben");
  await ana.is("Synced");
  await ana.holds("unsaved");
  await other.holds("unsaved");
  await expect.poll(() => stored(page), PATIENCE).not.toMatch(/Gas smell|Seized/);
  await ana.press("Kirkgate valve 9");
  await ana.type("Pressure", "100");
  await dev.press("Kirkgate valve 9");
  await dev.shows({ Pressure: "689.48", Notes: "" });
});
