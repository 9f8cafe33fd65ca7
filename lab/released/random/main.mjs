// Devices of release 0.1 work offline on mixed versions. Then both sides are upgraded, and the result is judged by what each user meant.
//   node lab/released/random/main.mjs [--release CHECKOUT_OF_0.1 [--seed N] [--save]] [--port N] [--keep]
// Without --release, it takes what release 0.1 left from fixture.tar.xz, which --save makes.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import { parseArgs } from "node:util";
import { near, scratch, takePorts, World } from "../drive.mjs";
import { canonical, differences } from "../observe.mjs";
import { judge } from "./judge.mjs";
import * as work from "./work.mjs";
import { A, B, collections } from "./work.mjs";

const [text, flag] = [{ type: "string" }, { type: "boolean" }];
const { values: args } = parseArgs({
  options: {
    release: text,
    seed: text,
    port: text,
    fill: text,
    save: flag,
    keep: flag,
  },
});
const port = Number(args.port ?? 11710);
const devices = Object.fromEntries(
  work.USERS.map((user) => [user, { spaces: [A] }]),
);
const story = { port, collections, claims: {}, devices };
/** Sue stays online, and Gus has the Go client. */
const OFFLINE = work.USERS.filter((user) => user !== "sue");

class Crew {
  constructor(dir, state, seed) {
    Object.assign(this, {
      state,
      world: new World(story, dir),
      roll: work.dice(seed),
    });
  }

  /** One launch of a user's app. `body` gets what a Worker needs. */
  async launch(user, body) {
    const [{ world }, version] = [this, this.state.versions[user]];
    if (user !== "gus") {
      const drive = (db) => ({
        list: (name) => db.space(A)[name].list(),
        save: (op, name, id, set) =>
          op === "create"
            ? db.space(A)[name].create({ id, ...set })
            : db.space(A)[name][op](id, set),
        sync: () => world.sync(db),
        rejected: () => db.rejected,
      });
      return world.launch(user, (db) => body(drive(db)), { version });
    }
    story.goDevice = { user, version, spaces: [A] };
    let shown = world.go();
    return body({
      list: (name) => shown.records[`${A} ${name}`] ?? [],
      save: (op, collection, id, set) =>
        (shown = world.go({
          edits: [{ space: A, ops: [{ op, collection, id, set }] }],
        })),
      sync: () => (shown = world.go({ sync: true })),
      rejected: () => shown.rejected ?? [],
    });
  }

  sync = (user) => this.launch(user, (app) => app.sync());

  /** Has a user make some edits, and returns what they mean. */
  work = (user, count, options) =>
    this.launch(user, async (app) => {
      const [{ roll, state }, meant] = [this, []];
      const worker = new work.Worker(
        user,
        roll,
        state,
        state.versions[user],
        app,
      );
      while (meant.length < count) meant.push(await worker.edit(options));
      return meant;
    });

  async workOnline(user, count) {
    await this.sync(user);
    const meant = await this.work(user, count);
    await this.sync(user);
    return meant;
  }

  /** Returns what a user sees, but for the ids of rows. Release 0.1 gave an item with no key another whenever it changed. */
  look = (user) =>
    this.launch(user, (app) =>
      collections[this.state.versions[user]].map((name) =>
        canonical(
          Object.fromEntries(
            app
              .list(name)
              .map(({ id, ...fields }) => [
                fields.label ? `${fields.job} ${fields.label}` : id,
                fields,
              ]),
          ),
        ),
      ),
    );

  retry = (user) => this.launch(user, (app) => app.rejected()[0].retry());

  async all(route, list) {
    const pages = [A, B].map((space) =>
      this.world.pages(`spaces/${space}/${route}?version=1`, list),
    );
    return (await Promise.all(pages)).flat();
  }
}

/** Runs in the checkout of release 0.1. */
async function fill(dir, seed) {
  const versions = {
    ana: 1,
    bo: 1,
    cy: 2,
    dee: 3,
    gus: 1 + (seed % 3),
    sue: 1,
  };
  const state = {
    seed,
    versions,
    words: 0,
    unsent: {},
    refused: {},
    shown: {},
  };
  const crew = new Crew(dir, state, seed);
  const { world, roll } = crew;
  for (const folder of ["schemas", "devices"]) fs.mkdirSync(world.at(folder));
  const files = Object.entries(work.migrations).map(([v, text]) =>
    world.text(`migrations/00${v}.yaml`, text),
  );
  for (const v in collections)
    world.offline(
      "gen",
      "--migrations",
      world.at("migrations"),
      "--version",
      v,
      "--out",
      world.at("schemas", `v${v}.mjs`),
    );
  const allowPermits = (allow) =>
    world.command(
      "rules",
      "publish",
      world.text("rules.yaml", work.rules(allow)),
    );

  await world.start(["node"]);
  world.command("migrate", "publish", files[0]);
  allowPermits(false);
  await world.write(
    "office",
    A,
    1,
    work.JOBS.map((id) => ({
      op: "create",
      collection: "jobs",
      id,
      set: work.newJob(id),
    })),
  );
  for (const user of OFFLINE) {
    await crew.workOnline(user, roll(6));
    if (user !== "gus")
      [state.refused[user]] = await crew.work(user, 1, { permit: true });
    await crew.sync(user);
    if (user === "ana") world.command("migrate", "publish", ...files.slice(1)); // so she never hears of the keys
    await crew.workOnline("sue", roll(4));
  }
  allowPermits(true);

  for (const user of OFFLINE) {
    state.unsent[user] = await crew.work(user, roll(15));
    if (state.refused[user] && roll(2)) {
      await crew.retry(user);
      state.unsent[user].push(state.refused[user]);
      delete state.refused[user];
    }
    if (roll(3) === 0) {
      // The server decides these edits, and the device never hears.
      fs.cpSync(world.at("devices"), world.at("copies"), { recursive: true });
      await crew.sync(user);
      fs.rmSync(world.at("devices"), { recursive: true });
      fs.renameSync(world.at("copies"), world.at("devices"));
      state.unsent[user] = [];
    }
    state.unsent[user].push(...(await crew.work(user, 10 + roll(40))));
    state.shown[user] = await crew.look(user);
    versions.sue = seed % 2 ? 1 : 1 + roll(3);
    await crew.workOnline("sue", roll(5));
  }
  if (roll(2))
    world.command(
      "space",
      "move",
      A,
      "jobs",
      work.ROAMER,
      "--to",
      B,
      "--version",
      1,
    );
  state.jobs = await crew.all("records/jobs", "records");
  await world.stop();
  world.text("state.json", JSON.stringify(state));
}

async function upgrade(dir) {
  const state = JSON.parse(fs.readFileSync(`${dir}/state.json`));
  const crew = new Crew(dir, state, -state.seed);
  const { world, roll } = crew;
  world.offline("upgrade", world.at("node"));
  await world.start(["node"]);
  const earlier = (await crew.all("conflicts", "conflicts")).map(
    (c) => c.conflict,
  );

  const offline = [];
  const intents = await crew.workOnline("sue", roll(8));
  for (const waiting = [...OFFLINE]; waiting.length > 0;) {
    const [user] = waiting.splice(roll(waiting.length), 1);
    for (const each of differences(state.shown[user], await crew.look(user)))
      offline.push(`${user}, offline: ${each}`);
    state.versions[user] += roll(4 - state.versions[user]);
    intents.push(...state.unsent[user], ...(await crew.work(user, roll(10))));
    if (state.refused[user]) {
      await crew.retry(user);
      intents.push(state.refused[user]);
    }
    await crew.sync(user);
    assert.deepEqual(await crew.launch(user, (app) => app.rejected()), []);
  }

  const conflicts = (await crew.all("conflicts", "conflicts")).filter(
    (c) => !earlier.includes(c.conflict),
  );
  const jobs = await crew.all("records/jobs", "records");
  await world.stop();
  world.text("result.json", JSON.stringify({ intents, jobs, conflicts }));
  const { problems, strays } = judge(state.jobs, intents, jobs, conflicts);
  problems.push(...offline);
  for (const problem of problems) console.log(`  ${problem}`);
  console.log(
    `seed ${state.seed}: ${intents.length} edits, ${strays} to items that had gone, ${conflicts.length} conflicts, ${problems.length} problems`,
  );
  return problems.length;
}

/** Leaves out the 1 MiB of noise with which the SDK pads each store. No device here has any other file. */
function save(dir, archive) {
  const sqlite = createRequire(near("../../js/package.json"))("better-sqlite3");
  for (const user of work.USERS.filter((user) => user !== "gus"))
    sqlite(`${dir}/devices/${user}.db`)
      .exec("DELETE FROM shapeshift_files; VACUUM")
      .close();
  execFileSync("tar", [
    "--owner=0",
    "--group=0",
    "-cJf",
    archive,
    "-C",
    dir,
    ".",
  ]);
}

if (args.fill) {
  await fill(args.fill, Number(args.seed ?? 1));
  process.exit();
}
await takePorts(port);
const [dir, archive] = [scratch(), near("random/fixture.tar.xz")];
if (args.release) {
  const env = { ...process.env, SHAPESHIFT_BIN: undefined };
  const passed = process.argv.slice(1).filter((arg) => arg !== "--keep");
  execFileSync("node", [...passed, "--fill", dir], {
    cwd: args.release,
    env,
    stdio: "inherit",
  });
  if (args.save) save(dir, archive);
} else execFileSync("tar", ["-xf", archive, "-C", dir]);
process.exit((await upgrade(dir)) ? 1 : 0);
