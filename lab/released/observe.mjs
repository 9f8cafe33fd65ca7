// Takes the fixture through its runs, and reports each thing that a user could see as `see(name, value)`.
// The generator records those values with the release, and the checker compares them.
import { execFileSync, spawnSync } from "node:child_process";
import fs from "node:fs";
import { BIN, near, scratch, sha256, until, World } from "./drive.mjs";

/** Sorts keys, and rounds fractions to 12 digits. */
export const canonical = (v) =>
  typeof v === "number"
    ? Number.isInteger(v)
      ? v
      : +v.toPrecision(12)
    : !v || typeof v !== "object"
      ? v
      : Array.isArray(v)
        ? v.map(canonical)
        : Object.fromEntries(
            Object.keys(v)
              .sort()
              .filter((k) => v[k] !== undefined)
              .map((k) => [k, canonical(v[k])]),
          );

export const pick = (object, names) =>
  Object.fromEntries(names.split(" ").map((name) => [name, object[name]]));
const sorted = (list) =>
  list
    .map((item) => JSON.stringify(canonical(item)))
    .sort()
    .map((text) => JSON.parse(text));
export const ops = (list) =>
  list?.map((op) => pick(op, "op collection id parent set"));

/** Records by id. A long list becomes a count, a hash and its first record. */
function records(list) {
  const byId = canonical(
      Object.fromEntries((list ?? []).map(({ id, ...fields }) => [id, fields])),
    ),
    ids = Object.keys(byId);
  if (ids.length !== (list ?? []).length)
    return { repeatedIds: list.map((record) => record.id) };
  return ids.length <= 60
    ? byId
    : {
        count: ids.length,
        sha256: sha256(JSON.stringify(byId)),
        [ids[0]]: byId[ids[0]],
      };
}

function conflicts(list, times) {
  return sorted(
    (list ?? []).map((c) => {
      // How the write to an array's item is spelled depends on how arrays are stored, so only its `set` counts.
      const ofItems =
        c.record ||
        [c.lost.field, c.won.field].some((field) => /\bitems$/.test(field));
      const values =
        c.kind !== "overwrite"
          ? ""
          : ofItems
            ? " set omitted"
            : " field value set omitted";
      const side = (s) =>
        pick(s, `subject version${values}${times ? " time deviceTime" : ""}`);
      return {
        ...pick(c, "space kind collection id record fields outcome"),
        rejected: c.rejected || undefined,
        work: ops(c.work),
        lost: side(c.lost),
        won: side(c.won),
      };
    }),
  );
}

const untranslated = (entries) =>
  Object.fromEntries(
    entries
      .filter(([, fields]) => fields.length)
      .map(([id, fields]) => [
        id,
        fields.map(({ field, written }) => ({
          field,
          written: written.map((w) => pick(w, "field value version")),
        })),
      ]),
  );

class Observer {
  constructor(story, see) {
    const dir = scratch();
    execFileSync("tar", ["-xf", near("fixture.tar.xz"), "-C", dir]);
    this.world = new World(
      story,
      dir,
      JSON.parse(fs.readFileSync(`${dir}/notes.json`)),
    );
    Object.assign(this, { story, see });
    fs.mkdirSync(this.world.at("new-schemas"));
    for (const version in story.collections)
      this.world.offline(
        "gen",
        "--migrations",
        this.world.at("migrations"),
        "--version",
        version,
        "--out",
        this.world.at("new-schemas", `v${version}.mjs`),
      );
  }

  /** Does a part of a run. If it throws, that is one more difference, and the run goes on. */
  async part(name, body) {
    try {
      await body();
    } catch (error) {
      this.see(`${name}: error`, `${error.message}`.slice(0, 700));
    }
  }

  async server(stage, versions, times) {
    const { world, story, see } = this;
    let turn = 0; // reads go to each node in turn
    const from = () => ({ url: world.nodes[turn++ % world.nodes.length].url });
    for (const space of story.spaces) {
      for (const version of versions) {
        const query = `version=${version}&retired=true`;
        for (const collection of story.collections[version]) {
          const name = `${stage} http ${space} v${version} ${collection}`,
            route = `spaces/${space}/records/${collection}?${query}`,
            more = { untranslated: [] };
          await this.part(name, async () => {
            see(
              name,
              records(await world.pages(route, "records", { more, ...from() })),
            );
            see(
              `${name} untranslated`,
              untranslated(more.untranslated.flatMap(Object.entries)),
            );
            see(
              `${name} deleted`,
              records(
                await world.pages(`${route}&deleted=true`, "records", from()),
              ),
            );
          });
        }
        const name = `${stage} http ${space} v${version} conflicts`;
        await this.part(name, async () =>
          see(
            name,
            conflicts(
              await world.pages(
                `spaces/${space}/conflicts?${query}`,
                "conflicts",
                from(),
              ),
              times,
            ),
          ),
        );
      }
      const name = `${stage} http ${space} rejections`;
      await this.part(name, async () => {
        const all = await world.pages(
          `spaces/${space}/rejections`,
          "rejections",
          from(),
        );
        see(
          name,
          all.map((r) => ({
            ...pick(r, "subject version code rule"),
            ops: ops(r.ops),
          })),
        );
      });
      for (const [file, ref] of Object.entries(world.notes.files)) {
        const hash = ref.split(":")[1],
          reply = await world.http(`spaces/${space}/files/${hash}`, from());
        see(
          `${stage} http ${space} file ${file}`,
          reply.status === 200
            ? sha256(reply.bytes) === hash
              ? "whole"
              : "damaged"
            : reply.json.code,
        );
      }
    }
  }

  /** What the server holds besides records. It is read before any device returns. */
  async memory() {
    const { world, story, see } = this,
      { notes } = world;
    const ask = (name, body) =>
      this.part(`opened ${name}`, async () =>
        see(`opened ${name}`, await body()),
      );
    const lines = (text) =>
      `${text}`
        .split("\n")
        .filter(Boolean)
        .map((line) => JSON.parse(line));
    await ask("catalog", async () =>
      (await world.must("catalog")).versions.map((v) =>
        pick(v, "version parent fingerprint amended retired withdrawn"),
      ),
    );
    await ask("rules", async () =>
      world.command("rules", "status", "--source"),
    );
    await ask("erasures", async () =>
      sorted(
        lines(world.command("erase", "list")).map((e) =>
          pick(e, "space collection id field"),
        ),
      ),
    );
    await ask("revocation", async () => {
      const status = async (subject) =>
        (await world.http("catalog", { token: world.oldToken(subject) }))
          .status;
      return {
        revoked: await status(story.revoked),
        other: await status("somebody-else"),
      };
    });
    for (const [space, collection, id, version] of story.histories) {
      const route = `spaces/${space}/records/${collection}/${id}`;
      await ask(`read ${space} v${version} ${collection} ${id}`, async () => {
        const reply = await world.http(`${route}?version=${version}`);
        return reply.status === 200
          ? reply.json
          : pick(reply.json, "code movedTo");
      });
      await ask(
        `history ${space} v${version} ${collection} ${id}`,
        async () => {
          const reply = await world.http(`${route}/history?version=${version}`);
          return reply.status !== 200
            ? reply.json.code
            : reply.json.history.map((e) => ({
                ...pick(e, "subject version time deviceTime previous"),
                written: e.written && ops([e.written])[0],
              }));
        },
      );
    }
    for (const [space, { cursor, version }] of Object.entries(notes.cursors))
      await ask(`changes after an old cursor of ${space}`, async () => {
        const reply = await world.http(
          `spaces/${space}/changes?version=${version}&follow=false&after=${encodeURIComponent(cursor)}`,
        );
        const main = (op) => op.collection === story.collections[version][0]; // the ops on an array's items could be spelled in other ways
        return reply.status === 200
          ? lines(reply.bytes)
              .filter((c) => c.ops.some(main))
              .map((c) => ({
                ...pick(c, "subject version movedTo movedFrom erased"),
                ops: ops(c.ops.filter(main)),
              }))
          : reply.json.code;
      });
    for (const [key, request] of Object.entries(notes.sent))
      await ask(`HTTP writer ${key}`, async () => {
        const [space, as] = key.split(" "),
          [edit] = request.edits;
        const answer = async (edits, subject = as) => {
          const { json } = await world.http(`spaces/${space}/edits`, {
            body: {
              ...request,
              version: story.newest,
              edits: edits.map((e) => ({ ...e, version: request.version })),
            },
            as: subject,
          });
          return json.code
            ? pick(json, "code next")
            : json.verdicts.map((v) => pick(v, "seq status code"));
        };
        const other = [
          {
            op: "delete",
            collection: edit.ops[0].collection,
            id: "no-such-record",
          },
        ];
        return {
          again: await answer([edit]),
          reused: await answer([{ ...edit, ops: other }]),
          skipped: await answer([{ ...edit, seq: edit.seq + 2 }]),
          refusesStrangers: "code" in (await answer([edit], "stranger")),
        };
      });
  }

  /** An edit's ops, but for those on the items of an extracted array, which 0.1 shows as it stores them. Their effect is compared. */
  plainOps = (edit) =>
    ops(edit.ops.filter((op) => !this.story.isOnItems(op, edit.version)));

  async device(name, db, version, spaces, times) {
    const { see, story } = this;
    for (const space of spaces)
      for (const collection of story.collections[version]) {
        const table = db.space(space)[collection],
          all = table.list(),
          key = `${name} ${space} ${collection}`;
        see(key, records(all));
        see(`${key} deleted`, records(table.list({ deleted: true })));
        see(
          `${key} untranslated`,
          untranslated(all.map(({ id }) => [id, table.untranslated(id)])),
        );
        if (story.pages[collection])
          see(
            `${key} page`,
            table.list(story.pages[collection]).map((record) => record.id),
          );
      }
    const edits = (list, more = "") =>
      list.map((e) => ({
        ...pick(e, `space version${times ? " time" : ""}${more}`),
        ops: this.plainOps(e),
      }));
    see(`${name} pending`, edits(db.pending));
    see(`${name} rejected`, edits(db.rejected, " code"));
    see(`${name} set aside`, edits(db.setAside, " reason"));
    see(`${name} conflicts`, conflicts(db.conflicts, times));
    see(`${name} unsent`, db.unsent);
    see(`${name} storage`, db.details.storage?.kind ?? "sound");
    see(
      `${name} uploads`,
      (await db.files.uploads()).map((upload) => upload.ref).sort(),
    );
  }

  goDevice(name, shown) {
    for (const [key, list] of Object.entries(shown.records))
      this.see(`${name} ${key}`, records(list));
    for (const list of ["pending", "rejected"])
      this.see(
        `${name} ${list}`,
        (shown[list] ?? []).map((e) => ({ ...e, ops: this.plainOps(e) })),
      );
    this.see(`${name} conflicts`, conflicts(shown.conflicts, false));
  }

  /** Opens each device in turn, syncs it if asked to, and reports what it shows. */
  async devices(
    stage,
    { sync, version, times = true, schemas = "new-schemas", look = true, more },
  ) {
    for (const [name, device] of Object.entries(this.story.devices)) {
      const at = version?.(device) ?? device.version,
        key = `${stage} device ${name} v${at}`;
      await this.part(key, () =>
        this.world.launch(
          name,
          async (db) => {
            if (sync) await this.world.sync(db);
            if (look) await this.device(key, db, at, device.spaces, times);
            await more?.(key, db);
          },
          { version: at, schemas },
        ),
      );
    }
    if (!this.story.goDevice || process.argv.includes("--no-go")) return;
    await this.part(`${stage} Go device`, async () => {
      const shown = this.world.go({ sync });
      if (look) this.goDevice(`${stage} Go device`, shown);
    });
  }

  /** Everything that happens once the nodes are up on the old data. */
  async serve(dirs) {
    const { world, story, see } = this,
      all = Object.keys(story.collections).map(Number),
      published = all.filter((v) => v <= story.newest);
    const version = (device) => device.upgradeTo;
    await this.server("opened", published, true);
    await this.memory();
    if (process.argv.includes("--opened")) return;

    for (const [name, device] of Object.entries(story.devices))
      if (device.retired)
        await this.part(`refused ${name}`, () =>
          world.launch(
            name,
            async (db) => {
              db.connect();
              await until(
                "upgrade-required",
                () => db.status === "upgrade-required",
              );
              see(`refused ${name}`, {
                status: db.status,
                pending: db.pending.length,
              });
            },
            { schemas: "new-schemas" },
          ),
        );
    await this.devices("returning", { sync: true, version, look: false });
    await this.devices("reconnected", { sync: true, version });
    await this.server("reconnected", published, true);

    const online = (name, body) =>
      world.online(name, body, {
        schemas: "new-schemas",
        version: version(story.devices[name]) ?? story.devices[name].version,
      });
    await this.part("afterwards", () =>
      story.afterwards(world, online, (name, value) =>
        see(`afterwards ${name}`, value),
      ),
    );
    await this.devices("final", { sync: true, version, times: false });
    await this.server("final", all, false);

    // Whatever the new release has written must open again, and a new device must get it all.
    await world.stop();
    await this.devices("final", { version, times: false });
    await world.start(dirs, ...(dirs.length > 1 ? ["--found=false"] : []));
    await this.server("final", all, false);
    for (const at of story.newDevices)
      await this.part(`new device v${at}`, () =>
        world.online(
          "newcomer",
          (db) => {
            for (const space of story.spaces)
              for (const collection of story.collections[at])
                see(
                  `final http ${space} v${at} ${collection}`,
                  records(db.space(space)[collection].list()),
                  "a new device",
                );
          },
          {
            file: null,
            version: at,
            spaces: story.spaces,
            schemas: "new-schemas",
          },
        ),
      );
  }

  /** Runs `shapeshift upgrade DIR`, if this release has that command. */
  upgrade(dirs) {
    if (spawnSync(BIN, ["upgrade", "--help"]).status === 0)
      for (const dir of dirs) this.world.offline("upgrade", this.world.at(dir));
  }
}

export const NODES = ["cluster/node-0", "cluster/node-1", "cluster/node-2"];

/** Each run starts from a fresh copy of the fixture. */
const runs = {
  /** The old stores, with no network: under the schemas that the release generated, and then again after an upgrade of the app. */
  async offline(o) {
    const { world, story, see } = o;
    for (const [name, { key }] of Object.entries(story.devices))
      if (key)
        see(
          `offline device ${name} with a wrong key`,
          await world
            .launch(name, () => "opens", { key: "wrong" })
            .catch(() => "refused"),
        );
    const more = async (key, db) => {
      db.disconnect();
      for (const [file, ref] of Object.entries(world.notes.files))
        see(
          `${key} file ${file}`,
          await db.files.bytes(ref, { timeoutMs: 500 }).then(
            (b) => (ref.includes(sha256(b)) ? "whole" : "damaged"),
            (e) => e.code,
          ),
        );
    };
    await o.devices("offline", { schemas: "schemas", more });
    await o.devices("offline", { version: () => story.newest });
    await o.devices("offline", { more });
  },
  /** The three old data directories. */
  async cluster(o) {
    o.upgrade(NODES);
    await o.world.start(NODES, "--found=false");
    await o.serve(NODES);
  },
  /** The old backup, restored into a new node. */
  async backup(o) {
    try {
      o.upgrade(["backup"]);
    } catch {} // a backup may need no such step
    o.world.offline("restore", "--check", o.world.at("backup"));
    await o.world.start(["restored"]);
    o.world.command("restore", o.world.at("backup"), ...o.world.tokenFlags());
    await o.serve(["restored"]);
  },
  /** The old directory of a single node, which the release had filled from that backup. */
  async single(o) {
    o.upgrade(["single"]);
    await o.world.start(["single"]);
    await o.serve(["single"]);
  },
};
export const RUNS = Object.keys(runs);

export async function observe(story, run, see) {
  const observer = new Observer(story, (name, value, by) =>
    see(name, canonical(JSON.parse(JSON.stringify(value ?? null))), by),
  );
  await observer.part(run, () => runs[run](observer));
  await observer.world.stop();
}

/** Most lists are empty, and most files are in one place. The expected values leave those cases out. */
export const isNothing = (value) =>
  ["[]", "{}", '"not_arrived"', '"file_unavailable"'].includes(
    JSON.stringify(value),
  );

/** The places at which two values differ. */
export function differences(want, got, path = "") {
  if (JSON.stringify(want) === JSON.stringify(got)) return [];
  if (!want || !got || typeof want !== "object" || typeof got !== "object") {
    const show = (value) => (JSON.stringify(value) ?? "nothing").slice(0, 400);
    return [`${path || "."}: expected ${show(want)}, got ${show(got)}`];
  }
  return [...new Set([...Object.keys(want), ...Object.keys(got)])].flatMap(
    (key) => differences(want[key], got[key], `${path}.${key}`),
  );
}
