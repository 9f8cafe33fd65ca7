// What a record's page says of deletes, of edits that were applied again, and of moves.

import { afterAll, beforeAll, expect, test } from "vitest";
import { setStage, SPACE, type Stage } from "./stage.js";

let stage: Stage;
beforeAll(async () => {
  stage = await setStage();
  const signIn = (token: string) => sessionStorage.setItem("shapeshift.token", token);
  await stage.page.addInitScript(signIn, stage.admin);
});
afterAll(() => stage.strike());

async function visit(id: string, version: number, space = SPACE) {
  const query = `space=${space}&collection=inspections&id=${id}&version=${version}`;
  await stage.page.goto(`${stage.cluster.url}/console/#/spaces/record?${query}`);
  await stage.page.reload();
}

const head = async (): Promise<number> => (await stage.api(`spaces/${SPACE}/log`)).head;
const top = () => stage.page.getByRole("region", { name: "In every version" });
const edit = (position: number) =>
  stage.page.locator(".history tr", { has: stage.page.getByText(`#${position}`, { exact: true }) });

/** Ben deletes a record, and Ana, who has not heard, changes it. Returns the position of her edit. */
async function race(id: string, set: object) {
  await stage.write("ana", 1, { op: "create", id, set: { title: id } });
  const { db } = await stage.device("ana", 1, "Hydrant");
  await db.synced();
  db.disconnect();
  await stage.write("ben", 3, { op: "delete", id });
  const { verdict } = await db.space(SPACE).inspections.update(id, set);
  db.connect();
  await verdict;
  return head();
}

test("an edit that raced with a delete is shown as the version reads it once restored", async () => {
  const position = await race("sluice", { address: "4 Mill Lane, York, YO1 7HH" });
  await visit("sluice", 3);
  const reading = edit(position).locator("td").last();
  expect(await reading.textContent()).toMatch(/cityYork.*was deleted then/);

  // A version with no such field still sees nothing of it.
  const faxed = await race("culvert", { fax: "01904" });
  await visit("culvert", 3);
  expect(await edit(faxed).textContent()).toContain("It sees nothing of this");
});

test("a restore brings the record back on the page too", async () => {
  await race("weir", { notes: "Seized" });
  await visit("weir", 3);
  await top().getByText("is deleted").waitFor();
  await stage.page.getByRole("button", { name: "Restore" }).click();
  await stage.page.getByText("Restored", { exact: true }).waitFor();
  await top().getByText("Seized").first().waitFor();
  await stage.picture("restored", 1300);
});

test("an edit that an admin has applied again says so", async () => {
  await stage.write("ana", 1, { op: "create", id: "pump", set: { title: "Pump" } });
  await stage.write("ben", 3, { op: "delete", id: "pump" });
  await stage.write("ana", 1, { op: "update", id: "pump", set: { notes: "Gas smell" } });
  const rejected = await head();
  await visit("pump", 3);
  await stage.page.getByRole("button", { name: "Restore and apply" }).click();
  await stage.page.getByText("Applied again at").waitFor();
  await stage.write("ana", 1, { op: "update", id: "pump", set: { notes: "Her own" } });
  const own = await head();

  await visit("pump", 3);
  const again = await edit(own - 1)
    .last()
    .textContent();
  expect(again).toContain(`An admin applied it again, after its rejection at #${rejected}`);
  expect(await edit(own).textContent()).not.toContain("admin");
  await stage.picture("applied-again", 1300);
});

test("a moved record's history has the part of each space, and calls nothing trimmed", async () => {
  const move = (from: string, to: string) =>
    stage.api(`spaces/${from}/records/inspections/main/move?version=5`, { to });
  await stage.write("ana", 1, { op: "create", id: "main", set: { title: "Main", notes: "First" } });
  await stage.write("ben", 3, { op: "update", id: "main", set: { notes: "Second" } });
  await move(SPACE, "south:crew-1");
  await move("south:crew-1", "south:crew-2");

  await visit("main", 3, "south:crew-2");
  const part = (space: string) =>
    stage.page.getByRole("group", { name: space }).locator("tbody:has(tr)").textContent();
  await stage.page.getByText("Second").last().waitFor();
  await stage.page.locator(".history tbody tr").first().waitFor();
  expect(await stage.page.locator(".history").textContent()).not.toMatch(/trimmed/i);
  expect(await part(SPACE)).toMatch(/ana.*First.*ben.*Second.*Moved to south:crew-1/);
  expect(await part("south:crew-1")).toMatch(/Moved from north:crew-12.*Moved to south:crew-2/);
  expect(await part("south:crew-2")).toMatch(/Written in another space.*Moved from south:crew-1/);
  await stage.picture("moved", 2000);
});

test("a history opens through a node of release 0.3, which refuses a parameter that it does not know", async () => {
  await stage.write("ana", 1, { op: "create", id: "old", set: { title: "Old", notes: "Rusty" } });
  const problem = { code: "invalid", message: 'there is no parameter "departed"' };
  await stage.page.route(/departed=/, (route) => route.fulfill({ status: 400, json: problem }));
  await visit("old", 3);
  expect(await edit(await head()).textContent()).toContain("Rusty");
  await stage.page.unrouteAll();
});
