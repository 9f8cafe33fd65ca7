// A PostgreSQL server of the machine's own installation, and sinks that fill it.

import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { freePorts } from "../../../harness/ports.ts";
import { start } from "../../../harness/process.ts";
import { BIN } from "./cluster.js";
import { jsonLines, sleep } from "./util.js";

const NOBODY = 65534;

export class Office {
  #sinks = new Map();

  static async create(cluster) {
    const office = Object.assign(new Office(), { cluster, port: await freePorts() });
    office.bin = execFileSync("pg_config", ["--bindir"], { encoding: "utf8" }).trim();
    office.url = `postgres://audit@127.0.0.1:${office.port}/postgres?sslmode=disable`;
    office.data = `${cluster.dir}/postgres`;
    fs.mkdirSync(office.data, { mode: 0o700 });
    // PostgreSQL refuses to run as root.
    office.user = process.getuid() === 0 ? { uid: NOBODY, gid: NOBODY, cwd: "/" } : {};
    if (office.user.uid) {
      fs.chmodSync(cluster.dir, 0o711);
      fs.chownSync(office.data, NOBODY, NOBODY);
    }
    execFileSync(
      `${office.bin}/initdb`,
      ["-N", "-A", "trust", "-U", "audit", office.data],
      office.user,
    );
    office.startDatabase();
    return office;
  }

  startDatabase() {
    const args = ["-D", this.data, "-p", `${this.port}`, "-h", "127.0.0.1", "-k", ""];
    this.database = start(`${this.bin}/postgres`, args, { ...this.user, stdio: "ignore" });
  }

  /** Stops it as a crash would, with no checkpoint. */
  async stopDatabase() {
    this.database.kill("SIGQUIT");
    await this.database.done;
  }

  /** Kills the version's sink, if there is one, and starts another. Returns its exit code if it had stopped. */
  async restartSink(version) {
    const previous = this.#sinks.get(version);
    const exitCode = previous?.exitCode;
    previous?.kill("SIGKILL");
    await previous?.done;
    const args = [
      "sink",
      "postgres",
      "--version",
      `${version}`,
      "--schema",
      `v${version}`,
      "--to",
      this.url,
    ];
    const log = fs.openSync(`${this.cluster.dir}/sink-${version}.log`, "a");
    const env = { ...this.cluster.env, SHAPESHIFT_URL: this.cluster.urls.join(",") };
    this.#sinks.set(version, start(BIN, args, { env, stdio: ["ignore", log, log] }));
    fs.closeSync(log);
    return exitCode;
  }

  query(sql) {
    const args = ["-At", "-c", `SELECT row_to_json(t) FROM (${sql}) t`, this.url];
    const options = { encoding: "utf8", maxBuffer: 1 << 28, stdio: "pipe" };
    return jsonLines(execFileSync(`${this.bin}/psql`, args, options));
  }

  /** Waits until the version's sink says that it has every edit that was acknowledged before now. */
  async caughtUp(version) {
    const asked = new Date().toISOString();
    const sql = `SELECT as_of > '${asked}' AS done FROM v${version}._shapeshift`;
    for (let failure, tries = 0; ; await sleep(250)) {
      try {
        if (this.query(sql)[0]?.done) return;
      } catch (error) {
        failure = error;
      }
      if (++tries > 400) throw new Error(`the sink at v${version} is behind`, { cause: failure });
    }
  }

  /** The version's tickets, with the columns of each object put together again. */
  tickets(version) {
    return this.query(`SELECT * FROM v${version}.tickets`).map((row) => {
      const stamps = Object.entries(row).map(([name, n]) => [name.replace("stamps_", ""), n]);
      return { ...row, stamps: Object.fromEntries(stamps), team: { members: row.team_members } };
    });
  }

  async close() {
    this.#sinks.forEach((sink) => sink.kill("SIGKILL"));
    await this.stopDatabase();
  }
}
