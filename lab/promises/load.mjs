// Two kinds of stress, with no node down. Ordinary writers to 32 groups, and so to every shard, time their verdicts throughout.
//   overload   Hundreds of new devices download large spaces over and over, while backlogs arrive. No shard may stop giving verdicts (P14).
//   megabyte   One subject sends edits of 1 MB without pause. The other groups' ack p99 must stay within 250 ms (P17).
// The stress comes from a process of its own, which is this file again, so that it does not delay the writers that measure.
import crypto from "node:crypto";
import fs from "node:fs";
import { fileURLToPath } from "node:url";
import { start } from "../harness/process.ts";
import { requireDependency } from "../harness/devices/load-sdk.js";
import { now, request, sleep, unsure } from "./lib.mjs";

const PROTOCOL = 8; // As in spec/protocol.md.

const BIG = Array.from({ length: 8 }, (_, i) => `big${i}:x`),
  noise = (n) => crypto.randomBytes(n).toString("base64").slice(0, n);
const create = (id, text) => ({ op: "create", collection: "loads", id, set: { text } });

export async function stress({ c, w, log, say }) {
  const urls = c.nodes.map((x) => x.direct),
    seqs = Array(32).fill(0);
  const { fingerprint } = (await c.must("/v1/catalog")).versions.find((v) => v.version === 2);
  async function phase(name, ms, tokens) {
    let on = true;
    const waits = [],
      file = `${w.dir}/${name}.json`;
    fs.writeFileSync(file, JSON.stringify({ name, urls, tokens, fingerprint, ms }));
    const p =
      tokens &&
      start(process.execPath, [...process.execArgv, fileURLToPath(import.meta.url), file], {
        log: `${w.dir}/${name}.log`,
      });
    const writers = seqs.map(async (_, g) => {
      const token = w.token(`calm${g}`);
      for (let i = g; on; await sleep(100)) {
        const t0 = now(),
          body = {
            version: 2,
            writer: "w",
            edits: [{ seq: ++seqs[g], ops: [create("r", `${seqs[g]}`)] }],
          };
        let r;
        while (
          unsure(
            (r = await request(`${urls[i++ % urls.length]}/v1/spaces/calm${g}:x/edits`, {
              token,
              body,
            })),
          ) &&
          now() - t0 < 120000
        )
          await sleep(50);
        waits.push(now() - t0);
        if (r.body.verdicts?.[0].status !== "applied")
          return log("wrong", {
            promise: "P14",
            kind: `an ordinary edit got no verdict during ${name}`,
            detail: JSON.stringify(r.body),
          });
      }
    });
    await (p ? p.done : sleep(ms));
    on = false;
    await Promise.all(writers);
    waits.sort((a, b) => a - b);
    const out = {
      name,
      edits: waits.length,
      p99: Math.round(waits[Math.floor(waits.length * 0.99)]),
      longest: Math.round(waits.at(-1)),
      did: p && fs.readFileSync(`${w.dir}/${name}.log`, "utf8").trim().slice(-300),
    };
    log("stress", out);
    say(JSON.stringify(out));
  }
  await phase("calm", 5000);
  await phase("megabyte", 15000, [w.token("mallory", ["mallory:*"])]);
  await Promise.all(
    BIG.map(async (space) => {
      for (let seq = 1; seq <= 12; seq++)
        await c.must(`/v1/spaces/${space}/edits`, {
          version: 2,
          writer: "fill",
          edits: [
            { seq, ops: Array.from({ length: 1000 }, (_, k) => create(`${seq}-${k}`, noise(700))) },
          ],
        });
    }),
  );
  await phase(
    "overload",
    30000,
    Array.from({ length: 660 }, (_, i) => w.token(`storm${i}`)),
  );
}

if (process.argv[1] === fileURLToPath(import.meta.url)) {
  const { name, urls, tokens, fingerprint, ms } = JSON.parse(fs.readFileSync(process.argv[2])),
    did = { edits: 0, downloads: 0, megabytes: 0 };
  setTimeout(
    () => (
      console.log(JSON.stringify({ ...did, megabytes: Math.round(did.megabytes) })),
      process.exit(0)
    ),
    ms,
  );
  async function send(i, token, space, edits) {
    // `edits` gives the JSON of the edits from a number on, and their count.
    for (let seq = 1; ;) {
      const [text, count] = edits(seq),
        r = await request(`${urls[i % urls.length]}/v1/spaces/${space}/edits`, {
          token,
          body: `{"version":2,"writer":"w${i}","edits":[${text}]}`,
          ms: 60000,
        });
      if (r.status === 200) {
        seq += count;
        did.edits += count;
      } else await sleep(20);
    }
  }
  if (name === "megabyte") {
    const op = JSON.stringify(create("r", noise(1000000)));
    for (let i = 0; i < 24; i++)
      send(i, tokens[0], "mallory:x", (seq) => [`{"seq":${seq},"ops":[${op}]}`, 1]);
  } else {
    const text = noise(40);
    tokens
      .slice(600)
      .forEach((token, i) =>
        send(i, token, BIG[i % BIG.length], (seq) => [
          Array.from({ length: 1000 }, (_, k) =>
            JSON.stringify({ seq: seq + k, ops: [create(`b${i}-${k}`, text)] }),
          ).join(),
          1000,
        ]),
      );
    // These devices speak just enough of spec/protocol.md to download a space, and throw the bytes away.
    const WebSocket = requireDependency("ws");
    const num = (n) => {
      const b = [];
      for (; n > 127; n = Math.floor(n / 128)) b.push((n % 128) | 128);
      return Buffer.from([...b, n]);
    };
    const str = (s) => Buffer.concat([num(Buffer.byteLength(s)), Buffer.from(s)]),
      frame = (kind, ...f) =>
        Buffer.concat([
          num(kind),
          str(Buffer.concat(f.map((x) => (typeof x === "string" ? str(x) : num(x))))),
        ]);
    const download = (token, i) => {
      const ws = new WebSocket(`${urls[i % urls.length].replace("http", "ws")}/v1/sync`);
      ws.on("error", () => {}).on("close", () => setTimeout(download, 200, token, i));
      ws.on("open", () =>
        ws.send(
          Buffer.concat([
            frame(
              1,
              PROTOCOL,
              token,
              noise(16).replace(/\W/g, "x"),
              2,
              fingerprint,
              1000,
              0,
              0,
              0,
              "",
              0,
              0,
              "",
              "",
              0,
            ),
            frame(2, BIG[i % BIG.length], 0, "", 0, 0),
          ]),
        ),
      );
      ws.on("message", (b) => {
        did.megabytes += b.length / 1e6;
        for (let at = 0; at < b.length;) {
          const next = () => {
              let n = 0;
              for (let s = 1; ; s *= 128) {
                n += (b[at] & 127) * s;
                if (b[at++] < 128) return n;
              }
            },
            kind = next(),
            size = next();
          if (kind === 32) ws.send(frame(33, Math.floor(now())));
          if (kind === 69) {
            did.downloads++;
            ws.close();
          }
          if (kind === 74)
            did.lastClose = b
              .subarray(at, at + size)
              .toString()
              .replace(/[^ -~]/g, " ");
          at += size;
        }
      });
    };
    tokens.slice(0, 600).forEach(download);
  }
}
