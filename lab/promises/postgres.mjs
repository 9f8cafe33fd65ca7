// A PostgreSQL server of the machine's own installation, and sinks that fill it.
import fs from "node:fs";
import { isDeepStrictEqual } from "node:util";
import { freePorts } from "../harness/ports.ts";
import { start } from "../harness/process.ts";
import { BIN, sh, until } from "./lib.mjs";

const NOBODY = 65534; // PostgreSQL refuses to run as root.

// Returns nothing if PostgreSQL is not installed.
export async function postgres(w) {
  const bin = await sh("pg_config", "--bindir").then(
    (s) => s.trim(),
    () => {},
  );
  if (!bin || !fs.existsSync(`${bin}/initdb`)) return;
  const data = fs.mkdtempSync(`${w.dir}/postgres-`),
    port = await freePorts(),
    user = process.getuid() === 0 ? { uid: NOBODY, gid: NOBODY, cwd: "/" } : {},
    run = (cmd, ...args) => start(`${bin}/${cmd}`, args, { log: `${data}.log`, ...user }),
    pg = { url: `postgres://office@127.0.0.1:${port}/postgres?sslmode=disable` };
  if (user.uid) {
    fs.chmodSync(w.dir, 0o711);
    fs.chownSync(data, NOBODY, NOBODY);
  }
  await run("initdb", "-N", "-A", "trust", "-U", "office", "-E", "UTF8", data).done;
  pg.sql = (sql) => sh(`${bin}/psql`, "-At", "-c", sql, pg.url);
  // They come in base 64, because psql drops some characters from what it prints.
  pg.rows = async (from) => {
    const json = "coalesce(json_agg(t), '[]')::text",
      text = await pg.sql(`SELECT encode(convert_to(${json}, 'UTF8'), 'base64') FROM ${from} t`);
    return JSON.parse(Buffer.from(text, "base64"));
  };
  pg.start = async () => {
    pg.p = run("postgres", "-D", data, "-p", `${port}`, "-h", "127.0.0.1", "-k", "");
    if (!(await until(60000, () => pg.sql("SELECT 1").catch(() => false))))
      throw new Error("PostgreSQL did not start");
  };
  pg.crash = () => pg.p.end("SIGQUIT"); // It makes no checkpoint.
  pg.sink = (c, v, schema = `v${v}`, ...more) =>
    start(
      BIN,
      ["sink", "postgres", "--version", `${v}`, "--schema", schema, "--to", pg.url, ...more].concat(
        ["--url", c.urls.join(), "--token", w.admin],
      ),
      { log: `${w.dir}/sink-${schema}.log` },
    );
  // Describes each way in which a table differs from what the HTTP API shows of some spaces.
  pg.differences = async (c, v, collection, spaces, schema = `v${v}`) => {
    const rows = new Map(
        (await pg.rows(`${schema}.${collection}`)).map(({ space, ...x }) => [
          `${space}/${x.id}`,
          x,
        ]),
      ),
      found = [];
    for (const space of spaces)
      for (const record of await c.all(
        space,
        `records/${collection}?version=${v}&retired=true`,
        "records",
      )) {
        const key = `${space}/${record.id}`;
        if (!isDeepStrictEqual(rows.get(key), record))
          found.push(
            `${key} is ${JSON.stringify(record)}, and its row is ${JSON.stringify(rows.get(key))}`,
          );
        rows.delete(key);
      }
    return [...found, ...[...rows.keys()].map((key) => `${key} has a row, and no record`)];
  };
  await pg.start();
  return pg;
}
