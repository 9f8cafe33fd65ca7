// The cookbook's stories, written through the SDK's public calls on real nodes. With STORIES=. it tells every story that an app can.

import { randomBytes } from "node:crypto";
import { afterAll, beforeAll, describe, expect, test } from "vitest";
import { entry, put } from "../src/base/data.js";
import { memory } from "../src/storage/memory.js";
import { startCluster, type Cluster } from "./support/cluster.js";
import { backUp, launch } from "./support/device.js";
import { scripts } from "./support/scripts.js";

const CHOSEN = new RegExp(process.env.STORIES ?? "^cookbook");

const isPublication = (step) => step.entry?.kind === "publish";
const changesCatalog = ({ steps }) => steps.some((step) => step.entry && !isPublication(step));

/** An app chooses no base, position or hidden id, and writes an entry only through its list. */
function canBeTold({ steps }) {
  const isPlain = ({ op, collection, base, position }) =>
    !base &&
    !position &&
    (!collection.includes(".") ||
      (op === "create" && /^\w+\.\w+$/.test(collection) && !collection.endsWith(".source")));
  const isForeign = (step) => ["post", "copy", "retry", "backUp", "expire"].includes(step.do);
  return steps.every((step) => !isForeign(step) && (step.named ?? []).every(isPlain));
}

async function migrate({ url }: Cluster, { kind, number: version, source }) {
  const file = { name: `${version}.yaml`, source };
  const body = { publish: { files: [file] }, amend: { file }, rollback: { version } }[kind];
  const answer = await fetch(`${url}/v1/admin/catalog/${kind}`, {
    method: "POST",
    body: JSON.stringify(body),
  });
  if (!answer.ok) throw new Error(await answer.text());
}

async function sync(db) {
  db.connect();
  await db.synced();
  db.disconnect();
}

/** Makes an op as an app would. */
function write(space, { op, collection, id, parent, set = {}, increment = {} }) {
  const [[name, list], values] = [collection.split("."), {}];
  for (const [path, value] of Object.entries(set)) put(values, path.split("."), value);
  const item = Object.keys(set).join() === "value" ? set.value : { ...values, id };
  if (list) space[name].update(parent, (draft) => void draft[list].push(item));
  else if (op === "create") space[name].create({ ...values, id });
  else if (op === "update") space[name].update(id, values);
  else space[name][op](id);
  for (const [path, by] of Object.entries(increment)) space[name].increment(id, path, by);
}

/** A space, and its authors' devices. Those are offline except while they sync. */
class Crew {
  private readonly space = `north:${randomBytes(4).toString("hex")}`;
  private readonly versions = [];
  private readonly storages = new Map();
  private readonly away = new Set();
  private latest = 0;

  constructor(
    private readonly cluster: Cluster,
    /** The cluster has all the story's versions already. */
    private readonly isReady: boolean,
  ) {}

  async take(step) {
    if (step.entry && !this.isReady) await migrate(this.cluster, step.entry);
    if (isPublication(step)) this.latest = this.versions.push(step.entry.version);
    if (step.do === "disconnect" || step.do === "reconnect") {
      this.away.delete(step.author);
      await this.as(step.author, this.latest, () => {});
      if (step.do === "disconnect") this.away.add(step.author);
    } else if (step.do === "edit") {
      const edit = (db) =>
        db.transact(this.space, (space) => step.named.forEach((op) => write(space, op)));
      expect(await this.make(step.author, step.version, edit), JSON.stringify(step.named)).toBe(
        step.want,
      );
    } else if (step.do === "keepLost" || step.do === "keepWon") {
      const keep = (db) => db.conflicts[0].keep(step.do.slice(4).toLowerCase());
      expect(await this.make(step.author, this.latest, keep)).toBe(step.want);
    } else if ((step.do === "reads" || step.do === "lists") && !step.collection.includes(".")) {
      await this.as("reader", step.version, (db) => this.check(db, step));
    }
  }

  private async check(db, { do: verb, version, collection, id, only, want }) {
    const records = db.space(this.space)[collection];
    const served = await fetch(
      `${this.cluster.url}/v1/spaces/${this.space}/records/${collection}?version=${version}`,
    );
    expect(records.list({ orderBy: "id" })).toEqual((await served.json()).records);
    const record = records.get(id) ?? null;
    const fields = only && record && Object.fromEntries(only.map((key) => [key, record[key]]));
    const got =
      verb === "lists"
        ? records.list({ orderBy: "id" }).map((each) => each.id)
        : (fields ?? record);
    // The ids that a device makes are random.
    const loosely = (value) => JSON.parse(JSON.stringify(value).replace(/~[0-9a-z_-]+/g, "~"));
    expect(loosely(got), `${verb} ${collection} ${id} at ${version}`).toEqual(loosely(want));
  }

  /** Returns what became of an edit. It arrives at once, from a copy of the device, even if its author hears nothing. */
  private async make(author, version, edit) {
    const refusal = await this.as(author, version, (db) =>
      edit(db).then(
        () => undefined,
        (error) => error.code ?? Promise.reject(error),
      ),
    );
    if (refusal) return refusal;
    const db = await this.open(version, await backUp(this.storages.get(author)));
    const verdict = db.pending.at(-1)?.verdict;
    await sync(db);
    await db.close();
    return (await verdict)?.code ?? "applied";
  }

  private async as(author, version, work) {
    const db = await this.open(version, entry(this.storages, author, memory));
    if (!this.away.has(author)) await sync(db);
    const result = await work(db);
    await db.close();
    return result;
  }

  private async open(version, storage) {
    const schema = { version, versions: this.versions.filter(({ number }) => number <= version) };
    return (
      await launch(version, {
        schema,
        storage,
        url: this.cluster.url,
        spaces: [this.space],
        connect: false,
      })
    ).db;
  }
}

/** Stories that only publish versions, and all before their first edit, share a cluster. */
const groups = new Map();
for (const script of scripts().filter((each) => CHOSEN.test(each.name) && canBeTold(each))) {
  const entries = script.steps.flatMap((step) => step.entry ?? []);
  const isReady =
    !changesCatalog(script) && script.steps.slice(0, entries.length).every((step) => step.entry);
  const name = isReady ? JSON.stringify(entries) : script.name;
  entry(groups, name, () => ({
    entries: isReady ? entries : [],
    isReady,
    stories: [],
  })).stories.push(script);
}

describe.each([...groups.values()])("recipe %#", ({ entries, isReady, stories }) => {
  let cluster: Cluster;
  beforeAll(async () => {
    cluster = await startCluster("--shards", "1");
    for (const each of entries) await migrate(cluster, each);
  });
  afterAll(() => cluster.stop());

  for (const { name, steps } of stories)
    test(name, async () => {
      const crew = new Crew(cluster, isReady);
      for (const step of steps) await crew.take(step);
    });
});
