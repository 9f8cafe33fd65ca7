// A cluster with one line of versions, on which several histories are played at once. Nodes fail during their rounds,
// and the catalog changes, or the cluster is restored, between them.

import fs from "node:fs";
import { tmpdir } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { Api } from "../../harness/api.ts";
import { Cluster } from "../../harness/cluster.ts";
import type { Records, Row } from "../../harness/devices/device.ts";
import { DeviceHost } from "../../harness/devices/host.ts";
import { loadSdk } from "../../harness/devices/load-sdk.js";
import { findProduct, generateSchema, type Product } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { Turmoil } from "../../harness/turmoil.ts";
import { until } from "../../harness/wait.ts";
import type { App } from "./clients.ts";
import { History } from "./history.ts";
import type { Claims, Line } from "./judge.ts";
import { drawPolicy, drawVersions, rulesOf, type Policy, type Version } from "./schemas.ts";

export interface Setting {
  product: Product;
  /** An existing folder, for the migrations, the nodes' data and the story. */
  dir: string;
  seed: string;
  /** By default the seed chooses one or three. */
  nodes?: number;
  /** By default the seed may choose nodes that take the rare paths of scopes all the time, or that have no room for their indexes. */
  isOrdinary?: boolean;
  /** Three nodes are in `Turmoil` throughout each round, and tablets keep their stores on disk. */
  isHarsh?: boolean;
}

const ROUNDS = 5;
const STEPS_PER_ROUND = 24;

/** Calls `use` with a new world. If that fails or finds anything, the story and the nodes' data stay in a folder that the error names. */
export async function inWorld(
  setting: Omit<Setting, "product" | "dir"> & { product?: Product },
  use: (world: World) => Promise<void>,
): Promise<void> {
  const dir = fs.mkdtempSync(`${tmpdir()}/scopes-${setting.seed}-`);
  const world = await World.start({ product: findProduct(), dir, ...setting });
  await use(world).catch((error) => world.find(`the play has failed: ${error.stack}`));
  await world.close();
  if (world.findings.length > 0)
    throw new Error([`see ${dir}`, ...world.findings.slice(0, 5)].join("\n  "));
  fs.rmSync(dir, { recursive: true });
}

export class World {
  readonly seed: string;
  readonly findings: string[] = [];
  readonly activity: Record<string, number> = {};
  readonly published: Version[] = [];
  readonly api: Api;
  readonly go: DeviceHost;
  /** Those that are open. */
  readonly tablets = new Set<{ close(): Promise<void> }>();
  policy!: Policy;
  /** This round will be lost. It has no erasures, since a restore asks an operator about one whose job has lost a child since the backup. */
  willRestore = false;
  private readonly versions: Version[];
  private readonly apps = new Map<number, App>();
  private readonly story: string[] = [];
  /** The published version whose lens is wrong. */
  private wrong?: Version;
  private isRolledBack = false;
  private backups = 0;
  private files = 0;

  private constructor(
    private readonly setting: Setting,
    private readonly random: Random,
    readonly cluster: Cluster,
    readonly sdk: unknown,
  ) {
    this.seed = setting.seed;
    this.versions = drawVersions(random);
    this.api = new Api(cluster.urls, cluster.adminToken);
    this.go = new DeviceHost(setting.product.goDevice, [], `${setting.dir}/go.log`);
  }

  /** Starts a cluster that has its first versions and its rules. */
  static async start(setting: Setting): Promise<World> {
    const { product, dir, seed, isHarsh } = setting;
    const random = new Random(`${seed}/world`);
    const nodes = setting.nodes ?? (random.chance(0.5) || isHarsh ? 3 : 1);
    const env = {
      ...process.env,
      SHAPESHIFT_SCOPE_BYTES: random.chance(0.2) && !setting.isOrdinary ? "1" : "",
      LAB_SCOPE_STRESS: random.chance(0.5) && !setting.isOrdinary ? "1" : "",
    };
    const cluster = await Cluster.start({ product, dir, nodes, env, isHarsh });
    const world = new World(
      setting,
      random,
      cluster,
      await loadSdk(product, ...(isHarsh ? ["storage/sqlite"] : [])),
    );
    for (let count = 2 + random.below(2); count > 0; count--) await world.publish();
    await world.setRules();
    return world;
  }

  async play(count: number): Promise<void> {
    const histories = Array.from({ length: count }, (_, i) => new History(this, String(i)));
    const all = (act: (history: History) => unknown) =>
      Promise.race([Promise.all(histories.map(act)), this.cluster.crashed]);
    const turmoil = this.setting.isHarsh
      ? new Turmoil(this.cluster, new Random(`${this.seed}/turmoil`))
      : undefined;
    await all((history) => history.begin());
    for (let round = 0; round < ROUNDS && this.findings.length === 0; round++) {
      await all((history) => history.mark());
      this.willRestore = round > 0 && this.random.chance(0.15);
      const backup = this.willRestore && (await this.backUp());
      const work = all((history) => history.work(STEPS_PER_ROUND));
      await Promise.all([work, turmoil?.during(work) ?? this.killANode()]);
      await all((history) => history.settle());
      if (backup) await all((history) => history.goOffline());
      await (backup ? this.restore(backup) : this.changeCatalog());
      await all((history) => history.noteNewCatalog());
    }
    await all((history) => history.mark());
    if (this.findings.length === 0) await all((history) => history.finish());
    for (const { internalError } of this.cluster.nodes) if (internalError) this.find(internalError);
    this.count("histories", count);
    for (const [what, times] of Object.entries(turmoil?.tally ?? {})) this.count(what, times);
  }

  async close(): Promise<void> {
    await Promise.all([...this.tablets].map((tablet) => tablet.close()));
    fs.writeFileSync(`${this.setting.dir}/story.txt`, this.story.join("\n"));
    this.go.close();
    await this.cluster.close();
  }

  /** A new file for a tablet's store, unless it is to be in memory. */
  newFile(): string | undefined {
    return this.setting.isHarsh ? `${this.setting.dir}/tablet-${++this.files}.db` : undefined;
  }

  count(what: string, times = 1): void {
    this.activity[what] = (this.activity[what] ?? 0) + times;
  }

  note(history: string, what: string): void {
    this.story.push(`${history}\t${what}`);
  }

  find(finding: string): void {
    this.note("world", finding);
    this.findings.push(finding);
  }

  appOf({ version }: Version): App {
    return this.apps.get(version)!;
  }

  tokenFor({ isWhole, ...claims }: Claims, spaces: string[]): string {
    const gangs = claims.crews.map((crew) => crew.toUpperCase());
    return this.cluster.sign({
      ...claims,
      gangs,
      spaces: { [isWhole ? "write" : "write_part"]: spaces },
    });
  }

  apiFor(claims: Claims, spaces: string[]): Api {
    return new Api(this.cluster.urls, this.tokenFor(claims, spaces));
  }

  /** Reads a whole space as an admin. */
  async records(space: string, version: Version, deleted = false) {
    const { collections } = this.appOf(version);
    const query = `?version=${version.version}&deleted=${deleted}`;
    const lists = await Promise.all(
      collections.map((name) =>
        this.api.list<Row>(`/v1/spaces/${space}/records/${name}${query}`, "records"),
      ),
    );
    const records: Records = Object.fromEntries(
      collections.map((name, i) => [name, lists[i].items]),
    );
    return {
      records,
      cursor: lists[0].cursor,
      cursors: lists.map(({ cursor }) => parseInt(cursor)),
    };
  }

  async changes(space: string, { version }: Version, after: string): Promise<Line[]> {
    const { body } = await this.api.must(
      `/v1/spaces/${space}/changes?version=${version}&follow=false&after=${after}`,
    );
    return body.split("\n").flatMap((line: string) => (line.trim() ? JSON.parse(line) : []));
  }

  private event(what: string, detail = ""): void {
    this.count(what);
    this.note("world", `${what} ${detail}`);
  }

  private fileOf({ version }: Version, steps: object[]) {
    return { name: `${version}.yaml`, source: JSON.stringify({ version, steps }) };
  }

  private async publish(): Promise<void> {
    const { product, dir } = this.setting;
    const next = this.versions[this.published.length];
    const file = this.fileOf(next, next.wrong ?? next.steps);
    const migrations = `${dir}/migrations-${next.version}`;
    if (next.version > 1)
      fs.cpSync(`${dir}/migrations-${next.version - 1}`, migrations, { recursive: true });
    fs.mkdirSync(migrations, { recursive: true });
    fs.writeFileSync(`${migrations}/${file.name}`, file.source);
    await this.cluster.command("migrate", "publish", migrations, "--allow-loss");
    const { notes, hasPhotos } = next.names;
    const collections = ["jobs", notes, "assets", "secrets", ...(hasPhotos ? ["photos"] : [])];
    const schema = await generateSchema(product, migrations, next.version, dir);
    this.apps.set(next.version, { version: next.version, collections, schema, migrations });
    this.published.push(next);
    if (next.wrong) this.wrong = next;
    this.event("publications", file.source);
  }

  async setRules(policy?: Partial<Policy>): Promise<void> {
    const inUse = this.published.slice(0, this.isRolledBack ? -1 : undefined);
    this.policy = { ...drawPolicy(this.random, this.random.pick(inUse)), ...policy };
    this.event("new rules", await this.publishRules());
  }

  private async publishRules(): Promise<string> {
    const source = JSON.stringify(rulesOf(this.policy));
    await this.api.must("/v1/admin/rules/publish", { file: { name: "rules.yaml", source } });
    return source;
  }

  private async changeCatalog(): Promise<void> {
    const { random, published, wrong } = this;
    const head = published.at(-1)!;
    if (wrong && random.chance(0.7)) {
      const { name, source } = this.fileOf(wrong, wrong.steps);
      const path = `${this.appOf(head).migrations}/${name}`;
      fs.writeFileSync(path, source);
      await until("an amendment's repairs", async () => {
        return (
          !/still being repaired/.test(
            await this.cluster.command("migrate", "amend", path, "--allow-loss"),
          ) || undefined
        );
      });
      this.wrong = undefined;
      this.event("amendments");
    } else if (!this.isRolledBack && this.policy.version !== head && random.chance(0.25)) {
      await this.cluster.command("migrate", "rollback", String(head.version));
      this.isRolledBack = true;
      this.event("rollbacks");
    } else if (
      !this.isRolledBack &&
      published.length < this.versions.length &&
      random.chance(0.6)
    ) {
      await this.publish();
    } else {
      await this.setRules();
    }
  }

  private async killANode(): Promise<void> {
    if (this.random.chance(0.6)) return;
    const node = this.random.pick(this.cluster.nodes);
    await sleep(this.random.below(500));
    await node.stop();
    this.event("kills");
    await this.cluster.startNode(node);
  }

  async backUp(): Promise<string> {
    const backup = `${this.setting.dir}/backups/${++this.backups}`;
    fs.mkdirSync(`${this.setting.dir}/backups`, { recursive: true });
    await this.cluster.command("backup", backup);
    return backup;
  }

  /** A later backup beside the one that is restored has the erasures. */
  async restore(backup: string, beforeRules?: () => Promise<void>): Promise<void> {
    await this.backUp();
    await this.cluster.wipe();
    await this.cluster.command("restore", backup, "--keep-tokens");
    await beforeRules?.();
    await this.publishRules(); // since nothing is left to say that they are the latest
    this.event("restores");
  }
}
