// Runs app.mjs on each kind of storage, with the SDK of the checkout in the current directory.
import fs from "node:fs";
import http from "node:http";
import { createRequire } from "node:module";
import path from "node:path";
import { near } from "../drive.mjs";

export const require = createRequire(near("../../js/package.json"));

/** The users, each of whom has a device with another storage. */
export const IN_PAGE = ["indexeddb", "sealed"];
export const USERS = [...IN_PAGE, "expo", "own"];

/** Bundles the SDK as an app's build would, as `dir/sdk.js` and any chunks. */
export async function bundle(dir) {
  const parts = ["indexeddb", "encrypted", "expo-sqlite"];
  const contents = ["browser", ...parts.map((part) => `storage/${part}`)]
    .map(
      (file) => `export * from "${path.resolve("js/client/dist", file)}.js";`,
    )
    .join("");
  fs.mkdirSync(dir);
  fs.writeFileSync(`${dir}/package.json`, '{"type": "module"}');
  await require("esbuild").build({
    stdin: { contents, resolveDir: dir },
    entryNames: "sdk",
    outdir: dir,
    bundle: true,
    minify: true,
    splitting: true,
    format: "esm",
  });
  return import(`${dir}/sdk.js`);
}

/** Returns what a user's app gives `open`. */
export async function optionsOf(world, user) {
  const { schema } = await import(world.at("v2.mjs"));
  return { schema, user, url: world.url, token: world.token(user) };
}

/** expo-sqlite runs only on a phone. This has its signatures, over a real SQLite file. */
export const expoStorage = (sdk, file) =>
  sdk.expoSqlite(async () => {
    const db = require("better-sqlite3")(file);
    return {
      async getAllAsync(source, parameters) {
        const statement = db.prepare(source);
        if (statement.reader) return statement.all(parameters);
        statement.run(parameters);
        return [];
      },
      closeAsync: async () => void db.close(),
    };
  });

/** Starts Chromium, and a site with the world's files. `tab` opens a page with the globals `sdk`, `app` and `launch`. */
export async function startBrowser(world) {
  const site = http.createServer(({ url }, reply) => {
    const file = url === "/app.mjs" ? near("stores/app.mjs") : world.at(url);
    const isScript = url.endsWith("js") && fs.existsSync(file);
    reply.setHeader("content-type", isScript ? "text/javascript" : "text/html");
    reply.end(isScript ? fs.readFileSync(file) : "");
  });
  await new Promise((done) => site.listen(0, "127.0.0.1", done));
  const { launchBrowser } = require("tsx/cjs/api").require(
    near("../../js/browser/index.ts"),
    import.meta.url,
  );
  const browser = await launchBrowser();
  const context = await browser.newContext();
  return {
    context,
    async tab(release) {
      const page = await context.newPage();
      await page.goto(`http://127.0.0.1:${site.address().port}/`);
      await page.evaluate(async (release) => {
        const sdk = await import(`/${release}/sdk.js`);
        const app = await import("/app.mjs");
        const launch = (options) => {
          const [plain, key] = [
            sdk.indexeddb(options.user),
            new Uint8Array(32),
          ];
          const isSealed = options.user === "sealed";
          return app.launch(
            sdk,
            isSealed ? sdk.encrypted(plain, key) : plain,
            options,
          );
        };
        Object.assign(globalThis, { sdk, app, launch });
      }, release);
      return page;
    },
    async close() {
      await browser.close();
      site.close();
    },
  };
}
