// What the console says of a record that it shows, and of one that it does not find.

import { afterAll, beforeAll, expect, test } from "vitest";
import { setStage, SPACE, type Stage } from "./stage.js";

let stage: Stage;
beforeAll(async () => {
  stage = await setStage();
  const signIn = (token: string) => sessionStorage.setItem("shapeshift.token", token);
  await stage.page.addInitScript(signIn, stage.admin);
});
afterAll(() => stage.strike());

/** Loads a page afresh, and returns the text of the first element that a selector finds. */
async function read(path: string, selector: string) {
  await stage.page.goto(`${stage.cluster.url}/console/#/${path}`);
  await stage.page.reload();
  return stage.page.locator(selector).first().textContent();
}

const record = (id: string, version = 5) =>
  `spaces/record?space=${SPACE}&collection=inspections&id=${id}&version=${version}`;

test("a history has the record's own photos, whether they are a list or a collection", async () => {
  for (const id of ["pump", "valve"]) {
    await stage.write("ana", 5, { op: "create", id, set: { title: id } });
    const set = { inspection_id: id, caption: `Flange of the ${id}` };
    await stage.write("ana", 5, { op: "create", collection: "photos", id: `of-${id}`, set });
  }
  for (const version of [1, 5]) {
    const history = await read(record("pump", version), ".history tbody:has(tr)");
    // It is there as written, and as the version reads it.
    expect(history).toMatch(/Flange of the pump.*Flange of the pump/);
    expect(history).not.toContain("valve");
  }
  const plain = await stage.api(`spaces/${SPACE}/records/inspections/pump/history?version=5`);
  expect(plain.history).toHaveLength(1);
});

test("a deleted record is told from one that never existed", async () => {
  await stage.write("ana", 5, { op: "create", id: "weir", set: { title: "Weir" } });
  await stage.write("ana", 5, { op: "delete", id: "weir" });
  expect(await read(record("weir"), ".empty")).toContain('"weir" is deleted');
  expect(await read(record("nobody"), ".empty")).toContain('"nobody" does not exist');
});

test("a search says which version it has read", async () => {
  await stage.write("ana", 1, { op: "create", id: "main", set: { title: "Main", fax: "01904" } });
  expect(await read("spaces/find?text=01904", "text=found in")).toMatch(
    /^0 found.*as version 5 shows/,
  );
});
