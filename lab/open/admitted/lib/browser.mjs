// A real Chromium, from $CHROMIUM or else the checkout's npm package, with a profile on disk. Its page has the SDK, bundled into chunks by esbuild.
import { execFileSync } from "node:child_process";
import http from "node:http";
import { createRequire } from "node:module";
import { basename, resolve } from "node:path";
import { dir, freePort } from "./world.mjs";

const require = createRequire(resolve("js/browser/index.ts"));
const UNPACK = `import("@sparticuz/chromium").then((m) => m.default.executablePath()).then((path) => console.log(JSON.stringify([path, process.env])))`;

export async function browser() {
  const [executablePath, env] = process.env.CHROMIUM
    ? [process.env.CHROMIUM, process.env]
    : JSON.parse(
        execFileSync(process.execPath, ["-e", UNPACK], {
          cwd: "js/browser",
          env: {
            PATH: process.env.PATH,
            HOME: dir,
            TMPDIR: dir,
            AWS_EXECUTION_ENV: "AWS_Lambda_nodejs22.x",
          },
        }),
      );
  const contents = `import { open } from "@shapeshift-sync/client";
    import { indexeddb } from "@shapeshift-sync/client/indexeddb";
    window.sleep = (ms) => new Promise((done) => setTimeout(done, ms));
    window.launch = async (options) => {
      window.db = await open({ ...options, storage: indexeddb("app") });
      window.jobs = db.space(options.spaces[0]).jobs;
    };`;
  const { outputFiles } = require("esbuild").buildSync({
    stdin: { contents, resolveDir: resolve("js/react") },
    bundle: true,
    splitting: true,
    format: "esm",
    outdir: dir,
    write: false,
  });
  const site = { refuses: () => false, asked: [] },
    port = await freePort(),
    origin = `http://127.0.0.1:${port}`;
  http
    .createServer((request, reply) => {
      const name = basename(request.url.split("?")[0]),
        script = outputFiles.find((f) => basename(f.path) === name);
      site.asked.push(name);
      if (site.refuses(name)) reply.writeHead(503).end();
      else if (script)
        reply.writeHead(200, { "content-type": "text/javascript; charset=utf-8" }).end(script.text);
      else
        reply
          .writeHead(200, { "content-type": "text/html" })
          .end('<script type="module" src="/stdin.js"></script>');
    })
    .listen(port, "127.0.0.1");
  const context = await require("playwright-core").chromium.launchPersistentContext(
    `${dir}/profile`,
    { executablePath, env, args: ["--disable-gpu", "--disable-quic"] },
  );
  console.log(`Chromium ${context.browser()?.version()}`);
  /** Opens the app in a new tab. `before` is given the page before the database is opened. */
  const tab = async (options, before) => {
    const page = await context.newPage();
    await page.goto(origin);
    await page.waitForFunction(() => window.launch);
    await before?.(page);
    await page.evaluate((options) => launch(options), options);
    return page;
  };
  return { context, origin, site, tab };
}
