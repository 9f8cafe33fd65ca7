// Promised (docs/erasure.md): the server refuses the bytes of a photo that a late edit adds to an erased record, and the device drops it.
//
// Ana's unsent edit waits on a tablet that Bo syncs. That empties her edit, but leaves her upload, which the server cannot tie to the record.
import assert from "node:assert";
import { open } from "../../js/client/dist/index.js";
import { NodeSocket } from "../../js/client/dist/node-socket.js";
import { memory } from "../../js/client/dist/storage/memory.js";
import { knownBug, show, SPACE, World } from "./world.js";

knownBug("a photo for an erased record is not uploaded", async () => {
  const w = await World.start([`{create: customers, fields: {photo: file}}`], { auth: true });
  const [ana, bo] = ["ana", "bo"].map((name) => w.token(name, "--write", SPACE));
  await w.post(1, { op: "create", collection: "customers", id: "c" });
  const options = { url: w.url, schema: await w.schema(1), spaces: [SPACE], storage: memory() };
  const db = await open({ ...options, token: ana, WebSocket: NodeSocket });
  w.devices.push({ db });
  await db.synced();
  db.disconnect();
  const photo = await db.files.add(Buffer.from("a passport"), { type: "image/jpeg" });
  await db.space(SPACE).customers.update("c", { photo });
  await w.http("records/customers/c/erase?version=1", {});
  for (const token of [bo, ana]) {
    await db.signOut();
    db.setToken(token);
    db.connect();
    await db.synced();
  }
  await db.files.uploaded();
  const reply = await fetch(`${w.url}/v1/spaces/${SPACE}/files/${photo.split(":")[1]}`, {
    headers: { authorization: `Bearer ${bo}` },
  });
  assert.notEqual(reply.status, 200, `the server serves ${show(await reply.text())}`);
});
