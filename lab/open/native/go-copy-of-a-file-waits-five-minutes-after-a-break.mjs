// Written by a model. A Go tablet copies a photo's reference to another space, so it must download the photo and upload it there. Its link goes down for 70 s during the download,
// and is then sound. The photo does not arrive within 40 s. CONTROL=1 has the link down for a second.
import crypto from "node:crypto";
import net from "node:net";
import { CONTROL, create, deadline, end, freePort, need, node, until } from "./lib/world.mjs";
import { device } from "./lib/apps.mjs";
deadline(170);
const n = await node(["version: 1\nsteps:\n  - {create: jobs, fields: {photo: file}}\n"]),
  [A, B] = ["north:a", "north:b"],
  photo = crypto.randomBytes(2 << 20);
const ben = await device(n, "ben", { spaces: [A] }),
  ref = await ben.addFile(photo);
await ben.edit(A, create("jobs", "pump", { photo: ref }));
await ben.syncOnce();
const port = await freePort();
let carried = 0,
  downUntil = 0;
net
  .createServer((a) => {
    if (Date.now() < downUntil) return a.on("error", () => {}).destroy();
    const b = net.connect(n.port, "127.0.0.1"),
      close = () => (a.destroy(), b.destroy());
    for (const s of [a, b]) s.on("error", close);
    a.on("close", close).pipe(b).pipe(a);
    b.on("data", (d) => {
      if ((carried += d.length) > 1_000_000 && !downUntil) {
        downUntil = Date.now() + (CONTROL ? 1000 : 70_000);
        close();
      }
    });
  })
  .listen(port, "127.0.0.1");
const ana = await device(n, "ana", {
  spaces: [A, B],
  urls: [`http://127.0.0.1:${port}`],
  offline: false,
});
need(
  await until(30_000, () => ana.get(A, "jobs", "pump").catch(() => {})),
  "the tablet did not sync",
);
await ana.edit(B, create("jobs", "copy", { photo: ref }));
const isThere = await until(110_000, async () => (await n.file(B, ref)).bytes?.equals(photo));
need(downUntil, "the link never broke");
end(
  isThere,
  `expected the photo in the second space within 40 s of the link's return; it is ${isThere ? "there" : "not"}, after ${(carried / 1e6).toFixed(1)} MB`,
);
