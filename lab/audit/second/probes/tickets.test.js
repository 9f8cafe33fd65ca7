// A ticket is a token's last 24 bytes, which stand for it on a very bad link (spec/protocol.md).
// These probes send hand-made frames, to a node other than the one that was given the token.

import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import {
  bareSocket,
  frameOf,
  framesOf,
  KINDS,
  numberBytes,
  reader,
  tap,
} from "../../harness/frames.js";
import { Caller } from "../lib/http.js";
import { story } from "../lib/story.js";
import { range, sleep, within } from "../lib/util.js";

const A = "a:crew";
const BRIEF = 11;
const ticketOf = (token) => token.slice(-24);
const string = (text) => Buffer.concat([numberBytes(text.length), Buffer.from(text)]);

/** Returns a function that sends a real device's Hello with another token, and says what came back. */
async function greeter(s) {
  const { Socket, sentOf } = tap();
  const own = s.cluster.token("sample", { spaces: { write: [A] } });
  await s.device("sample", 1, [A], { WebSocket: Socket, token: own });
  const [sample] = sentOf(KINDS.hello);
  const [{ fields: hello }] = framesOf(sample);
  const r = reader(hello);
  const [protocol, , start] = [r.number(), r.string(), r.at()];
  const skip = (...kinds) => (kinds.forEach((kind) => r[kind]()), r.at());
  // From the author to the digest, and then the pin and the subject.
  const middle = hello.subarray(
    start,
    skip("string", "number", "string", "number", "number", "number", "number", "string", "number"),
  );
  const rest = hello.subarray(skip("number", "string"));
  return async (node, token, { ticket = false, subject } = {}) => {
    const socket = await bareSocket(s.t, s.cluster.urls[node]);
    const pin = [Buffer.of(subject ? 1 : 0), string(subject ?? "")];
    const fields = [numberBytes(protocol), string(token), middle, ...pin, rest];
    const brief = frameOf(BRIEF, Buffer.of(+ticket));
    const [welcome, close] = [KINDS.welcome, KINDS.close].map((k) => once(socket, `frame ${k}`));
    socket.send(Buffer.concat([frameOf(KINDS.hello, Buffer.concat(fields)), brief]));
    const closed = close.then(([bytes]) => bytes.toString("latin1", 1, 1 + bytes[0]));
    const dropped = once(socket, "close").then(async () => {
      await sleep(1000); // its last frames come first
      throw new Error("the node closed the connection, and did not say why");
    });
    const got = await Promise.race([
      welcome.then(([bytes]) => `welcome ${bytes}`),
      closed,
      dropped,
    ]);
    return { got, closed, socket };
  };
}

story("a ticket stands for its own token alone", { size: 3, versions: 1 }, async (s) => {
  const greet = await greeter(s);
  const token = s.cluster.token("ana-the-user", { spaces: { write: [A] } });
  const ticket = ticketOf(token);
  assert.equal((await greet(1, ticket, { ticket: true })).got, "busy");
  await greet(0, token);
  assert.match((await greet(1, ticket, { ticket: true })).got, /^welcome.*ana-the-user/s);

  const guesses = ["", ticket.slice(1), ticket.slice(0, 23), `x${ticket}`, "\0".repeat(24)];
  for (const guess of [...guesses, ticketOf(s.admin.token)]) {
    for (const node of [0, 2]) {
      assert.doesNotMatch((await greet(node, guess, { ticket: true })).got, /^welcome/, guess);
    }
  }
  assert.equal((await greet(0, ticket)).got, "needs_auth");
  assert.equal((await greet(2, ticket, { ticket: true, subject: "bo" })).got, "needs_auth");
  assert.equal((await new Caller(s.cluster.urls, ticket).call("/v1/catalog")).status, 401);

  // Neither a bad token that ends like hers, nor many good ones of another subject, displace hers.
  const mallory = () =>
    s.cluster.token("mallory", { jti: `${Math.random()}`, pad: "x".repeat(9000) });
  assert.equal((await greet(0, mallory().slice(0, -24) + ticket)).got, "needs_auth");
  for (const _ of range(40)) {
    const flood = await Promise.all(range(50).map(() => greet(0, mallory())));
    flood.forEach(({ socket }) => socket.terminate());
  }
  assert.match((await greet(2, ticket, { ticket: true })).got, /^welcome.*ana-the-user/s);
});

story(
  "a ticket ends with its token: expired, revoked, or its key removed",
  { size: 3, versions: 1 },
  async (s) => {
    const greet = await greeter(s);
    async function expectEnd(subject, claims, end) {
      const token = s.cluster.token(subject, { spaces: { write: [A] }, ...claims });
      await greet(0, token);
      const open = await greet(1, ticketOf(token), { ticket: true });
      assert.match(open.got, /^welcome/);
      await end();
      assert.equal(await within(90_000, `the end of ${subject}`, open.closed), "needs_auth");
      await sleep(6000);
      for (const node of range(3)) {
        assert.doesNotMatch((await greet(node, ticketOf(token), { ticket: true })).got, /^welcome/);
      }
    }
    await Promise.all([
      expectEnd("expired", { exp: Math.floor(Date.now() / 1000) + 10 }, () => {}),
      expectEnd("revoked", {}, () => s.cluster.must("token", "revoke", "revoked")),
    ]);
    const { publicKey } = generateKeyPairSync("ed25519");
    await expectEnd("keyless", {}, () =>
      fs.writeFileSync(
        `${s.cluster.dir}/key.pub`,
        publicKey.export({ type: "spki", format: "pem" }),
      ),
    );
  },
);
