// What a shape has to work with: an office, tablets, a clock, and a model of what every space should hold.

import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { Api } from "../../harness/api.ts";
import { command, type Product } from "../../harness/product.js";
import { Random } from "../../harness/random.ts";
import { sign, type Access } from "./cluster.ts";
import { Tablet, type Fields, type Saved, type Verdict } from "./tablet.ts";

/** One play of a shape. */
export interface Play {
  product: Product;
  access: Access;
  shape: string;
  edits: number;
  seed: string;
  /** Keeps its spaces and users apart from those of other plays. */
  tag: string;
  /** The folder for CPU profiles, and for how long the nodes' are taken. */
  profiles?: { dir: string; nodeSeconds: number };
}

export interface Job {
  id: string;
  /** The space in which the tablet knows it, and the one to which the office has moved it. */
  space: string;
  movedTo?: string;
  /** Its entry in the model, in the words of version 1. */
  want: Fields;
}

/** An edit that was made, alone or with the code with which it should be rejected. */
export type Made = Saved | [Saved, string];

export interface TabletChoices {
  user?: string;
  version?: number;
  url?: string;
  /** The spaces to which its token may write, if not those that it follows. */
  write?: string[];
}

/** How many conflicts a return should open. */
export type Conflicts = number | "any";

/** One group for each of a new cluster's 16 shards. */
const GROUPS = "d25 d15 d17 d20 d12 d1 d3 d28 d7 d2 d24 d10 d4 d6 d37 d0".split(
  " ",
);

export const times = <T>(count: number, make: (i: number) => T): T[] =>
  Array.from({ length: count }, (_, i) => make(i));

const inPieces = <T>(all: T[], size: number): T[][] =>
  times(Math.ceil(all.length / size), (i) =>
    all.slice(i * size, (i + 1) * size),
  );

/** Reports whether `got` has all that `want` has. Arrays must be of the same length. */
function has(got: any, want: unknown): boolean {
  if (Array.isArray(want))
    return (
      got?.length === want.length && want.every((item, i) => has(got[i], item))
    );
  if (want && typeof want === "object")
    return (
      !!got &&
      Object.entries(want).every(([name, field]) => has(got[name], field))
    );
  return isDeepStrictEqual(got, want);
}

export class Story {
  /** How many edits the backlog is to have. */
  readonly size: number;
  readonly access: Access;
  readonly random: Random;
  readonly wrong: string[] = [];
  /** How long the edits took to make. */
  writingMs = 0;

  private readonly api: Api;
  private readonly dir: string;
  private readonly model = new Map<string, Map<string, Fields>>();
  private readonly officeNumbers = new Map<string, number>();
  private readonly made: {
    code?: string;
    verdict?: Verdict;
    isUnheard?: boolean;
  }[] = [];
  private groups: number;

  /** `time` runs the part of the story that is measured. */
  constructor(
    private readonly play: Play,
    readonly time: (work: () => Promise<unknown>) => Promise<void>,
  ) {
    this.size = play.edits;
    this.access = play.access;
    this.random = new Random(play.seed);
    this.groups = this.random.below(GROUPS.length);
    this.api = new Api(play.access.urls, play.access.admin);
    this.dir = `${play.access.dir}/${play.tag}`;
    fs.mkdirSync(this.dir);
  }

  expect(isRight: boolean, otherwise: () => string): void {
    if (!isRight) this.wrong.push(otherwise());
  }

  /** Returns a beginning for the names of new spaces, which puts them in one group on the next shard. */
  group(): string {
    return `${GROUPS[this.groups++ % GROUPS.length]}:${this.play.tag}-${this.groups}`;
  }

  token(user: string, spaces: { read?: string[]; write?: string[] }): string {
    return sign(this.access.key, `${this.play.tag}-${user}`, {
      role: "technician",
      spaces,
    });
  }

  /** Runs a `shapeshift` command as an admin. */
  command(...args: string[]): Promise<string> {
    const { urls, admin } = this.access;
    return command(
      this.play.product,
      ...args,
      "--url",
      urls[0],
      "--token",
      admin,
    );
  }

  /** Writes a file, and returns its path. */
  file(name: string, text: string): string {
    fs.writeFileSync(`${this.dir}/${name}`, text);
    return `${this.dir}/${name}`;
  }

  /** Returns the jobs that a space should have, by id. */
  want(space: string): Map<string, Fields> {
    if (!this.model.has(space)) this.model.set(space, new Map());
    return this.model.get(space)!;
  }

  /** Sends edits as the office, each a list of ops on jobs. It leaves the model alone. */
  async office(
    space: string,
    edits: Fields[][],
    perRequest = 500,
  ): Promise<void> {
    for (const some of inPieces(edits, perRequest)) {
      const first = this.officeNumbers.get(space) ?? 1;
      this.officeNumbers.set(space, first + some.length);
      const { body } = await this.api.must(`/v1/spaces/${space}/edits`, {
        version: 1,
        writer: "office",
        edits: some.map((ops, i) => ({
          seq: first + i,
          ops: ops.map((op) => ({ collection: "jobs", ...op })),
        })),
      });
      const failed = body.verdicts.find(
        (verdict: Fields) => verdict.status !== "applied",
      );
      if (failed)
        throw new Error(`the office's edit failed: ${JSON.stringify(failed)}`);
    }
  }

  /** Has the office create jobs. */
  async fill(space: string, all: Fields[], prefix = "r"): Promise<Job[]> {
    const jobs = all.map((want, i) => ({ space, id: `${prefix}${i}`, want }));
    const creates = jobs.map(({ id, want }) => ({
      op: "create",
      id,
      set: want,
    }));
    await this.office(space, inPieces(creates, 50), 20);
    for (const { id, want } of jobs) this.want(space).set(id, want);
    return jobs;
  }

  /** Has the office move jobs. */
  async move(jobs: Job[], to: string): Promise<void> {
    const move = async (job: Job) => {
      const from = job.movedTo ?? job.space;
      await this.api.must(
        `/v1/spaces/${from}/records/jobs/${job.id}/move?version=1`,
        { to },
      );
      job.movedTo = to;
      this.want(from).delete(job.id);
      this.want(to).set(job.id, job.want);
    };
    for (const some of inPieces(jobs, 4)) await Promise.all(some.map(move));
  }

  /** Returns a tablet that has synced, and has then gone offline. */
  async tablet(spaces: string[], choices: TabletChoices = {}): Promise<Tablet> {
    const {
      user = "ana",
      version = 1,
      url = this.access.far,
      write = spaces,
    } = choices;
    const [sdk, schemas, file] = [
      this.play.product.sdk,
      this.access.dir,
      `${this.dir}/${user}.db`,
    ];
    const token = this.token(user, { write });
    const tablet = new Tablet(
      { sdk, schemas, file, url },
      version,
      spaces,
      token,
    );
    await tablet.launch();
    await tablet.sync();
    return tablet;
  }

  /** Makes edits, and notes the verdicts that they should get. */
  async edits(count: number, edit: (i: number) => Made): Promise<void> {
    const make = async (i: number) => {
      const made = edit(i);
      const [saved, code] = Array.isArray(made) ? made : [made];
      const entry: Story["made"][number] = { code };
      this.made.push(entry);
      void (await saved).verdict.then((verdict) => (entry.verdict = verdict));
    };
    const began = performance.now();
    for (const some of inPieces([...Array(Math.ceil(count)).keys()], 250))
      await Promise.all(some.map(make));
    this.writingMs += performance.now() - began;
  }

  /** A new launch does not hear the verdicts on earlier edits. Their records and rejections are still checked. */
  async relaunch(tablet: Tablet, version?: number): Promise<void> {
    for (const entry of this.made) entry.isUnheard = true;
    await tablet.launch(version);
  }

  /** Compares every verdict, and every record on the tablet and on the server, with the model. */
  async check(tablet: Tablet, conflicts: Conflicts = 0): Promise<void> {
    const count = (
      what: "pending" | "rejected" | "conflicts",
      want: number,
    ) => {
      const got = tablet.db[what].length;
      this.expect(
        got === want,
        () => `db.${what} has ${got} entries, not ${want}`,
      );
    };
    count("pending", 0);
    count("rejected", this.made.filter((entry) => entry.code).length);
    if (conflicts !== "any") count("conflicts", conflicts);

    const heard = this.made.filter((entry) => !entry.isUnheard);
    for (let i = 0; i < 20 && heard.some((entry) => !entry.verdict); i++)
      await sleep(50);
    for (const { code, verdict } of heard) {
      const isRight = verdict !== undefined && verdict.code === code;
      this.expect(
        isRight,
        () => `${JSON.stringify(verdict)} should be ${code ?? "applied"}`,
      );
    }

    if (tablet.version !== 1) await tablet.launch(1);
    for (const space of this.model.keys()) {
      const path = `/v1/spaces/${space}/records/jobs?version=1`;
      this.compare(
        "the server",
        space,
        (await this.api.list<Fields>(path, "records")).items,
      );
      if (tablet.spaces.includes(space))
        this.compare("the tablet", space, tablet.of({ space }).list());
    }
  }

  private compare(where: string, space: string, list: Fields[]): void {
    const [got, want] = [
      new Map(list.map((job) => [job.id, job])),
      this.want(space),
    ];
    const show = (job?: Fields) => JSON.stringify(job)?.slice(0, 400);
    this.expect(
      got.size === want.size,
      () => `${where} has ${got.size} jobs in ${space}`,
    );
    for (const [id, job] of want)
      this.expect(
        has(got.get(id), job),
        () => `${where} has ${show(got.get(id))}: ${show(job)}`,
      );
  }
}
