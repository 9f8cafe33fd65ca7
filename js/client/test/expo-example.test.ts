// What the Expo example asks the server about a draft whose inspection has gone.

import { transform } from "esbuild";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { expect, onTestFinished, test } from "vitest";
import { shapeshift, startCluster } from "./support/cluster.js";
import { launch, SPACE } from "./support/device.js";
import { MIGRATIONS, ROOT } from "./support/schemas.js";

type IsErased = (server: string, space: string, id: string) => Promise<boolean>;

/** To import it would need the example's own packages, since its tsconfig.json extends Expo's. */
async function load(): Promise<IsErased> {
  const source = readFileSync(join(ROOT, "examples/expo/erasure.ts"), "utf8");
  const { code } = await transform(source, { loader: "ts", format: "iife", globalName: "all" });
  return new Function(`${code}; return all.isErased`)();
}

test("only an erasure ends a stored draft", async () => {
  const { url, stop } = await startCluster("--migrations", MIGRATIONS);
  onTestFinished(stop);
  const { db, inspections } = await launch(5, { url });
  const ids = ["live", "deleted", "moved", "erased", "moved-and-erased"];
  for (const id of ids) await inspections.create({ id, title: "Valve" });
  await inspections.delete("deleted");
  await db.synced();
  for (const id of ["moved", "moved-and-erased"]) await inspections.move(id, "north:other");
  const erase = (space: string, id: string) =>
    shapeshift("erase", "record", space, "inspections", id, "--version", "5", "--url", url);
  await erase(SPACE, "erased");
  await erase("north:other", "moved-and-erased");
  const isErased = await load();
  const answers = await Promise.all(ids.map((id) => isErased(url, SPACE, id)));
  expect(answers).toEqual([false, false, false, true, true]);
  expect(await isErased("http://127.0.0.1:0", SPACE, "erased")).toBe(false);
});
