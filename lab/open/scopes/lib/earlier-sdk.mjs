// A tablet with the SDK of a chosen release. Written by a model.
import { pathToFileURL } from "node:url";
import * as w from "./releases.mjs";

/** Returns the root of a built release, such as "04". */
export const rootOf = (release) =>
  w.must(process.env[`SHAPESHIFT_${release}`], `SHAPESHIFT_${release} is not set`);

/** Opens an app of version 1, offline, with the SDK and the generator of the checkout at `root`. */
export async function openApp(root, c, token, { spaces = [w.S] } = {}) {
  const load = (file) => import(pathToFileURL(file)),
    out = `${w.dir}/schema-${crypto.randomUUID()}.mjs`,
    gen = w.launch(`${root}/bin/shapeshift`, [
      "gen",
      "--migrations",
      c.folder,
      "--version",
      1,
      "--out",
      out,
    ]);
  w.must((await gen.ended) === 0, gen.said);
  const [{ open }, { sqlite }] = await Promise.all(
    ["index", "storage/sqlite"].map((name) => load(`${root}/js/client/dist/${name}.js`)),
  );
  const { schema } = await load(out),
    storage = sqlite(`${w.dir}/app.db`);
  return open({ url: c.nodes[0].url, schema, spaces, token, storage, connect: false });
}

/** Connects, waits until the app has synced, and goes offline again. */
export async function sync(db) {
  db.connect();
  await db.synced();
  db.disconnect();
}
