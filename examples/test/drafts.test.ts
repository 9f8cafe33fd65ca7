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

/** Ana saves her notes. `before` is what was stored until then, and `later` rewords what she added. */
async function saveNotes() {
  const notes = "Slight weep at the outlet flange. Gasket ordered";
  const later = "Steady weep at the outlet flange. Gasket fitted";
  const { page, ana, dev } = await startTyping("Notes", notes);
  const before = await stored(page);
  await page.keyboard.press("Enter");
  await dev.shows({ Notes: notes });
  return { page, ana, dev, before, later };
}

/** Puts back what was stored, as a power cut does that loses the last writes. */
async function relaunchWith(page: Page, before: string) {
  await page.evaluate((all) => void Object.assign(localStorage, JSON.parse(all)), before);
  await page.reload();
}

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

test("text that is being typed follows its inspection to another crew", async () => {
  const { ana, dev } = await startTyping();
  await dev.press("Reassign to Crew 9");
  await dev.press("Crew 9");
  await dev.shows({ Notes: TEXT });
  await ana.holds("unsaved");
});

test("stored text outlasts a move to a crew that its author cannot write, but not an erasure there", async () => {
  const { page, ana, dev, erase } = await startTyping();
  const before = await stored(page);
  await ana.type("Notes", "Slight weep at the outlet flange"); // as it was
  await dev.press("Reassign to Crew 9");
  await ana.counts("2");
  await relaunchWith(page, before);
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

test("text from a page that has gone is saved, with a conflict if a colleague has written since", async () => {
  const { page, app, ana, dev } = await startTyping("Fax", "");
  // The tab comes back offline, so that it has not heard of the colleague when it saves.
  await ana.setOnline(false);
  await ana.begin("Pressure", "70");
  await page.goto("about:blank");
  await dev.type("Pressure", "500");
  await dev.type("Site city", "Hull");
  await dev.holds("pending");
  await page.goto(`${app.url}?tablet=Ana&version=1`);
  await ana.shows({ Pressure: "70" });
  await ana.setOnline(true);
  await ana.shows({ Pressure: "70", Address: "4 Mill Lane, Hull, YO1 7HH" });
  await dev.holds("conflict", "Your edit was overwritten");
});

test("a draft that outlives its own save repeats nothing", async () => {
  const { page, ana, dev, before, later } = await saveNotes();
  await relaunchWith(page, before);
  await expect.poll(() => stored(page), PATIENCE).not.toContain("Gasket ordered");
  await dev.type("Notes", later);
  await ana.shows({ Notes: later });

  await relaunchWith(page, before);
  await ana.holds("unsaved", "has changed since");
  await ana.type("Pressure", "100");
  await dev.shows({ Pressure: "689.48", Notes: later });
  await ana.holds("conflict");
  await ana.holds("rejected");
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

test("a second tab saves nothing of what the first has saved or taken back", async () => {
  const { page, ana, dev, visit, app } = await startTyping("Location", "0");
  const twin = tablet(await visit("?tablet=Ana&version=1"), "Ana");
  await twin.is("Synced");
  for (let i = 1; i <= 20; i++) {
    await ana.type("Location", `${i}`);
    await ana.shows({ Location: `${i}` });
    await ana.begin("Fax", "Never mind");
    await ana.type("Fax", "");
  }
  await dev.shows({ Location: "20" });
  for (const kind of ["pending", "unsaved", "rejected", "conflict"] as const)
    await twin.holds(kind);
  const history = ["space", "history", "north:crew-12", "inspections", "pump-7", "--version", "1"];
  const { stdout } = await app.command(...history);
  expect(stdout).toContain("fax");
  expect(stdout).not.toContain("Never mind");
  expect(await stored(page)).not.toContain("draft");
});

test("the erasure of a field reaches its listed text, and no other", async () => {
  const { page, app, visit } = await startTyping("Fax", "01904 7731");
  const other = await visit("?tablet=Ana&version=1");
  await tablet(other, "Ana").begin("Notes", TEXT);
  const upgraded = await visit("?tablet=Ana&version=5");
  const ana = tablet(upgraded, "Ana");
  await ana.setOnline(false);
  await Promise.all([page, other].map((each) => each.goto("about:blank")));
  await expect.poll(() => ana.screen.locator(".unsaved").count(), PATIENCE).toBe(2);
  for (const version of ["1", "2"]) await app.command("migrate", "retire", version);
  await app.command("erase", "field", "inspections.fax", "--version", "1");
  await ana.setOnline(true);
  await ana.screen.getByText("The field was erased").waitFor();
  expect(await stored(upgraded)).not.toContain("01904");
  expect(await stored(upgraded)).toContain(TEXT);
});

test("with a full storage, text is still saved or listed, and its author is warned", async () => {
  const { page, ana, dev } = await startTyping("Location", "53");
  await page.keyboard.press("Enter");
  await dev.shows({ Location: "53" });
  await page.evaluate(() => {
    for (let size = 1 << 22; size >= 1; size /= 2)
      try {
        localStorage[size] = "x".repeat(size);
      } catch {}
  });
  const warning = ana.screen.getByText("no room for what you type");
  await ana.begin("Location", "54");
  await warning.waitFor();
  await page.keyboard.press("Enter");
  await dev.shows({ Location: "54" });
  await warning.waitFor({ state: "hidden" });

  await ana.begin("Notes", TEXT);
  await dev.press("Delete");
  await ana.holds("unsaved", TEXT);
  await warning.waitFor();
  await ana.press("Restore it");
  await ana.press("Save it now");
  await dev.shows({ Notes: TEXT });
});

test("a draft that outlives its save and is listed repeats nothing when it is saved", async () => {
  const { page, ana, dev, before, later } = await saveNotes();
  await dev.type("Notes", later);
  await dev.press("Delete");
  await ana.screen.getByRole("button", { name: "Restore it" }).waitFor();
  await relaunchWith(page, before);
  await ana.holds("unsaved", "was deleted");
  await ana.press("Restore it");
  await ana.press("Save it now");
  await ana.holds("unsaved", "has changed since");
  await ana.type("Pressure", "100");
  await dev.shows({ Pressure: "689.48", Notes: later });
});

test("a part of an object is saved after a restore, and only that part is kept meanwhile", async () => {
  const { visit } = await start();
  const [ana] = await crew(await visit("?tablet=Ana&version=1"), ["Ana"]);
  const page = await visit("?tablet=Dev&version=5");
  const [dev] = await crew(page, ["Dev"]);
  await dev.begin("Site city", "Hull");
  await ana.press("Delete");
  await dev.holds("unsaved", "Hull");
  expect(await stored(page)).not.toContain("Mill Lane");
  await dev.press("Restore it");
  await dev.press("Save it now");
  await ana.shows({ Address: "4 Mill Lane, Hull, YO1 7HH" });
});
