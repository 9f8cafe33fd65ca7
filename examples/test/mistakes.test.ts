// The Fernhollow app in the hands of people who mistype, double-click and press cards that are out of date.

import { expect, test } from "vitest";
import { crew, start } from "./stage";
import { PATIENCE } from "./tablet";

test("slips of the hand save nothing wrong", async () => {
  const { visit } = await start();
  const page = await visit();
  const [ana, ben, cleo] = await crew(page);
  await ana.type("Pressure", " 53 ");
  for (const slip of ["-", "e", "e3", ",5", "..1", "x"]) {
    const field = ana.screen.getByLabel("Pressure", { exact: true });
    await field.press("End");
    await field.pressSequentially(slip);
    await field.blur();
    await ana.screen.getByRole("alert").getByText(`“53${slip}” is not a number`).waitFor();
    await ana.shows({ Pressure: "53" });
  }
  await ana.type("Depth", "");
  await ben.shows({ Depth: "", Pressure: "53" });

  await cleo.type("Inspectors", " Ana, Ben, ,Ana,");
  await cleo.shows({ Inspectors: "Ana, Ben" });

  const text = { name: "notes.jpg", mimeType: "image/jpeg", buffer: Buffer.from("no image") };
  await ana.screen.getByLabel("Add photo").setInputFiles(text);
  await page.getByRole("alert").getByText("notes.jpg").waitFor();
  await ana.attach("gauge");
  await cleo.sees("Flange", "gauge");
  expect(await cleo.screen.locator("figure").count()).toBe(2);
  await ana.press("Remove Flange");
  await cleo.sees("gauge");
  await cleo.press("Remove gauge");
  await ana.sees();

  await ben.screen.getByRole("button", { name: "New", exact: true }).dblclick();
  await ben.shows({ Title: "New inspection" });
  await ben.type("Title", "Hydrant 4");
  await cleo.shows({ Title: "Hydrant 4" });
  await cleo.counts("4");
  await page.reload();
  await ben.shows({ Title: "Hydrant 4" });

  await page.setViewportSize({ width: 360, height: 740 });
  const overflowing = await page
    .locator("html, .tablet, .inspections, .outbox")
    .evaluateAll((all) => all.filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.className));
  expect(overflowing).toEqual([]);
});

/** Ana, on version 1, overwrites a pressure that Cleo wrote on version 5. */
async function clash() {
  const { visit } = await start();
  const [ana, ben, cleo] = await crew(await visit());
  await ana.setOnline(false);
  await cleo.type("Pressure", "500");
  await ben.shows({ Pressure: "72.52" });
  await ana.type("Pressure", "70");
  await ana.setOnline(true);
  await ana.holds("conflict", "Pressure: 70 psi replaced 72.52 psi");
  await cleo.holds("conflict", "Pressure: 482.63 kPa replaced 500 kPa");
  return [ana, ben, cleo];
}

test("a card speaks in its reader's units, and offers nothing that a colleague has settled", async () => {
  const [ana, ben, cleo] = await clash();
  const choices = (who: typeof ana) => who.screen.locator(".conflict button").allTextContents();
  await ana.holds("conflict", await ana.screen.getByLabel("Title").inputValue());
  await ben.type("Pressure", "71");
  await ana.holds("conflict", "It has changed since, to 71 psi");
  await cleo.press("Keep mine");
  await ana.holds("conflict");
  // Ben's later figure stays, and Cleo's is now set against his.
  await cleo.holds("conflict", "489.53 kPa replaced 500 kPa");
  await cleo.press("Keep mine");
  await ana.shows({ Pressure: "72.52" });
  await ben.holds("conflict");

  await ana.setOnline(false);
  await ana.type("Notes", "Seized");
  await ben.press("Delete");
  await cleo.screen.getByText("was deleted").waitFor();
  await ana.setOnline(true);
  await expect.poll(() => choices(ben), PATIENCE).toEqual(["Bring back", "Leave deleted"]);
  await ana.press("Bring back");
  await ben.holds("conflict");
  await ben.type("Priority", "2");
  await cleo.shows({ Priority: "2", Notes: "Seized" });
});

test("a conflict that is settled for the side that stands is settled for everybody", async () => {
  const [ana, , cleo] = await clash();
  await ana.press("Keep mine");
  await ana.holds("conflict");
  await ana.type("Notes", "Checked");
  await cleo.shows({ Notes: "Checked" });
  await cleo.holds("conflict", "A colleague has settled it");
  expect(await cleo.screen.getByRole("button", { name: "Keep mine" }).count()).toBe(0);
});

test("a tablet learns that an admin has applied its rejected edit", async () => {
  const { app, visit } = await start();
  const [ana] = await crew(await visit());
  await ana.type("Status", "Closed");
  await ana.holds("rejected", "Only a supervisor may approve");
  const listed = await app.command("space", "rejections", "north:crew-12", "--json");
  const [, position] = /"position":\s*(\d+)/.exec(listed.stdout)!;
  await app.command("space", "reapply", "north:crew-12", position);
  await ana.screen
    .getByRole("button", { name: "Approved" })
    .or(ana.screen.locator("nav [aria-current=true] code").getByText(/closed|done/i))
    .first()
    .waitFor();
  expect(await ana.screen.getByRole("button", { name: "Retry" }).count()).toBe(0);
});
