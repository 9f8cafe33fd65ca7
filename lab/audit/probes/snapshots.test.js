// Downloads that are too long for the log, and records that are too large for a message.
import assert from "node:assert/strict";
import { test } from "node:test";
import { noise, until } from "../harness/basics.js";
import { WebSocket } from "../harness/sdk.js";
import { Bench, MUSEUM, SPACE, create, update } from "./bench.js";

const SHORT_LOG = ["--", "--log-bytes", 1 << 20];
const RECORDS = 2000;
const TEXT_BYTES = 20_000;

/** Sockets that deliver only as many bytes as they are allowed, and lose the rest. */
function rationedLink() {
  let limit = 0;
  const link = {
    received: 0,
    largest: 0,
    allow: (bytes) => (limit = link.received + bytes),
    isSpent: () => link.received >= limit,
    Socket: class extends WebSocket {
      #silent = false;

      emit(event, data, ...rest) {
        if (event === "message") {
          if ((this.#silent ||= link.isSpent())) return false;
          link.received += data.byteLength;
          link.largest = Math.max(link.largest, data.byteLength);
        }
        return super.emit(event, data, ...rest);
      }
    },
  };
  return link;
}

test("a snapshot goes on when the log is trimmed past its start", async (t) => {
  const bench = await Bench.start(t, { migrations: MUSEUM, flags: SHORT_LOG });
  const texts = new Map();
  const put = (id, text) => {
    texts.set(id, text);
    return create("drafts", id, { text });
  };
  const idOf = (n) => `${n}`.padStart(4, "0");
  for (let n = 0; n < RECORDS; n += 40) {
    await bench.write(
      1,
      ...Array.from({ length: 40 }, (_, i) => put(idOf(n + i), noise(TEXT_BYTES))),
    );
  }
  const link = rationedLink();
  const db = await bench.device("tablet", 4, { connect: false, WebSocket: link.Socket });
  for (let round = 0; round < 3; round++) {
    link.allow((TEXT_BYTES * RECORDS) / 4);
    db.connect();
    await until("the link is spent", () => link.isSpent());
    // To disconnect drops whatever the device has yet to take in.
    const due = ((round + 1) * RECORDS) / 5;
    await until("the device has taken most of that in", () => db.details.progress?.received > due);
    assert.equal(db.space(SPACE).drafts.list().length, 0);
    db.disconnect();
    // Records on both sides of the download change, and then the log forgets that they did.
    for (const n of [round, RECORDS - 1 - round]) {
      await bench.write(4, put(idOf(n), `round ${round}`), put(`${idOf(n)}-new`, "new"));
    }
    for (const id of [idOf(10 + round), idOf(RECORDS - 10 - round)]) {
      await bench.write(6, { op: "delete", collection: "drafts", id });
      texts.delete(id);
    }
    const head = parseInt((await bench.get("log?limit=1")).headers.get("shapeshift-cursor"));
    await until("the log is trimmed", async () => {
      await bench.write(1, put("filler", `${Date.now()}`.repeat(20_000)));
      return (await bench.get("log?limit=1")).body.floor > head;
    });
  }
  link.allow(Infinity);
  db.connect();
  await db.synced();
  assert.ok(link.received < 1.5 * TEXT_BYTES * RECORDS, "it did not start again");
  const shown = db.space(SPACE).drafts.list();
  assert.equal(shown.length, texts.size);
  for (const { id, text } of shown) assert.ok(text === texts.get(id), `${id} is as last written`);
});

test("a record of more than 64 MiB reaches a new device in pieces", async (t) => {
  const bench = await Bench.start(t, { flags: [...SHORT_LOG, "--quota-record=0"] });
  const names = Array.from({ length: 80 }, (_, i) => `f${i}`);
  const fields = Object.fromEntries(names.map((name) => [name, "string"]));
  bench.migrations = bench.file(
    "1.json",
    JSON.stringify({ version: 1, steps: [{ create: "atlases", fields }] }),
  );
  await bench.must("migrate", "publish", bench.migrations);
  await bench.write(1, ...["a", "large", "z"].map((id) => create("atlases", id, {})));
  const values = new Map(names.map((name) => [name, noise(1_000_000)]));
  const valueOf = (name) => values.get(name);
  for (const name of names)
    await bench.write(1, update("atlases", "large", { [name]: valueOf(name) }));
  const link = rationedLink();
  link.allow(Infinity);
  const db = await bench.device("tablet", 1, { WebSocket: link.Socket });
  await db.synced();
  assert.ok(link.largest < 56 << 20, `a message had ${link.largest} bytes`);
  const { atlases } = db.space(SPACE);
  assert.equal(atlases.list().length, 3);
  for (const name of names) assert.ok(atlases.get("large")[name] === valueOf(name), name);
});
