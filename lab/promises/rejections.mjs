// Late edits that are rejected, in whole or in part, and then repeated. The main workload keeps sums away from rejections, so these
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
      async repeat(space) {
        const kept = await c.all(space, "rejections", "rejections");
        same("P16", "the server did not keep a rejected edit", kept.length, db.rejected.length);
        for (const who of r.shuffle(["author", "admin"]).slice(r.int(0, 1))) {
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
  // Each edit adds to two jobs. One of them moves, and may be deleted in its new space.
  async divided({ c, r, db, spaces, told, same, jobs, get, sync, office, repeat }) {
    const [home] = spaces,
      edits = [],
      hops = r.int(1, 2),
      away = spaces[hops],
      deleted = r() < 0.7;
    let sum = 0;
    for (let i = r.int(1, 3); i > 0; i--) {
      sum += r.int(1, 9);
      edits.push(
        await db.transact(home, (tx) => {
          for (const id of ["a", "b"]) tx.jobs.update(id, { count: sum });
        }),
      );
    }
    told.push(`${edits.length} edits`, `${hops} moves`, deleted ? "deleted" : "not deleted");
    for (let i = 0; i < hops; i++)
      await c.must(`/v1/spaces/${spaces[i]}/records/jobs/b/move?version=2`, { to: spaces[i + 1] });
    await office(home, hundredMore("a"));
    await office(away, hundredMore("b"));
    if (deleted) await office(away, { op: "delete", id: "b" });
    await sync();
    for (const e of edits) {
      const { status, code } = await e.verdict;
      same(
        "P3",
        "a divided edit has the wrong verdict",
        code ?? status,
        deleted ? "partly_applied" : "applied",
      );
    }
    same(
      "P3",
      "a device does not keep just the rejected part of an edit",
      db.rejected.map((e) => e.ops.map((op) => op.id)),
      deleted ? edits.map(() => ["b"]) : [],
    );
    if (deleted) {
      await office(away, { op: "restore", id: "b" });
      same("P3", "a rejected part had an effect", (await get(away, "b")).count, 100);
      await repeat(away);
    }
    same(
      "D49",
      "a divided edit has lost or repeated an addition",
      [(await get(home, "a")).count, jobs.get("a").count, (await get(away, "b")).count],
      Array(3).fill(100 + sum),
    );
  },
  // An edit adds to one job, and is rejected because it also changes a deleted one. Further additions were made on top of it.
  async "on top"({ c, r, db, spaces, told, same, jobs, get, sync, office, repeat }) {
    const [home] = spaces,
      first = r.int(10, 40),
      later = r.int(1, 3),
      moves = r() < 0.5;
    await db.transact(home, (tx) => {
      tx.jobs.update("a", { count: first });
      tx.jobs.update("b", { note: "late" });
    });
    for (let i = 1; i <= later; i++) await jobs.update("a", { count: first + i });
    told.push(`${first} and then ${later} ones`, moves ? "moved" : "not moved");
    await office(home, hundredMore("a"));
    await office(home, { op: "delete", id: "b" });
    const where = spaces[+moves];
    if (moves) await c.must(`/v1/spaces/${home}/records/jobs/a/move?version=2`, { to: where });
    await sync();
    same(
      "P3",
      "edits on top of a rejected one have the wrong verdicts",
      db.rejected.map((e) => e.code),
      ["record_deleted"],
    );
    same(
      "D43",
      "a sum on top of a rejected edit is wrong",
      (await get(where, "a")).count,
      100 + later,
    );
    await office(home, { op: "restore", id: "b" });
    await repeat(home);
    same(
      "D24",
      "a repeated edit did not take effect once",
      [(await get(where, "a")).count, (await get(home, "b")).note],
      [100 + first + later, "late"],
    );
  },
};
