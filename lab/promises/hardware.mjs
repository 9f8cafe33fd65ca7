// Faults of power, disks and clocks. They need bin/faultnode, which is the server on a disk and a clock that obey a file.
import fs from "node:fs";
import { ROOT } from "../harness/product.js";
import { sleep, until } from "./lib.mjs";

export const DAY = 86400;
const YEAR = 365 * DAY;

// Makes a workspace start faulty nodes, and sign tokens that are valid whatever their clocks say.
export function rig(w) {
  const today = Math.floor(Date.now() / 1000);
  w.server = `${ROOT}bin/faultnode`;
  w.flags = ["--auth-max-lifetime", "0"];
  w.claims = { iat: today - 20 * YEAR, exp: today + 20 * YEAR };
  w.admin = w.token("ops", [], { scope: "shapeshift:admin" });
}
export function impose(x, conditions) {
  x.conditions = { ...x.conditions, ...conditions };
  fs.writeFileSync(`${x.data}.new`, JSON.stringify(x.conditions));
  fs.renameSync(`${x.data}.new`, `${x.data}.conditions`);
}
export const setClock = (x, seconds) => impose(x, { ClockOffset: seconds * 1e9 });
export const filesOf = (dir) =>
  fs
    .readdirSync(dir, { recursive: true })
    .map((f) => `${dir}/${f}`)
    .filter((f) => fs.statSync(f, { throwIfNoEntry: false })?.isFile());
export function flipBit(file, r) {
  const bytes = fs.readFileSync(file);
  if (bytes.length) bytes[r.int(0, bytes.length - 1)] ^= 1 << r.int(0, 7);
  fs.writeFileSync(file, bytes);
}

// The faults, by name. `served` waits until every shard has given verdicts, and notes it if one has not.
export function hardwareFaults(c, r, served) {
  const one = () => r.pick(c.nodes),
    hold = () => sleep(r.int(500, 3500));
  async function losePower(xs) {
    for (const x of xs) {
      x.process.meant = true;
      impose(x, { PowerLost: true });
    }
    await Promise.all(xs.map((x) => x.process.done));
    for (const x of xs) impose(x, { PowerLost: false });
  }
  // A node may stop while its disk is bad. It is started again once the disk is mended.
  async function badDisk(xs, conditions, meanwhile) {
    for (const x of xs) {
      x.process.meant = true;
      impose(x, conditions);
    }
    await meanwhile();
    for (const x of xs)
      impose(x, Object.fromEntries(Object.keys(conditions).map((k) => [k, null])));
    await sleep(500);
    for (const x of xs) {
      if (!x.process.gone && !conditions.FailSync && !conditions.HangTables)
        x.process.meant = false;
      else {
        await c.stop(x);
        c.start(x);
      }
    }
  }
  return {
    async "power-one"(name) {
      const x = one();
      await losePower([x]);
      await served(name);
      c.start(x);
    },
    async "power-all"() {
      await losePower(c.nodes);
      for (const x of r.shuffle(c.nodes)) {
        c.start(x);
        await sleep(r.int(0, 300));
      }
    },
    async "power-all-twice"() {
      await losePower(c.nodes);
      c.nodes.forEach((x) => c.start(x));
      await sleep(r.int(200, 3000));
      await losePower(c.nodes);
      c.nodes.forEach((x) => c.start(x));
    },
    async "power-all-on-slow-disks"() {
      for (const x of c.nodes) impose(x, { SlowSync: r.int(20, 300) * 1e6 });
      await hold();
      await losePower(c.nodes);
      for (const x of c.nodes) impose(x, { SlowSync: 0 });
      c.nodes.forEach((x) => c.start(x));
    },
    "failing-disk": (name) => badDisk([one()], { FailSync: true }, () => served(name)),
    "slow-disk": (name) => badDisk([one()], { SlowSync: 2e9 }, () => served(name).then(hold)),
    "stuck-store": (name) => badDisk([one()], { HangTables: true }, () => served(name).then(hold)),
    "full-disk": (name) => badDisk([one()], { DiskFull: true }, () => served(name).then(hold)),
    "all-disks-full": () => badDisk(c.nodes, { DiskFull: true }, hold),
    async "flipped-bits"() {
      const x = one();
      await c.stop(x);
      for (const f of filesOf(x.data)) if (!f.endsWith("/NODE") && r() < 0.4) flipBit(f, r);
      c.start(x);
      // A running node that finds its log damaged stops, and mends itself at its next start.
      x.process.meant = true;
      if (await until(5000, () => x.process.gone)) c.start(x);
      else x.process.meant = false;
    },
    // The clocks stay wrong through the faults that follow.
    async "wrong-clocks"(name) {
      for (const x of c.nodes)
        setClock(x, r.pick([-1, 1]) * r.pick([0, 90, DAY, 100 * DAY, 9 * YEAR]));
      await served(name);
    },
  };
}
