// Builds small apps against the checkout: in Go, in Kotlin, and one that passes requests to client/native.
import fs from "node:fs";
import readline from "node:readline";
import { ROOT, dir, need, put, run, show, start } from "./world.mjs";

const MODULE = "github.com/shapeshift-sync/shapeshift";

/** Builds a Go app with the types that `gen` writes, in one package. It has must(), check() and say(). "~" in an import is the product's module. */
export async function goApp(n, imports, source, version = n.version) {
  const home = `go-${version}-${Math.random().toString(36).slice(2, 8)}/main`,
    schema = await n.gen(`${home}/schema.go`, version);
  const all = [
    ...new Set(["encoding/json", "fmt", "os", "~/client", "~/client/session", ...imports]),
  ].map((name) => show(name.replace("~", MODULE)));
  const main = put(
    `${home}/app.go`,
    `package main
import (\n${all.join("\n")}\n)
func check(err error) { if err != nil { panic(err) } }
func must[T any](v T, err error) T { check(err); return v }
func say(v any) { fmt.Println(string(must(json.Marshal(v)))) }
func network() session.Network { return session.Network{URLs: []string{os.Args[1]}} }
var _ client.Config
${source}`,
  );
  await run("go", ["build", "-o", `${dir}/${home}/app`, main, schema]);
  return (...args) => start(`${dir}/${home}/app`, [n.url, ...args], { cwd: dir });
}

/** Builds a Kotlin app as docs/kotlin.md says, with the example's pom.xml. It needs `make kotlin` to have been run. */
export async function kotlinApp(n, source, version = n.version) {
  const home = `kotlin-${version}`,
    library = `${ROOT}/bin/kotlin/library`;
  put(`${home}/pom.xml`, fs.readFileSync(`${ROOT}/kotlin/example/pom.xml`));
  const imports = [
    "java.io.File",
    "kotlin.time.Duration.Companion.seconds",
    "kotlinx.coroutines.*",
    "kotlinx.coroutines.flow.*",
    "kotlinx.serialization.json.*",
    "shapeshift.*",
  ];
  put(
    `${home}/src/main/kotlin/Main.kt`,
    imports.map((name) => `import ${name}\n`).join("") + source,
  );
  await n.gen(`${home}/src/main/kotlin/Schema.kt`, version);
  await run("mvn", ["--batch-mode", "--quiet", "--offline", "--file", `${dir}/${home}`, "compile"]);
  const classes = [
    `${library}/${fs.readdirSync(library).find((name) => name.endsWith(".jar"))}`,
    `${dir}/${home}/target/classes`,
    `${dir}/${home}/target/dependency/*`,
  ];
  return (...args) =>
    start(
      "java",
      [
        `-Djava.io.tmpdir=${dir}`,
        `-Djna.tmpdir=${dir}`,
        "-cp",
        classes.join(":"),
        "MainKt",
        n.url,
        ...args,
      ],
      { cwd: dir },
    );
}

/** Waits for an app to end, and returns the JSON of its last line. */
export async function result(app) {
  await app.ended;
  need(app.code === 0, `the app ended with ${app.code}: ${(app.out + app.err).slice(-3000)}`);
  return JSON.parse(app.out.trim().split("\n").at(-1));
}

let host;
/** Opens a device of the Go client in a process of its own, through the requests of client/native/abi.go. */
export async function device(
  n,
  name,
  { version = n.version, token, path = `${dir}/${name}.db`, ...config } = {},
) {
  host ??=
    process.env.PORT_HOST ??
    run("go", [
      "build",
      "-o",
      `${dir}/port/host`,
      put("port/main.go", fs.readFileSync(new URL("port.go.txt", import.meta.url))),
    ]).then(() => `${dir}/port/host`);
  n.bundles ??= {};
  const bundle = await (n.bundles[version] ??= n
    .gen(`bundle-${n.port}-${version}.json`, version)
    .then((file) => fs.readFileSync(file, "utf8")));
  const p = start(await host, [], { raw: true }),
    waiting = new Map(),
    tokens = [undefined],
    send = (request) => p.child.stdin.write(`${show(request)}\n`);
  let last = 0,
    lastWords;
  readline.createInterface({ input: p.child.stdout }).on("line", (line) => {
    let event;
    try {
      event = JSON.parse(line);
    } catch {
      return;
    } // the process was killed in the middle of a line
    if (event.source) send({ id: event.id, do: "token", token: tokens[event.source] });
    else if (event.id) waiting.get(event.id)?.(event);
    else lastWords = event.error;
  });
  p.ended.then(() =>
    waiting.forEach((tell) =>
      tell({ error: lastWords ?? { code: "gone", message: p.err.slice(0, 3000) } }),
    ),
  );
  const failure = (error) =>
    Object.assign(new Error(`${error.code}: ${error.message}`), { code: error.code });
  const d = {
    path,
    process: p,
    kill: () => p.kill(),
    source: (text) => (text ? tokens.push(text) - 1 : 0),
  };
  /** Gives the first item or the result. A write's item has `verdict`, a promise. */
  d.ask = (verb, fields = {}) =>
    new Promise((done, fail) => {
      if (p.isOver)
        return fail(failure(lastWords ?? { code: "gone", message: "the process has ended" }));
      const id = ++last;
      let decide;
      waiting.set(id, (event) => {
        if ("item" in event)
          return done(
            Object.defineProperty(event.item, "verdict", {
              value: new Promise((f) => (decide = f)),
            }),
          );
        waiting.delete(id);
        if (decide) decide(event.result ?? event.error);
        else {
          if (event.error) fail(failure(event.error));
          else done(event.result);
        }
      });
      send({ id, do: verb, ...fields });
    });
  /** Calls a listener with each item, and asks for the next. */
  d.watch = (verb, fields, listener) => {
    const id = ++last;
    waiting.set(id, (event) => "item" in event && (listener(event.item), send({ id, do: "more" })));
    send({ id, do: verb, watch: true, ...fields });
  };
  d.edit = (space, ...ops) => d.ask("edit", { space, ops });
  d.get = (space, collection, record) => d.ask("get", { space, collection, record });
  d.find = async (space, collection, query = {}) =>
    (await d.ask("find", { space, collection, query })).records.map((r) => r.fields);
  d.save = (space, collection, shown, set) =>
    d.ask("save", { space, ops: [{ op: "update", collection, id: shown.fields.id, shown, set }] });
  d.addFile = (bytes, mediaType = "image/jpeg") =>
    d.ask("addFile", { bytes: Buffer.from(bytes).toString("base64"), mediaType });
  d.syncOnce = (millis = 20000) => d.ask("syncOnce", { millis });
  d.close = () => d.ask("close").finally(() => p.kill());
  await d
    .ask("open", {
      config: {
        level: 1,
        path,
        bundle,
        urls: [n.url],
        offline: true,
        source: d.source(token),
        ...config,
      },
    })
    .catch(async (problem) => {
      await p.kill();
      throw problem;
    });
  return d;
}

/** Opens a device of the TypeScript SDK in this process, to compare with. */
export async function sdk(n, name, { version = n.version, root = ROOT, ...options } = {}) {
  const { open } = await import(`${root}/js/client/dist/index.js`),
    { memory } = await import(`${ROOT}/js/client/dist/storage/memory.js`);
  const schema = JSON.parse(fs.readFileSync(await n.gen(`sdk-${name}.json`, version), "utf8"));
  return open({ url: n.url, schema, storage: memory(), ...options });
}
