// Shows how fixture.tar.xz was made. It runs only from the root of a built checkout of release 0.1.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import net from "node:net";
import { near, scratch, takePorts, until, World } from "../drive.mjs";
import story from "../story.mjs";
import * as app from "./app.mjs";
import * as rig from "./rig.mjs";

await takePorts(story.port);
const world = new World(story, scratch());
if (!world.offline("version").includes("protocol 7"))
  throw new Error("a fixture must be made by release 0.1");

const files = [1, 2].map((v) =>
  world.text(`migrations/00${v}.yaml`, story.migrations[v]),
);
world.offline(
  "gen",
  "--migrations",
  world.at("migrations"),
  "--out",
  world.at("v2.mjs"),
);
fs.mkdirSync(world.at("devices"));
await world.start(["node"]);
world.command("migrate", "publish", ...files);
const op = (op, id, set) => ({ op, collection: "inspections", id, set });
const parts = (note) => [
  { sku: "seal", qty: 1, note },
  { sku: "bolt", qty: 8 },
];
const write = (...edits) => world.write("office", app.SPACE, 2, edits);
for (const id of rig.USERS.flatMap((user) => [user, `${user}-gone`]))
  await write(op("create", id, { title: "Valve", bolts: 10, parts: parts() }));

// A link that stops carrying a connection's bytes once it has taken half of a photo.
let stalls = 0;
const link = net.createServer((device) => {
  const node = net.connect(story.port + 1, "127.0.0.1");
  device.pipe(node).pipe(device);
  device.on("data", () => {
    if (device.bytesRead < app.PHOTO_BYTES / 2 || device.isPaused()) return;
    device.unpipe(node).pause();
    stalls++;
  });
  for (const end of [device, node]) end.on("error", () => {});
});
await new Promise((done) => link.listen(0, "127.0.0.1", done));
const optionsOf = async (user) => ({
  ...(await rig.optionsOf(world, user)),
  smallReserve: true,
  url: `http://127.0.0.1:${link.address().port}`,
});
const office = (step, id) =>
  step === "race"
    ? write(op("update", id, { title: "Theirs" }), op("delete", `${id}-gone`))
    : until("half of the photo", () => stalls > rig.USERS.indexOf(id));

const [sdk, shown] = [await rig.bundle(world.at("old")), {}];
const browser = await rig.startBrowser(world);
for (const user of rig.IN_PAGE) {
  const page = await browser.tab("old");
  await page.exposeFunction("office", office);
  let dump;
  [shown[user], dump] = await page.evaluate(
    async (options) => {
      const { app, launch, office } = globalThis;
      const db = await launch(options);
      await app.work(db, office);
      const shown = await app.look(db);
      await db.close();
      return [shown, await app.dumpDatabase(options.user)];
    },
    await optionsOf(user),
  );
  world.text(`${user}.json`, dump);
}
await browser.close();

const own = app.ownStorage();
const expo = rig.expoStorage(sdk, world.at("expo.db"));
for (const [user, storage] of Object.entries({ expo, own })) {
  const WebSocket = rig.require("ws");
  const db = await app.launch(sdk, storage, {
    ...(await optionsOf(user)),
    WebSocket,
  });
  await app.work(db, office);
  shown[user] = await app.look(db);
  await db.close();
}
world.text("own.json", app.toJson(own.state));

// The Go client has two conflicts, and has dismissed one. One launch then retries an edit, and writes to two spaces.
await write(op("create", "gus", { title: "Valve", bolts: 10, parts: parts() }));
const edit = (space, ...ops) => ({ space, ops });
world.go({ sync: true });
await write(
  op("update", "gus", { title: "Theirs" }),
  op("update", "gus", { fax: "Theirs" }),
);
const mine = [{ title: "Mine" }, { fax: "Mine" }].map((set) =>
  edit(app.SPACE, op("update", "gus", set)),
);
const early = edit(
  app.SPACE,
  op("update", "gus", { bolts: 12 }),
  op("delete", "later"),
);
world.go({ edits: [...mine, early], sync: true });
await write(op("create", "later", { title: "Later" }), {
  ...op("update", "gus", { bolts: 110 }),
  base: { bolts: 10 },
});
world.go({ sync: true });
const elsewhere = edit("south:crew-9", op("create", "gus", { title: "South" }));
shown.gus = world.go({ dismiss: "fax", retry: true, edits: [elsewhere] });
world.text("shown.json", JSON.stringify(shown, null, 1));

// The office then changes the very item that each device has changed, which gives it another id on the server.
for (const id of rig.USERS)
  await write(op("update", id, { parts: parts("worn") }));
await world.stop();
execFileSync(
  "tar",
  [
    "--owner=0",
    "--group=0",
    "-cJf",
    near("stores/fixture.tar.xz"),
    "-C",
    world.dir,
    ...fs.readdirSync(world.dir),
  ],
  { env: { ...process.env, XZ_OPT: "-9" } },
);
process.exit();
