// Written by a model. A Go tablet has most of a photo of 2 MB when its link goes down for 70 s. Its app asks until it has the photo, and all of it is fetched again.
// CONTROL=1 has the link down for a second.
import crypto from "node:crypto";
import net from "node:net";
import { CONTROL, create, deadline, end, freePort, need, node, sleep } from "./lib/world.mjs";
import { device } from "./lib/apps.mjs";
deadline(175);
const n = await node(["version: 1\nsteps:\n  - {create: jobs, fields: {photo: file}}\n"]),
  S = "north:crew",
  photo = crypto.randomBytes(2 << 20);
const ben = await device(n, "ben", { spaces: [S] }),
  ref = await ben.addFile(photo);
await ben.edit(S, create("jobs", "pump", { photo: ref }));
await ben.syncOnce();
const port = await freePort(),
  open = new Set();
let carried = 0,
  downUntil = 0;
net
  .createServer((a) => {
    if (Date.now() < downUntil) return a.on("error", () => {}).destroy();
    const b = net.connect(n.port, "127.0.0.1"),
      close = () => (a.destroy(), b.destroy(), open.delete(close));
    open.add(close);
    a.pipe(b);
    for (const s of [a, b]) s.on("error", close);
    a.on("close", close);
    b.on("end", () => a.end());
    b.on("data", (d) => {
      if (Date.now() < downUntil) return;
      a.write(d);
      carried += d.length;
      if (!downUntil && carried > 1_500_000) {
        downUntil = Date.now() + (CONTROL ? 1000 : 70_000);
        setTimeout(() => open.forEach((f) => f()), 300);
      }
    });
  })
  .listen(port, "127.0.0.1");
const ana = await device(n, "ana", { spaces: [S], urls: [`http://127.0.0.1:${port}`] });
await ana.syncOnce();
while (!(await ana.ask("readFile", { space: S, ref }).catch(() => {}))) await sleep(1000);
need(downUntil, "the link never went down");
end(
  carried < 3_000_000,
  `expected a download of 2.1 MB that goes on where it had stopped; came ${(carried / 1e6).toFixed(1)} MB`,
);
