// A real node, and a crew of twelve that writes to it over HTTP at version 1.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import {
  BINARY,
  children,
  dir,
  MIGRATIONS,
  options,
  SPACE,
} from "./settings.mjs";

export async function startNode() {
  const probe = http.createServer().listen(0, "127.0.0.1");
  await once(probe, "listening");
  const { port } = probe.address();
  await new Promise((done) => probe.close(done));
  const data = fs.mkdtempSync(`${dir}/data-`),
    url = `http://127.0.0.1:${port}`,
    seqs = {};
  let child, firstSeqs;
  async function start() {
    children.add(
      (child = spawn(
        BINARY,
        [
          "serve",
          "--no-auth",
          "--data",
          data,
          "--listen",
          `127.0.0.1:${port}`,
          "--migrations",
          MIGRATIONS,
          ...options.flags.split(" ").filter(Boolean),
        ],
        { stdio: "ignore" },
      )),
    );
    while (
      !(await fetch(`${url}/readyz`).then(
        (reply) => reply.ok,
        () => false,
      ))
    ) {
      assert(child.exitCode === null, "the node has stopped");
      await sleep(30);
    }
  }
  async function kill() {
    child.kill("SIGKILL");
    children.delete(child);
    await once(child, "close");
  }
  await start();
  async function call(route, body) {
    for (let tries = 0; ; tries++, await sleep(300)) {
      const reply = await fetch(`${url}/v1/spaces/${SPACE}/${route}`, {
        ...(body && { method: "POST", body: JSON.stringify(body) }),
        headers: { connection: "close" },
      });
      if (reply.ok) return reply.json();
      if (tries === 5 || ![429, 503].includes(reply.status))
        throw new Error(`HTTP ${reply.status}: ${await reply.text()}`);
    }
  }
  async function write(op, list, size, writers) {
    for (let i = 0; i < list.length; i += size) {
      const writer = `crew-${(i / size) % writers}`;
      const edits = list.slice(i, i + size).map(([id, set]) => ({
        seq: (seqs[writer] = (seqs[writer] ?? 0) + 1),
        ops: [{ op, collection: "inspections", id, set }],
      }));
      assert(
        (await call("edits", { version: 1, writer, edits })).verdicts.every(
          (v) => v.status === "applied",
        ),
      );
    }
    for (let spent = -100; cpu() - spent > 20; await sleep(150)) spent = cpu(); // until the node is at rest
  }
  const cpu = () =>
    fs
      .readdirSync(`/proc/${child.pid}/task`)
      .reduce(
        (sum, t) =>
          sum +
          fs
            .readFileSync(`/proc/${child.pid}/task/${t}/schedstat`, "utf8")
            .split(" ")[0] /
            1e6,
        0,
      );
  return {
    url,
    cpu,
    create: (records) =>
      write(
        "create",
        records.map(({ id, street, city, postcode, ...set }) => [
          id,
          { ...set, address: `${street}, ${city}, ${postcode}` },
        ]),
        2500,
        1,
      ),
    update: (edits) => write("update", edits, 50, 12),
    async all() {
      const all = [];
      for (let after = ""; after !== undefined;) {
        const { records, next } = await call(
          `records/inspections?version=3&limit=1000${after && `&after=${encodeURIComponent(after)}`}`,
        );
        all.push(...records);
        after = next || undefined;
      }
      return all;
    },
    /** Puts the node and a device back as they were at the first call. */
    async rewind(device, copies) {
      await kill();
      Object.assign(seqs, (firstSeqs ??= { ...seqs }));
      for (const [i, folder] of [data, device].entries()) {
        const [from, to] = fs.existsSync(`${copies}/${i}`)
          ? [`${copies}/${i}`, folder]
          : [folder, `${copies}/${i}`];
        fs.rmSync(to, { recursive: true, force: true });
        execFileSync("cp", ["-a", from, to]);
      }
      execFileSync("find", [
        data,
        device,
        "-type",
        "f",
        "-exec",
        "sync",
        "{}",
        "+",
      ]);
      await start();
    },
    stop: () => kill().then(() => fs.rmSync(data, { recursive: true })),
  };
}
