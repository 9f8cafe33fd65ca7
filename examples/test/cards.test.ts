// What the app tells its user of the work that needs a look.

import { expect, test } from "vitest";
import { crew, start } from "./stage";

test("each card names its job, and the header counts those that need a look", async () => {
  const { visit } = await start();
  const [ana, ben] = await crew(await visit(), ["Ana", "Ben"]);
  await ana.setOnline(false);
  await ben.type("Pressure", "61");
  await ben.holds("pending");
  await ana.type("Pressure", "62");
  await ana.press("Kirkgate valve 9");
  await ana.shows({ Title: "Kirkgate valve 9" });
  await ana.type("Depth", "-5");
  await ana.holds("pending", "Foss Bank pump 7", "Kirkgate valve 9");
  await ana.setOnline(true);
  await ana.holds("rejected", "Kirkgate valve 9");
  await ana.screen.locator("header").getByRole("button", { name: "2 to check" }).waitFor();
});

test("a conflict over a job that has left says that its values are withheld", async () => {
  const { visit } = await start();
  const [ana, dev, eve] = await crew(await visit("?scene=Dispatch"), ["Ana", "Dev", "Eve"]);
  await ana.setOnline(false);
  await ana.type("Location", "1,1");
  await dev.press("Reassign to Crew 9");
  await eve.type("Location", "2,2");
  await eve.holds("pending");
  await ana.setOnline(true);
  await ana.holds("conflict", "Location: the two values are not shown");
});

test("a contractor keeps the inspection that he makes", async () => {
  const { visit } = await start();
  const [cleo, finn] = await crew(await visit("?scene=Contractor"), ["Cleo", "Finn"]);
  await finn.press("New");
  await cleo.shows({ Title: "New inspection", Inspectors: "Finn" });
  await finn.holds("pending");
  await finn.counts("1");
});

test("a form marks a value that its version cannot show", async () => {
  const { visit } = await start();
  const page = await visit();
  const [ana, cleo] = await crew(page, ["Ana", "Cleo"]);
  await page.getByRole("button", { name: "Ship the bad v6" }).click();
  await cleo.press("Upgrade to v6");
  await cleo.shows({ Depth: "12" });
  await ana.type("Location", "by the gate");
  const warning = cleo.screen.getByText('Lat cannot show "by the gate"');
  await warning.waitFor();
  await ana.type("Location", "1,2");
  await warning.waitFor({ state: "detached" });
  expect(await ana.screen.locator(".untranslated").count()).toBe(0);
});
