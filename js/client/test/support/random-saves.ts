// A real node with a random schema, and users who make random saves in each of the ways that an app can.

import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { onTestFinished } from "vitest";
import { Random } from "../../../../lab/harness/random.js";
import type { CollectionWriter, Database } from "../../src/index.js";
import { memory } from "../../src/storage/memory.js";
import { startCluster } from "./cluster.js";
import { launch, scratchDir, SPACE } from "./device.js";
import { RandomSchema, type Field } from "./random-schema.js";
import { generate } from "./schemas.js";

export type Job = Record<string, any>;
export type Change = (job: Job) => void;

export const STYLES = ["draft", "patch", "copy", "form", "copied form"] as const;
export type Style = (typeof STYLES)[number];

export function changed(job: Job, change: Change): Job {
  const copy = structuredClone(job);
  change(copy);
  return copy;
}

export function save(jobs: CollectionWriter, id: string, change: Change, style: Style): void {
  const shown = jobs.get(id);
  const values = changed(shown, change);
  const differs = ([name, value]: [string, unknown]) =>
    JSON.stringify(value) !== JSON.stringify(shown[name]);
  const patch = Object.fromEntries(Object.entries(values).filter(differs));
  if (style === "draft") jobs.update(id, change);
  else if (style === "form") jobs.update(shown, { ...shown, ...patch });
  else if (style === "copied form") jobs.update(structuredClone(shown), values);
  else jobs.update(id, style === "copy" ? values : patch);
}

/** A device that is offline except during `sync`. */
export class User {
  db!: Database;
  version = 0;
  private readonly storage = memory();

  constructor(private readonly site: Site) {}

  async launch(version = this.version): Promise<this> {
    await this.db?.close();
    const { url, dir } = this.site;
    const options = { url, schema: generate(version, dir), storage: this.storage, connect: false };
    [this.db, this.version] = [(await launch(version, options)).db, version];
    return this;
  }

  get fields(): Field[] {
    return this.site.schema.fields[this.version - 1];
  }

  get(id: string): Job {
    return this.db.space(SPACE).jobs.get(id);
  }

  edit(write: (jobs: CollectionWriter) => unknown) {
    return this.db.transact(SPACE, ({ jobs }) => void write(jobs));
  }

  isTold(id: string): boolean {
    const { db, site } = this;
    return db.conflicts.some((conflict) => (site.owners.get(conflict.id) ?? conflict.id) === id);
  }

  async sync(): Promise<void> {
    this.noteOwners();
    this.db.connect();
    await this.db.synced();
    this.db.disconnect();
  }

  private noteOwners(): void {
    for (const job of this.db.space(SPACE).jobs.list())
      for (const entry of Object.values<Job>(job).flat())
        if (entry?.id) this.site.owners.set(entry.id, job.id);
  }
}

export class Site {
  readonly dir = scratchDir();
  readonly random: Random;
  readonly schema: RandomSchema;
  /** The job of each entry of a list. */
  readonly owners = new Map<string, string>();
  /** One for each version. */
  readonly readers: User[] = [];
  url = "";
  migrate!: (...args: string[]) => Promise<unknown>;
  private words = 0;

  private constructor(seed: string) {
    this.random = new Random(seed);
    this.schema = new RandomSchema(this.random);
  }

  static async start(seed: string): Promise<Site> {
    const site = new Site(seed);
    site.schema.steps.forEach((steps, i) => site.write(i + 1, steps));
    const { url, stop, migrate } = await startCluster("--migrations", site.dir);
    onTestFinished(stop);
    Object.assign(site, { url, migrate });
    for (const i of site.schema.steps.keys()) site.readers.push(await site.user(i + 1));
    return site;
  }

  write(version: number, steps: object[], dir = this.dir): string {
    const file = join(dir, `${version}.yaml`);
    writeFileSync(file, JSON.stringify({ version, steps }));
    return file;
  }

  user(version = 1 + this.random.below(this.schema.steps.length)): Promise<User> {
    return new User(this).launch(version);
  }

  /** Syncs some users in turn, until they and the readers have all of each other's edits. */
  async settle(...users: User[]): Promise<void> {
    for (const user of users) await user.sync();
    await Promise.all([...new Set([...users, ...this.readers])].map((user) => user.sync()));
  }

  /** Returns a job as each version shows it, without its ids. */
  views(id: string): Job[] {
    const bare = (name: string, value: unknown) => (name === "id" ? undefined : value);
    return this.readers.map((reader) => JSON.parse(JSON.stringify(reader.get(id), bare)));
  }

  /** Creates equal jobs, and has some users download them. */
  async create(ids: string[], users: User[], by = this.random.pick(this.readers)): Promise<void> {
    const job: Job = {};
    for (const field of by.fields) {
      const times =
        field.kind === "items" ? 3 : field.topic.startsWith("int") ? 1 : this.random.below(3);
      for (let i = 0; i < times; i++) this.change(field, true)(job);
    }
    await by.edit((jobs) => ids.map((id) => jobs.create({ ...job, id })));
    await this.settle(by, ...users);
  }

  /** Returns a word that is like no other. */
  word(): string {
    const letters = Array.from({ length: 5 }, () => this.random.pick([..."bcdfghjklmnpqrstvxz"]));
    return `${letters.join("")}${++this.words}w`;
  }

  /** Returns a change to one to three of a user's fields. */
  changes(user: User, fields = user.fields): Change {
    const some = this.random.shuffle(fields).slice(0, 1 + this.random.below(3));
    const all = some.map((field) => this.change(field));
    return (job) => all.forEach((change) => change(job));
  }

  /** Returns a change that does the same each time. With `adds` it takes nothing away. */
  change({ name, kind, values, label = "" }: Field, adds = false): Change {
    const { random } = this;
    const [word, n, how] = [this.word(), random.below(90), adds ? 0 : random.below(4)];
    const set = (value: unknown) => (job: Job) => void (job[name] = value);
    const edited = (all: string[]) => (how < 3 ? [...all, word] : all.slice(1));
    switch (kind) {
      case "text":
        return set(
          random.pick([word, `${n}`, `${word} ${this.word()}`, `${n} ${word}, ${this.word()}`]),
        );
      case "int":
        return set(1 + n);
      case "enum":
        return set(random.pick(values!));
      case "sum":
        return (job) => void (job[name] = (job[name] ?? 0) + 1 + n);
      case "prose":
        return (job) =>
          void (job[name] = edited(job[name]?.split(" ") ?? [])
            .join(" ")
            .trim());
      case "texts":
      case "set":
        return (job) => void (job[name] = edited(job[name] ?? []));
      case "items":
        return (job) => {
          const items = (job[name] ??= []);
          if (how === 0 || items.length === 0) items.push({ [label]: word });
          else if (how === 1) items[n % items.length][label] += ` ${word}`;
          else if (how === 2) items.unshift(items.pop());
          else items.splice(n % items.length, 1);
        };
    }
  }
}
