// The devices. Each is a function that launches the app afresh for one task, in a process or in Chromium.

import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { buildApp } from "../../native/kotlin/build.js";
import {
  BINARY,
  children,
  dir,
  HERE,
  MIGRATIONS,
  options,
  peer,
  require,
  times,
} from "./settings.mjs";

const CORES =
  options["device-cores"] ||
  /Cpus_allowed_list:\s*(\S+)/.exec(
    fs.readFileSync("/proc/self/status", "utf8"),
  )[1];

/** To be slowed, a whole process, compiler and collector included, shares one core with busy loops. Chromium throttles the page's thread instead. */
const pinned = (slowdown) => [
  "taskset",
  "-c",
  slowdown > 1 ? /\d+$/.exec(CORES)[0] : CORES,
];

function inProcess(...command) {
  return async (task) => {
    fs.writeFileSync(`${dir}/task.json`, JSON.stringify(task));
    const [program, ...rest] = pinned(task.slowdown);
    const spin = () =>
      spawn(program, [...rest, "sh", "-c", "while :; do :; done"]);
    const loops = times(task.slowdown - 1, spin);
    const run = promisify(execFile)(
      program,
      [...rest, ...command, `${dir}/task.json`],
      {
        timeout: options.limit * 1000,
        killSignal: "SIGKILL",
        maxBuffer: 1 << 28,
      },
    );
    const all = [run.child, ...loops];
    for (const child of all) children.add(child);
    const { stdout, stderr } = await run
      .catch((e) => Promise.reject(e.killed ? new Error("too slow") : e))
      .finally(() => {
        for (const child of all) child.kill("SIGKILL");
        for (const child of all) children.delete(child);
      });
    if (process.env.VERBOSE) console.log(stderr);
    return JSON.parse(stdout.trim().split("\n").at(-1));
  };
}

const sdk = (file) => JSON.stringify(path.resolve(options.sdk, file));
const PAGES = {
  indexeddb:
    () => `import { open } from ${sdk("browser.js")}; import { indexeddb } from ${sdk("storage/indexeddb.js")};
    import { shapeshift } from "./clients/shapeshift.mjs"; const client = shapeshift(open, indexeddb());`,
  "powersync-web":
    () => `import * as web from "@powersync/web"; import { powersync } from "./clients/powersync.mjs";
    const client = powersync(web, { database: { dbFilename: "tablet.db", vfs: web.WASQLiteVFS.OPFSCoopSyncVFS, enableMultiTabs: false, worker: "/powersync/worker.js" } });`,
  worker: () => 'import { inWorker as client } from "./clients/in-worker.mjs";',
  "floor-idb": () =>
    'import { plainIdb as client } from "./clients/plain-idb.mjs";',
  "floor-web": () => `import { plain } from "./clients/plain.mjs";
    const client = plain(async () => {
      const worker = new Worker("/opfs-worker.js", { type: "module" }), waiting = [];
      worker.onmessage = ({ data: [id, result, error] }) => (error ? waiting[id][1](new Error(error)) : waiting[id][0](result));
      const call = (name) => (...args) => new Promise((...ends) => worker.postMessage([waiting.push(ends) - 1, name, args]));
      await call("open")();
      return Object.fromEntries(["exec", "all", "each", "close"].map((name) => [name, call(name)]));
    });`,
};

async function inChromium(client) {
  const bundle = async (contents) =>
    (
      await require("esbuild").build({
        stdin: { contents, resolveDir: HERE },
        nodePaths: [peer("")],
        bundle: true,
        write: false,
        format: "esm",
        target: "es2022",
        logLevel: "error",
        external: ["node:*", "module"],
      })
    ).outputFiles[0].text;
  const files = { "/": '<script type="module" src="/app.js"></script>' };
  files["/app.js"] = await bundle(
    `${PAGES[client]()} import { run } from "./app.mjs"; globalThis.run = (task) => run(client, task, { memory: globalThis.measure, before: globalThis.before, after: globalThis.after });`,
  );
  if (client === "floor-web")
    files["/opfs-worker.js"] = await bundle(
      'import "./clients/opfs-worker.mjs";',
    );
  if (client === "worker")
    files["/engine-worker.js"] = await bundle(
      `import { open } from ${sdk("browser.js")}; import { sql } from ${sdk("storage/sql.js")};
      import { serve } from "./clients/engine-worker.mjs"; serve(open, sql);`,
    );
  if (client === "floor-web" || client === "worker")
    files["/wa-sqlite.wasm"] = fs.readFileSync(
      peer("@journeyapps/wa-sqlite/dist/wa-sqlite.wasm"),
    );
  if (client === "powersync-web")
    for (const file of fs
      .readdirSync(peer("@powersync/web/dist/worker"), { recursive: true })
      .filter((file) => /\.(js|wasm)$/.test(file)))
      files[`/powersync/${file}`] = fs.readFileSync(
        peer(`@powersync/web/dist/worker/${file}`),
      );
  const site = http.createServer(({ url }, reply) => {
    const type =
      url === "/"
        ? "text/html"
        : url.endsWith(".wasm")
          ? "application/wasm"
          : "text/javascript";
    reply
      .writeHead(files[url] ? 200 : 404, {
        "content-type": type,
        "cache-control": "max-age=3600",
      })
      .end(files[url]);
  });
  await once(site.listen(0, "127.0.0.1").unref(), "listening");
  const executablePath = `${dir}/chromium.sh`;
  fs.writeFileSync(
    executablePath,
    `#!/bin/sh\nexec ${pinned(1).join(" ")} ${process.env.CHROMIUM ?? "chromium"} "$@"\n`,
    { mode: 0o755 },
  );
  return async (task) => {
    const browser =
      await require("playwright-core").chromium.launchPersistentContext(
        task.file,
        { executablePath, args: ["--disable-gpu", "--disable-quic"] },
      );
    let timer;
    try {
      const page = browser.pages()[0],
        devtools = await browser.newCDPSession(page);
      if (process.env.VERBOSE)
        page.on("console", (line) => console.log(line.text()));
      await page.exposeFunction("measure", async () => {
        const { processInfo } = await (
          await browser.browser().newBrowserCDPSession()
        ).send("SystemInfo.getProcessInfo");
        const peaks = processInfo
          .filter(({ type }) => type === "renderer")
          .map(
            ({ id }) =>
              /VmHWM:\s*(\d+)/.exec(
                fs.readFileSync(`/proc/${id}/status`, "utf8"),
              )[1] / 1e3,
          );
        await devtools.send("HeapProfiler.collectGarbage");
        const { usedSize, backingStorageSize } = await devtools.send(
          "Runtime.getHeapUsage",
        );
        return {
          heldMB:
            client === "indexeddb"
              ? (usedSize + backingStorageSize) / 1e6
              : NaN,
          peakMB: Math.max(...peaks),
        };
      });
      if (task.profile)
        await page.exposeFunction("before", () =>
          devtools
            .send("Profiler.enable")
            .then(() => devtools.send("Profiler.start")),
        );
      if (task.profile)
        await page.exposeFunction("after", async () =>
          fs.writeFileSync(
            task.profile,
            JSON.stringify((await devtools.send("Profiler.stop")).profile),
          ),
        );
      await page.goto(`http://127.0.0.1:${site.address().port}/`);
      await devtools.send("Emulation.setCPUThrottlingRate", {
        rate: task.slowdown,
      });
      await sleep(500); // the browser's own start is not the app's
      const late = new Promise(
        (_, fail) =>
          (timer = setTimeout(
            () => fail(new Error("too slow")),
            options.limit * 1000,
          )),
      );
      return await Promise.race([
        late,
        page.evaluate((json) => run(JSON.parse(json)), JSON.stringify(task)),
      ]);
    } finally {
      clearTimeout(timer);
      await browser.close();
    }
  };
}

async function onJvm() {
  const classPath = await buildApp(
    BINARY,
    `${dir}/kotlin`,
    [`${HERE}/kotlinapp`],
    [{ migrations: MIGRATIONS, version: 3, into: "" }],
  );
  return inProcess(
    "java",
    "-XX:+UseSerialGC",
    "-Xmn8m",
    ...classPath,
    "TabletKt",
  );
}

export function launcher(client) {
  if (client === "kotlin") return onJvm();
  if (client in PAGES) return inChromium(client);
  if (client !== "go")
    return inProcess(process.execPath, "--expose-gc", `${HERE}/in-node.mjs`);
  execFileSync(
    "go",
    ["build", "-o", `${dir}/go-tablet`, "./lab/bench/tablet/goapp"],
    { stdio: "inherit" },
  );
  return inProcess(`${dir}/go-tablet`);
}
