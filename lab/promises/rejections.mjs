// Late edits that are rejected, and then repeated. The main workload keeps sums away from rejections, so these
// cases run beside it, under the same faults. Each has spaces of its own, and knows exactly what it must end with.
import { isDeepStrictEqual } from "node:util";
import { rng, sdk, within } from "./lib.mjs";

const { open, memory } = await sdk();
class Broken extends Error {}

// Plays cases until `running` says no, and records the outcome of each.
export async function rejections({ c, w, log, seed, lane, running }) {
  for (let n = 0; running(); n++) {
    const r = rng(`${seed}/rejections/${lane}/${n}`),
      spaces = ["a", "b", "c"].map((s) => `late${lane}-${n}${s}:x`),
      name = Object.keys(cases)[(lane + n) % Object.keys(cases).length],
      told = [name, spaces[0]],
      seqs = {};
    const db = await open({
      url: r.shuffle(c.urls),
      schema: await w.schema(2),
      storage: memory(),
      spaces: r() < 0.5 ? spaces : spaces.slice(0, 1),
      token: w.token("late"),
    });
    const same = (promise, kind, got, want) => {
      if (isDeepStrictEqual(got, want)) return;
      const detail = `${told.join(", ")}: got ${JSON.stringify(got)}, and not ${JSON.stringify(want)}`;
      log("wrong", { promise, kind, detail });
      throw new Broken();
    };
    const t = {
      c,
      r,
      db,
      spaces,
      told,
      same,
      jobs: db.space(spaces[0]).jobs,
      get: (space, id) => c.must(`/v1/spaces/${space}/records/jobs/${id}?version=2`),
      move: (id, from, to) =>
        c.must(`/v1/spaces/${from}/records/jobs/${id}/move?version=2`, { to }),
      conflicts: async (space) =>
        (await c.all(space, "conflicts?version=2", "conflicts")).map(
          (x) => `${x.kind} of ${x.lost.subject}'s change to ${x.id}`,
        ),
      async sync() {
        db.connect();
        same("P13", "a device did not finish syncing", await within(240000, db.synced()), true);
      },
      async office(space, op) {
        const seq = (seqs[space] = (seqs[space] ?? 0) + 1),
          edits = [{ seq, ops: [{ collection: "jobs", ...op }] }],
          { verdicts } = await c.must(`/v1/spaces/${space}/edits`, {
            version: 2,
            writer: "office",
            edits,
          });
        same("P3", "a good edit was rejected", verdicts[0].status, "applied");
      },
      // The author retries its rejected edits, an admin applies them, or both do, in either order.
      async repeat(space, by = r.shuffle(["author", "admin"]).slice(r.int(0, 1))) {
        const kept = await c.all(space, "rejections", "rejections");
        same("P16", "the server did not keep a rejected edit", kept.length, db.rejected.length);
        for (const who of by) {
          told.push(`repeated by the ${who}`);
          if (who === "author") for (const e of db.rejected) await e.retry();
          else
            for (const e of kept)
              await c.must(`/v1/admin/spaces/${space}/rejections/${e.position}/apply`, {});
          await t.sync();
        }
      },
    };
    try {
      for (const id of ["a", "b"]) await t.jobs.create({ id, count: 0 });
      await t.sync();
      db.disconnect();
      await cases[name](t);
      log("case", { name });
    } catch (e) {
      if (!(e instanceof Broken))
        log("wrong", {
          promise: "D18",
          kind: "a good request failed",
          detail: `${told.join(", ")}: ${e.message}`,
        });
    }
    await db.close();
  }
}

const hundredMore = (id) => ({ op: "update", id, set: { count: 100 }, base: { count: 0 } });
const cases = {
  // Each edit adds to two jobs, of which one moves. That one then stays away, is deleted there, or comes back.
  async parted(t) {
    const { r, db, spaces, told, same, jobs, get, move, conflicts, sync, office, repeat } = t,
      [home] = spaces,
      edits = r.int(1, 3),
      hops = r.int(1, 2),
      away = spaces[hops],
      fate = r.pick(["stays away", "is deleted", "comes back"]),
      last = fate === "comes back" ? home : away,
      counts = async (space) => [
        (await get(home, "a")).count,
        jobs.get("a").count,
        (await get(space, "b")).count,
      ];
    let sum = 0;
    for (let i = 0; i < edits; i++) {
      sum += r.int(1, 9);
      await db.transact(home, (tx) => {
        for (const id of ["a", "b"]) tx.jobs.update(id, { count: sum });
      });
    }
    told.push(`${edits} edits`, `${hops} moves`, `the job ${fate}`);
    for (let i = 0; i < hops; i++) await move("b", spaces[i], spaces[i + 1]);
    await office(home, hundredMore("a"));
    await office(away, hundredMore("b"));
    await sync();
    same(
      "P3",
      "a parted edit is not rejected and kept whole",
      db.rejected.map((e) => [e.code, ...e.ops.map((op) => op.id)]),
      Array.from({ length: edits }, () => ["parted", "a", "b"]),
    );
    same("P3", "a parted edit had an effect", await counts(away), [100, 100, 100]);
    if (fate === "comes back") {
      await move("b", away, home);
      await repeat(home);
    } else {
      if (fate === "is deleted") await office(away, { op: "delete", id: "b" });
      await repeat(home, ["author"]); // An admin can only apply an edit whole.
    }
    same(
      "P12",
      "the retry of a parted edit has the wrong conflicts",
      [...new Set([...(await conflicts(home)), ...(await conflicts(away))])],
      fate === "is deleted" ? ["delete of late's change to b"] : [],
    );
    if (fate === "is deleted") await office(away, { op: "restore", id: "b" });
    same(
      "D49",
      "a parted edit has lost or repeated an addition",
      await counts(last),
      Array(3).fill(100 + sum),
    );
  },
  // An edit adds to one job, and is rejected because it also changes a locked one. Further additions were made on top of it.
  async "on top"({ r, db, spaces, told, same, jobs, get, move, sync, office, repeat }) {
    const [home] = spaces,
      first = r.int(10, 40),
      later = r.int(1, 3),
      moved = r.pick([[], ["a"], ["a", "b"]]),
      where = moved.length ? spaces[1] : home,
      isParted = moved.length === 1;
    await db.transact(home, (tx) => {
      tx.jobs.update("a", { count: first });
      tx.jobs.update("b", { note: "late" });
    });
    for (let i = 1; i <= later; i++) await jobs.update("a", { count: first + i });
    told.push(`${first} and then ${later} ones`, `[${moved}] moved`);
    await office(home, hundredMore("a"));
    await office(home, { op: "update", id: "b", set: { priority: 0 } });
    for (const id of moved) await move(id, home, where);
    await sync();
    same(
      "P3",
      "edits on top of a rejected one have the wrong verdicts",
      db.rejected.map((e) => e.code),
      [isParted ? "parted" : "rule_refused"],
    );
    same(
      "D43",
      "a sum on top of a rejected edit is wrong",
      (await get(where, "a")).count,
      100 + later,
    );
    if (isParted) await move("b", home, where);
    await office(where, { op: "update", id: "b", set: { priority: 3 } });
    await repeat(where);
    same(
      "D24",
      "a repeated edit did not take effect once",
      [(await get(where, "a")).count, (await get(where, "b")).note],
      [100 + first + later, "late"],
    );
  },
};
