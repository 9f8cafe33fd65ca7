// docs/tutorial.md, from top to bottom. Files and commands come from the page; the clicks are here.

import { launchBrowser, type Page } from "@shapeshift-sync/browser";
import { expect, onTestFinished, test } from "vitest";
import { startReading } from "./reader";
import { PATIENCE } from "./tablet";

async function press(page: Page, button: string, answer?: string) {
  if (answer) page.once("dialog", (dialog) => dialog.accept(answer));
  await page.getByRole("button", { name: button }).click(PATIENCE);
}

const says = (page: Page, text: string) => page.getByText(text).waitFor(PATIENCE);

const lists = (page: Page, ...items: string[]) =>
  expect.poll(() => page.getByRole("listitem").allTextContents(), PATIENCE).toEqual(items);

test("the tutorial works as written", async () => {
  const { follow, unread } = await startReading();
  const browser = await launchBrowser();
  onTestFinished(() => browser.close());
  const profile = await browser.newContext();
  const [ann, bob] = [await profile.newPage(), await profile.newPage()];

  await follow("1. Install");
  await follow("2. Describe the data");
  const {
    links: [annsApp],
  } = await follow("3. Write version 1");
  await ann.goto(annsApp, PATIENCE);
  await press(ann, "Add", "Ada Byron");
  await says(ann, "Ada Byron");
  await says(ann, "synced, 0 pending");
  await press(ann, "Go offline");
  await press(ann, "Rename", "Ada Lovelace");
  await press(ann, "Add", "Grace Hopper");
  await lists(ann, "Ada Lovelace Rename", "Grace Hopper Rename");
  await says(ann, "offline, 2 pending");

  await follow("4. Change the schema");
  const { links, printed: log } = await follow("5. Watch the two versions sync");
  const [bobsApp, annsUpgrade] = links;
  // The section's one command runs before its clicks, so the log holds only Ann's first edit.
  expect(log).toMatch(/Ada Byron[^]*First and last names/);
  await bob.goto(bobsApp, PATIENCE);
  await lists(bob, "Byron, Ada ☆");
  await press(bob, "☆");
  await lists(bob, "Byron, Ada ★");
  await says(bob, "synced, 0 pending");
  await press(ann, "Go online");
  await lists(bob, "Hopper, Grace ☆", "Lovelace, Ada ★");

  await says(ann, "synced, 0 pending");
  await press(ann, "Go offline");
  await press(ann, "Add", "Alan Turing");
  await says(ann, "offline, 1 pending");
  await ann.goto(annsUpgrade, PATIENCE);
  for (const phone of [ann, bob]) {
    await lists(phone, "Hopper, Grace ☆", "Lovelace, Ada ★", "Turing, Alan ☆");
  }

  await follow("6. Join from Node");
  for (const phone of [ann, bob]) await says(phone, "Liskov, Barbara");
  expect(unread).toEqual([]);
});
