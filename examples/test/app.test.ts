// The Fernhollow app in Chromium.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, test } from "vitest";
import { crew, photograph, start } from "./stage";
import { tablet } from "./tablet";

test("offline edits outlast a reload with no network, an upgrade and a dead node", async () => {
  const { app, context, visit } = await start();
  const page = await visit();
  const [ana, ben, cleo] = await crew(page);
  await ana.setOnline(false);
  await ana.type("Address", "9 Foss Bank, York, YO31 7PL");
  await ana.type("Status", "todo");
  await ana.attach("gauge");
  await cleo.type("Priority", "1");
  await cleo.type("Inspectors", "Ana, Cleo");
  const edits = ["9 Foss Bank", "todo", "create in inspections.photos"];
  await ana.holds("pending", ...edits);
  await ben.shows({ Priority: "1", Street: "4 Mill Lane", Status: "in_progress" });
  await cleo.is("Synced");
  for (const each of [ben, cleo]) await each.sees("Flange");
  await ana.sees("Flange", "gauge");
  await photograph(page, "fernhollow");

  // The web server goes too, so that only the service worker can have loaded the page.
  await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}));
  await app.web.close();
  await context.setOffline(true);
  await page.reload();
  await ana.shows({ Address: "9 Foss Bank, York, YO31 7PL", Status: "todo" });
  await ana.sees("Flange", "gauge");
  await cleo.shows({ Priority: "1", Pressure: "413.69" });
  await cleo.triesToConnect();
  await ana.type("Inspector", "Dev");
  await ana.holds("pending", ...edits, "Dev");

  await ana.press("Upgrade to v3");
  await ana.shows({ Street: "9 Foss Bank", Postcode: "YO31 7PL", Status: "open" });
  await ana.holds("pending", "as v1", "as v1", "as v1", "as v1");

  process.kill(Number(readFileSync(join(app.dir, "node-0.pid"), "utf8")), "SIGKILL");
  await context.setOffline(false);
  await ana.setOnline(true);
  await ana.holds("pending");
  await ana.shows({ Priority: "1" });
  await ben.shows({ Street: "9 Foss Bank", Status: "open", Inspector: "Dev" });
  // The second inspector, whom version 1 cannot see, is still there.
  await cleo.shows({ "Site street": "9 Foss Bank", Status: "open", Inspectors: "Dev, Cleo" });
  await cleo.sees("Flange", "gauge");
});

test("rejections and conflicts are shown, and a bad migration is rolled back", async () => {
  const { visit } = await start();
  const page = await visit();
  const [ana, ben, cleo] = await crew(page);
  await ana.setOnline(false);
  await ben.type("Pressure", "61");
  await ana.type("Pressure", "62");
  await ana.press("Kirkgate valve 9");
  await cleo.shows({ Title: "Kirkgate valve 9" });
  await ana.type("Notes", "Seized");
  await cleo.press("Delete");
  await ben.screen.getByText("was deleted").waitFor();
  await ben.is("Synced");
  await ana.setOnline(true);
  await ana.holds("conflict", "You overwrote", "What you worked on was deleted");
  await ben.holds("conflict", "62 psi replaced 61 psi");
  await cleo.holds("conflict", 'You deleted work you had not seennotes = "Seized"');

  await page.reload();
  await ana.holds("conflict", "You overwrote", "Seized");
  await ana.holds("rejected");
  await ana.press("Foss Bank pump 7");
  await cleo.press("Upgrade to v6");
  await cleo.is("Held");
  await page.getByRole("button", { name: "Ship the bad v6" }).click();
  await cleo.is("Synced");
  await cleo.shows({ Depth: "12", Lat: "-1.08", Lon: "53.96" });
  await cleo.type("Depth", "1.5");
  await ana.shows({ Depth: "15" });
  await page.getByRole("button", { name: "Roll back" }).click();
  await cleo.is("Rolled back");
  await cleo.shows({ Depth: "1.5", Lat: "53.96", Lon: "-1.08" });
  await ana.shows({ Depth: "150", Location: "53.96,-1.08" });
  await page.getByLabel("Releases").getByText("rolled back").waitFor();
  await photograph(page, "fernhollow-rollback");
  await cleo.press("Back to v5");
  await cleo.shows({ Depth: "150" });

  await ben.press("Keep mine");
  await ben.holds("conflict");
  await ana.shows({ Pressure: "61" });
  await ben.press("New");
  await ben.shows({ Title: "New inspection" });
  await ben.type("Title", "Hydrant 4");
  await cleo.shows({ Title: "Hydrant 4" });
});

test("changes to one field merge across versions, and a delete can be taken back", async () => {
  const { visit } = await start();
  const [ana, ben, cleo] = await crew(await visit());
  await ana.setOnline(false);
  await cleo.type("Notes", "Slight weep at the outlet flange. Gasket ordered");
  await cleo.type("Inspectors", "Ana, Cleo");
  await cleo.type("Site postcode", "YO1 9ZZ");
  await ben.shows({ Postcode: "YO1 9ZZ" });
  await ana.type("Notes", "Steady weep at the outlet flange");
  await ana.type("Inspector", "Dev");
  await ana.type("Address", "6 Mill Lane, York, YO1 7HH");
  await ana.setOnline(true);
  const Notes = "Steady weep at the outlet flange. Gasket ordered";
  await ana.shows({ Notes, Address: "6 Mill Lane, York, YO1 9ZZ" });
  await cleo.shows({ Notes, Inspectors: "Dev, Cleo" });
  for (const each of [ana, cleo]) await each.holds("conflict");

  await ben.setOnline(false);
  await ana.type("Pressure", "70");
  await ana.holds("pending");
  await ben.press("Delete");
  await ben.setOnline(true);
  await ana.holds("conflict", "What you worked on was deleted");
  await ben.press("Bring back");
  await ana.shows({ Pressure: "70", Notes });
  for (const each of [ana, ben]) await each.holds("conflict");
});

test("a rejected edit is retried, and a retired tablet delivers its edits once upgraded", async () => {
  const { visit } = await start();
  const page = await visit();
  const [ana, ben, cleo] = await crew(page);
  await ana.setOnline(false);
  await ana.type("Notes", "Seized");
  await cleo.press("Approve");
  await ben.shows({ Status: "done" });
  await ana.setOnline(true);
  await ana.holds("rejected", "Seized");
  await page.reload();
  await ana.holds("rejected", "Seized");
  await cleo.screen.getByLabel("Status").selectOption("open");
  await ben.shows({ Status: "open" });
  await ana.press("Retry");
  await cleo.shows({ Notes: "Seized" });
  await ana.holds("rejected");

  await ana.setOnline(false);
  await ana.type("Pressure", "100");
  await page.getByRole("button", { name: "Retire v1" }).click();
  await page.getByLabel("Releases").getByText("retired").waitFor();
  await ana.setOnline(true);
  await ana.is("Upgrade required");
  await page.reload();
  await ana.holds("pending", "pressure_psi = 100");
  await cleo.shows({ Pressure: "413.69" });
  await ana.press("Upgrade to v3");
  await cleo.shows({ Pressure: "689.48" });
  await ana.holds("pending");
});

test("tabs on different versions share one store and one connection", async () => {
  const { app, context, visit } = await start();
  const cleo = tablet(await visit("?tablet=Cleo&version=5"), "Cleo");
  await cleo.signIn();
  const first = await visit("?tablet=Ana&version=1");
  const old = tablet(first, "Ana");
  await old.signIn();
  await old.is("Synced");

  const second = await context.newPage();
  let sockets = 0;
  second.on("websocket", () => sockets++);
  await second.goto(`${app.url}?tablet=Ana&version=5`);
  const fresh = tablet(second, "Ana");
  await fresh.choose("Status", "escalated");
  await old.shows({ Status: "in progress" });
  await cleo.shows({ Status: "escalated" });
  expect(sockets).toBe(0);

  // With neither connected, each sees the other's pending edits through the store alone.
  await fresh.setOnline(false);
  await old.setOnline(false);
  await old.type("Address", "1 Weir Road, Hull, HU1 2AA");
  await fresh.shows({ "Site city": "Hull" });
  await fresh.type("Site street", "2 Weir Road");
  await old.shows({ Address: "2 Weir Road, Hull, HU1 2AA" });
  await old.holds("pending", "as v1", "as v5");

  // The tab that holds the connection closes, and the other takes over.
  await old.setOnline(true);
  await cleo.shows({ "Site street": "2 Weir Road", "Site city": "Hull" });
  await fresh.setOnline(true);
  await first.close();
  await fresh.type("Notes", "Sent by the second tab");
  await cleo.shows({ Notes: "Sent by the second tab" });
  expect(sockets).toBeGreaterThan(0);
});

test("a supervisor approves, and the rules hold for an old tablet that was offline", async () => {
  const { app, visit } = await start({ tokenSeconds: 240 });
  let renewals = 0;
  app.identity.provider.on("grant.success", ({ oidc }) => {
    if (oidc.params?.grant_type === "refresh_token") renewals++;
  });
  const page = await visit();
  const [ana, ben, cleo] = await crew(page);
  expect(renewals).toBeGreaterThan(0);
  await ana.setOnline(false);
  await ana.mayNot("Approve", "Only a supervisor may approve");

  // Version 1 takes any words for a status, and "Closed" is version 5's `done`.
  await ana.type("Status", "Closed");
  await ana.type("Depth", "-5");
  await ana.type("Pressure", "64");
  await ana.setOnline(true);
  const refused = ["Only a supervisor may approve", "between 0 and 20 metres"];
  await ana.holds("rejected", ...refused);
  await ben.shows({ Pressure: "64", Status: "in_progress", Depth: "120" });

  await ana.setOnline(false);
  await ana.type("Notes", "Too late");
  await ana.attach("gauge");
  await cleo.press("Approve");
  await ben.shows({ Status: "done" });
  await ben.mayNot("Delete", "Only a supervisor may change");
  await ana.setOnline(true);
  await ana.holds("rejected", ...refused, "Only a supervisor may change");
  await cleo.sees("Flange", "gauge");
  expect((await app.command("space", "rejections", "north:crew-12")).stdout).toContain("Too late");

  // Ana's unsent edit waits on her tablet while Eve, of another crew, uses it.
  await ana.press("Kirkgate valve 9");
  await ana.setOnline(false);
  await ana.type("Notes", "Seized");
  await ana.holds("pending", "Seized");
  await ana.press("Sign out");
  await ana.screen.getByText("next sign in here: 1").waitFor();
  await ana.signIn("Eve");
  await ana.setOnline(true);
  await ana.is("Synced");
  await ana.counts("12");
  await ana.holds("rejected");
  await ana.press("Sign out");
  await ana.signIn("Ana");
  await ben.press("Kirkgate valve 9");
  await ben.shows({ Notes: "Seized" });
});

test("a dispatcher reassigns one of 5,000 inspections, and offline work follows it", async () => {
  const { visit } = await start({ inspections: 5000 });
  const page = await visit("?scene=Dispatch");
  const [ana, dev, eve] = await crew(page, ["Ana", "Dev", "Eve"]);
  await ana.counts("5,000");
  await ana.type("Search", "walmgate 4103");
  await ana.counts("1");
  await ana.type("Search", "");
  await ana.sees("Flange");
  await ana.setOnline(false);
  await ana.type("Address", "9 Foss Bank, York, YO31 7PL");
  await ana.attach("gauge");

  // The move happens under the bad version 6, and Ana's edits arrive after its rollback.
  await page.getByRole("button", { name: "Ship the bad v6" }).click();
  await dev.press("Upgrade to v6");
  await dev.shows({ Depth: "12" });
  await dev.type("Depth", "1.5");
  await dev.press("Reassign to Crew 9");
  await dev.counts("4,999");
  await eve.shows({ Street: "4 Mill Lane", Depth: "15" });
  await page.getByRole("button", { name: "Roll back" }).click();
  await eve.shows({ Depth: "150" });
  await eve.sees("Flange");
  await dev.press("Back to v5");
  await dev.press("Crew 9");
  await dev.sees("Flange");
  await page.getByLabel("Releases").getByText("rolled back").waitFor();
  await photograph(page, "fernhollow-dispatch");

  await ana.setOnline(true);
  await eve.shows({ Street: "9 Foss Bank" });
  await eve.sees("Flange", "gauge");
  await ana.counts("4,999");
  await ana.holds("pending");
  await ana.holds("rejected");

  // It comes back with the fax number, which only version 1 can see.
  await eve.attach("valve");
  await dev.sees("Flange", "gauge", "valve");
  await dev.press("Reassign to Crew 12");
  await ana.shows({ Fax: "01904 496 012", Depth: "150" });
  await ana.sees("Flange", "gauge", "valve");
  await eve.counts("12");
});

test("a reassignment that is made offline outlasts a reload", async () => {
  const { visit } = await start();
  const page = await visit("?scene=Dispatch");
  const [dev, eve] = await crew(page, ["Dev", "Eve"]);
  await dev.setOnline(false);
  await dev.type("Notes", "Needs two people");
  await dev.press("Reassign to Crew 9");
  await dev.holds("pending", "Needs two people", "move to north:crew-9");
  await page.reload();
  await dev.holds("pending", "Needs two people", "move to north:crew-9");
  await eve.counts("12");
  await dev.setOnline(true);
  await eve.shows({ Notes: "Needs two people" });
  await dev.counts("2");
  await dev.holds("pending");
  await dev.holds("rejected");
});

test("a contractor holds only what he is given, and never its price", async () => {
  const { visit } = await start();
  const page = await visit("?scene=Contractor");
  const [cleo, finn] = await crew(page, ["Cleo", "Finn"]);
  await finn.counts("0");
  await cleo.setOnline(false);
  await cleo.type("Price", "480");
  await cleo.type("Inspectors", "Finn");
  await cleo.setOnline(true);
  await finn.counts("1");
  await finn.shows({ Inspectors: "Finn", Price: "" });
  await finn.sees("Flange");
  await finn.type("Price", "999");
  await finn.holds("rejected", "hidden");

  // The inspection is taken from him while he is offline, and his finished work still arrives.
  await finn.setOnline(false);
  await finn.type("Notes", "Gasket replaced");
  await cleo.type("Inspectors", "Ana");
  await cleo.holds("pending");
  await finn.setOnline(true);
  await finn.counts("0");
  await cleo.shows({ Notes: "Gasket replaced", Price: "480" });

  // On Cleo's tablet he is shown nothing of hers.
  await cleo.press("Sign out");
  await cleo.signIn("Finn");
  await tablet(page, "Cleo").counts("0");
});

test("a reload saves what is being typed, and an upgrade outlasts its tab", async () => {
  const { visit } = await start();
  const page = await visit();
  const [ana, ben] = await crew(page);
  await ana.press("Upgrade to v3");
  await ana.shows({ Street: "4 Mill Lane" });
  await page.getByLabel("Street", { exact: true }).first().fill("9 Foss Bank");
  await page.reload();
  await ben.shows({ Street: "9 Foss Bank" });

  await page.close();
  await tablet(await visit(), "Ana").shows({ Street: "9 Foss Bank" });
});
