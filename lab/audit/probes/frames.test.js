// The probes' bare socket must hear a frame that comes in one packet with the answer to its upgrade.
import assert from "node:assert";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:net";
import test from "node:test";
import { bareSocket, frameOf, KINDS } from "../harness/frames.js";

const WEBSOCKET_GUID = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

test("a bare socket hears a refusal that comes with the upgrade", async (t) => {
  const refusal = frameOf(KINDS.close, Buffer.from([0]));
  const server = createServer(async (connection) => {
    connection.on("error", () => {});
    const [, key] = /Key: (.*)\r/i.exec(await once(connection, "data"));
    const accept = createHash("sha1").update(`${key}${WEBSOCKET_GUID}`).digest("base64");
    const head = `HTTP/1.1 101 \r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: ${accept}\r\n\r\n`;
    connection.end(
      Buffer.concat([Buffer.from(head), Buffer.from([0x82, refusal.length]), refusal]),
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());

  const socket = await bareSocket(t, `http://127.0.0.1:${server.address().port}`);
  let heard = false;
  socket.on(`frame ${KINDS.close}`, () => (heard = true));
  await once(socket, "close");
  await new Promise(setImmediate);
  assert.ok(heard);
});
