// One history: an office and some tablets work on one space, in rounds. After each round they are judged.

import { setTimeout as sleep } from "node:timers/promises";
import { Refusal, type Records, type Row } from "../../harness/devices/device.ts";
import { Random } from "../../harness/random.ts";
import { GoClient, SdkClient, type Op, type Rejected } from "./clients.ts";
import { difference, Judge, leakIn, LONG_AGO, stateOf, Timeline } from "./judge.ts";
import type { Claims, Line, Owner, State } from "./judge.ts";
import { Tablet } from "./tablet.ts";
import { valueOf, valuesIn } from "./tap.ts";
import type { World } from "./world.ts";

const USERS = ["ana", "bo", "cy", "di", "sue"];
const [CREWS, AREAS] = [
  ["c0", "c1", "c2"],
  ["york", "hull"],
];
/** The others sometimes have the whole space. An edit is judged by the token with which it is sent, so theirs may do anything. */
const isAlwaysScoped = (user: string) => ["ana", "bo", "di"].includes(user);
/** Nobody but the office may ever read this job, or its note. */
const VAULT = "vault";
/** Each addition to one job's hours is another power of two. */
const MAX_ADDITIONS = 45;
/** How long a connected device has to get what it has not asked for. */
const UNASKED_MS = 30_000;

type Problem = [kind: string, detail: string];

export class History {
  readonly space: string;
  private readonly elsewhere: string;
  private readonly random: Random;
  private readonly tablets: Tablet[] = [];
  private office!: Tablet;
  private readonly owners = new Map<string, Owner>();
  /** By user, the values that they have written, been sent or been found to hold rightly. It has no user who has had the whole space. */
  private readonly known = new Map(USERS.map((user) => [user, new Set<string>()]));
  /** By the title that was written with each. */
  private readonly additions = new Map<string, { job: string; amount: number }>();
  /** The prices that were written over others by somebody who could not see them. */
  private readonly blindPrices = new Set<string>();
  private readonly erased = new Set<string>();
  /** By job, who last wrote to its labels and who last changed them. */
  private readonly labellers = new Map<string, { wrote?: string; changed?: string }>();
  /** The tokens that have been in use in this round. */
  private tokens: Claims[] = [];
  private start!: { state: State; deleted: State; cursor: string };
  /** How the last round ended, if the catalog has changed since. */
  private former?: { judge: Judge; state: State; timeline: Timeline };
  private ids = 0;

  constructor(
    private readonly world: World,
    readonly name: string,
  ) {
    [this.space, this.elsewhere] = [`g${name}:depot`, `h${name}:other`];
    this.random = new Random(`${world.seed}/${name}`);
  }

  private get judge() {
    return new Judge(this.world.policy);
  }

  private get everybody() {
    return [this.office, ...this.tablets];
  }

  async begin(): Promise<void> {
    const { world, random, space } = this;
    const client = (i: number) =>
      (i + this.name.length) % 2 === random.below(2)
        ? new GoClient(world.go, `${this.name}-${i}`, world.newFile())
        : new SdkClient(world.sdk, world.newFile());
    this.office = new Tablet(world, client(0), [space, this.elsewhere], random);
    const office: Claims = {
      sub: "office",
      role: "supervisor",
      crews: [],
      areas: [],
      isWhole: true,
    };
    await this.office.signIn(office, world.published[0]);
    for (let i = 1; i <= 4; i++) {
      const chosen =
        i === 1
          ? new SdkClient(world.sdk, world.newFile())
          : i === 2
            ? new GoClient(world.go, `${this.name}-${i}`, world.newFile())
            : client(i);
      this.tablets.push(new Tablet(world, chosen, [space], random));
      await this.signIn(this.tablets.at(-1)!, USERS[i - 1]);
    }
    const vault: Owner = { kind: "jobs", id: VAULT };
    await this.save(this.office, {
      op: "create",
      collection: "jobs",
      id: VAULT,
      set: { title: this.value(vault) },
    });
    await this.addNote(this.office, VAULT, VAULT);
    for (const [collection, area] of [["secrets"], ...AREAS.map((area) => ["assets", area])]) {
      const id = area ?? "secret";
      const text = this.value({ kind: collection as Owner["kind"], id });
      await this.save(this.office, {
        op: "create",
        collection,
        id,
        set: { text, ...(area && { area }) },
      });
    }
    for (let i = 0; i < 8; i++) await this.createJob(this.office);
    await this.office.client.sync();
  }

  /** Notes the space as it is at one position. */
  async mark(): Promise<void> {
    const { version } = this.world.policy;
    const [live, deleted] = await Promise.all(
      [false, true].map((d) => this.world.records(this.space, version, d)),
    );
    const state = stateOf([live.records, deleted.records], version.names);
    this.start = { state, deleted: stateOf([deleted.records], version.names), cursor: live.cursor };
    if (new Set([...live.cursors, ...deleted.cursors]).size > 1) return this.mark();
    this.tokens = this.tablets.map(({ claims }) => claims);
  }

  async work(steps: number): Promise<void> {
    for (let step = 0; step < steps; step++) {
      const tablet = this.random.chance(0.3) ? this.office : this.random.pick(this.tablets);
      await this.step(tablet, await tablet.client.read(this.space));
    }
  }

  private async step(tablet: Tablet, screen: Records): Promise<void> {
    const { random, world } = this;
    const { names } = tablet.version;
    const isOffice = tablet === this.office;
    const mayPick = ({ id }: Row) => id !== VAULT;
    const job = random.pick(screen.jobs.filter(mayPick));
    const note = random.pick(screen[names.notes].filter(mayPick));
    const update = (set: Op["set"], more?: Partial<Op>) =>
      this.save(tablet, { op: "update", collection: "jobs", id: job.id, set, ...more });
    const text = (isPrice?: boolean) => this.value({ kind: "jobs", id: job.id, isPrice }, tablet);
    const choices: [name: string, weight: unknown, act: () => Promise<unknown>][] = [
      ["creates", 4, () => this.createJob(tablet)],
      ["additions", job && 12, () => this.add(tablet, job)],
      ["reassignments", job && (isOffice ? 30 : 8), () => update(this.labels(tablet))],
      [
        "closings",
        job && 3,
        () => update({ closed_at: random.pick([LONG_AGO, new Date().toISOString(), null]) }),
      ],
      ["prices", job && 4, () => update({ [names.price]: this.price(tablet, text(true)) })],
      ["notes", job && 5, () => this.addNote(tablet, job.id)],
      [
        "photos",
        job && names.hasPhotos && 4,
        () =>
          this.save(tablet, {
            op: "create",
            collection: "photos",
            id: this.id(),
            set: { job: job.id, url: text() },
          }),
      ],
      [
        "notes refiled",
        job && note && 3,
        () =>
          this.save(tablet, {
            op: "update",
            collection: names.notes,
            id: note.id,
            set: { job: job.id },
          }),
      ],
      ["forms opened", job && !isOffice && 4, async () => (tablet.form = job)],
      ["forms saved", tablet.form && 6, () => this.saveForm(tablet, screen)],
      ["ways in", isAlwaysScoped(tablet.claims.sub) && 5, () => this.tryWayIn(tablet, job)],
      [
        "deletes",
        job && isOffice && 2,
        () => this.save(tablet, { op: "delete", collection: "jobs", id: job.id }),
      ],
      ["moves", job && isOffice && 4, () => update(this.labels(tablet), { to: this.elsewhere })],
      ["moves back", isOffice && 5, () => this.moveBack()],
      ["erasures", job && isOffice && !world.willRestore && 1, () => this.erase(job.id)],
      ["assets", isOffice && 3, () => this.changeAsset()],
      ["syncs", 14, () => tablet.client.sync()],
      ["absences", 10, () => tablet.client.disconnect()],
      ["brief links", !isOffice && 5, () => this.briefLink(tablet)],
      ["new tokens", !isOffice && 3, () => this.signIn(tablet, tablet.claims.sub)],
      ["new users", !isOffice && 4, () => this.signIn(tablet, random.pick(USERS))],
      [
        "users who return",
        !isOffice && tablet.users.size > 1 && 6,
        () => this.signIn(tablet, random.pick([...tablet.users.keys()])),
      ],
    ];
    const open = choices.filter(([, weight]) => weight);
    const [name, , act] = random.weighted(open, ([, weight]) => weight as number);
    world.count(name);
    world.note(this.name, `${tablet.name}: ${name}`);
    await act();
  }

  private id(): string {
    return `r${++this.ids}`;
  }

  private value(owner: Owner, by?: Tablet): string {
    const value = valueOf(this.owners.size + 1);
    this.owners.set(value, owner);
    this.known.get(by?.claims.sub ?? "")?.add(value);
    return value;
  }

  private price({ claims }: Tablet, value: string): string {
    if (isAlwaysScoped(claims.sub)) this.blindPrices.add(value);
    return value;
  }

  /** Returns new values for some of the fields that decide who reads a job. */
  private labels({ version: { names } }: Tablet): Record<string, unknown> {
    const { random } = this;
    const [users, crew] = [random.shuffle(USERS), random.pick(CREWS)];
    const all = [
      [names.assignee, names.hasSeveral ? users.slice(0, 1 + random.below(2)) : users[0]],
      [names.crew, random.chance(0.4) ? null : names.isLoud ? crew.toUpperCase() : crew],
      ["contractor", random.chance(0.6) ? null : "acme"],
    ];
    return Object.fromEntries(random.shuffle(all).slice(0, 1 + random.below(3)));
  }

  private async save(tablet: Tablet, op: Op, space = this.space): Promise<boolean> {
    this.world.note(this.name, `${tablet.name}: ${JSON.stringify({ ...op, base: !!op.base })}`);
    try {
      await tablet.client.save(space, op);
      return true;
    } catch (error) {
      // A connected device may have lost the record since it was read.
      if (!(error instanceof Refusal) || !/^record_|^id_taken/.test(error.code)) throw error;
      return false;
    }
  }

  private async createJob(tablet: Tablet): Promise<void> {
    const { names } = tablet.version;
    const id = this.id();
    const text = (isPrice?: boolean) => this.value({ kind: "jobs", id, isPrice }, tablet);
    const photos = !names.hasPhotos && { photos: [{ url: text() }] };
    const set = { title: text(), [names.price]: text(true), ...photos, ...this.labels(tablet) };
    await this.save(tablet, { op: "create", collection: "jobs", id, set });
  }

  private addNote(tablet: Tablet, job: string, id = this.id()) {
    const set = { job, text: this.value({ kind: "notes", id }, tablet) };
    return this.save(tablet, { op: "create", collection: tablet.version.names.notes, id, set });
  }

  private async add(tablet: Tablet, { id }: Row): Promise<void> {
    const count = [...this.additions.values()].filter(({ job }) => job === id).length;
    if (count === MAX_ADDITIONS) return;
    const [title, amount] = [this.value({ kind: "jobs", id }, tablet), 2 ** count];
    const op: Op = {
      op: "update",
      collection: "jobs",
      id,
      set: { title },
      increment: { hours: amount },
    };
    if (await this.save(tablet, op)) this.additions.set(title, { job: id, amount });
  }

  private async saveForm(tablet: Tablet, screen: Records): Promise<void> {
    const base = tablet.form!;
    tablet.form = undefined;
    const set = { title: this.value({ kind: "jobs", id: base.id }, tablet) };
    const isSaved = await this.save(tablet, {
      op: "update",
      collection: "jobs",
      id: base.id,
      base,
      set,
    });
    if (isSaved && !screen.jobs.some(({ id }) => id === base.id))
      this.world.count("forms saved after their jobs had left");
  }

  /** Writes to an id that the user does not hold, so as to come to read it. */
  private tryWayIn(tablet: Tablet, own?: Row): Promise<unknown> {
    const { names } = tablet.version;
    const { sub } = tablet.claims;
    if (own && this.random.chance(0.4))
      return this.save(tablet, {
        op: "create",
        collection: names.notes,
        id: VAULT,
        set: { job: own.id },
      });
    const jobs = [...this.start.state.keys()].flatMap((key) => key.match(/^jobs (.*)/)?.[1] ?? []);
    const id = this.random.chance(0.5) ? VAULT : (this.random.pick(jobs) ?? VAULT);
    const set = { [names.assignee]: names.hasSeveral ? [sub] : sub };
    return this.save(tablet, { op: "create", collection: "jobs", id, set });
  }

  private async moveBack(): Promise<void> {
    const job = this.random.pick((await this.office.client.read(this.elsewhere)).jobs);
    if (job)
      await this.save(
        this.office,
        { op: "update", collection: "jobs", id: job.id, to: this.space },
        this.elsewhere,
      );
  }

  private async erase(id: string): Promise<void> {
    this.erased.add(id);
    await this.world.api.call(`/v1/spaces/${this.space}/records/jobs/${id}/erase?version=1`, {
      now: true,
    });
  }

  private changeAsset() {
    const id = this.random.pick(AREAS);
    const set = { area: this.random.pick(AREAS), text: this.value({ kind: "assets", id }) };
    return this.save(this.office, { op: "update", collection: "assets", id, set });
  }

  /** Connects over a link that keeps breaking, and gives up at some point. */
  private async briefLink(tablet: Tablet): Promise<void> {
    await tablet.client.disconnect();
    tablet.allowance = 700 + this.random.below(2500);
    await tablet.client.connect();
    await sleep(this.random.below(120));
    await tablet.client.disconnect();
    tablet.allowance = Infinity;
    await this.checkScreen(tablet, (owner) => owner.isPrice);
  }

  private async signIn(tablet: Tablet, sub: string): Promise<void> {
    const { random, world } = this;
    await this.noteFoundRight(tablet);
    const claims: Claims = {
      sub,
      role: sub === "sue" ? "supervisor" : sub === "di" ? "contractor" : "technician",
      crews: CREWS.filter(() => random.chance(0.3)),
      areas: AREAS.filter(() => random.chance(0.5)),
      company: sub === "di" ? "acme" : undefined,
      isWhole: random.chance(sub === "sue" ? 0.5 : sub === "cy" ? 0.2 : 0),
    };
    if (claims.isWhole) this.known.delete(sub);
    this.tokens.push(claims);
    const version = random.pick(world.published.slice((tablet.version?.version ?? 1) - 1));
    await tablet.signIn(claims, random.chance(0.3) || !tablet.version ? version : tablet.version);
    world.note(this.name, `${tablet.name} signs in with ${JSON.stringify(claims)}`);
    await this.checkScreen(tablet, () => true);
  }

  /** Two users may have equal scopes. The second is then sent no records, but only told that the first one's copy is right for her. */
  private async noteFoundRight(tablet: Tablet): Promise<void> {
    if (!tablet.claims) return;
    await tablet.client.disconnect();
    if (!tablet.hasCaughtUp) return;
    for (const value of valuesIn(JSON.stringify(await tablet.client.read(this.space))))
      if (!this.owners.get(value)!.isPrice) this.known.get(tablet.claims.sub)?.add(value);
  }

  /** A user must not be shown what was sent for somebody else. */
  private async checkScreen(tablet: Tablet, matters: (owner: Owner) => unknown): Promise<void> {
    const { sub, role } = tablet.claims;
    const text =
      JSON.stringify(await tablet.client.read(this.space)) + (await tablet.client.conflicts());
    const sent = this.tablets
      .flatMap(({ sightings }) => sightings)
      .filter(({ claims }) => claims.sub === sub);
    const isKnown = (value: string) => this.known.get(sub)?.has(value) ?? true;
    const isHers = (value: string) =>
      isKnown(value) || sent.some(({ values }) => values.includes(value));
    const isAllowed = (owner: Owner) => !matters(owner) || (owner.isPrice && role === "supervisor");
    const seen = valuesIn(text).find(
      (value) => !isAllowed(this.owners.get(value)!) && !isHers(value),
    );
    if (seen) this.find("a user is shown another's scope", `${tablet.name} shows ${seen}`);
  }

  private find(kind: string, detail: string): void {
    this.world.find(`${kind}: history ${this.name}: ${detail}`);
  }

  /** Has everybody sync, and judges the round. */
  async settle(): Promise<void> {
    const { random, office } = this;
    await Promise.all(this.everybody.map(({ client }) => client.sync()));
    await Promise.all(this.everybody.map(({ client }) => client.sync()));
    const away = this.tablets.filter(() => random.chance(0.4));
    for (const { client } of away) await client.disconnect();
    for (const { id } of random.shuffle((await office.client.read(this.space)).jobs).slice(0, 2))
      if (id !== VAULT)
        await this.save(office, { op: "update", collection: "jobs", id, set: this.labels(office) });
    await office.client.sync();

    // After a restore the server applies held edits in its own time. If it has done so meanwhile, the comparison proves nothing.
    const { start, tokens } = this;
    let problems: Problem[];
    do {
      await this.mark();
      await Promise.all(away.map(({ client }) => client.sync()));
      problems = [];
      for (const tablet of this.tablets)
        problems.push(...(await this.checkPart(tablet, away.includes(tablet) ? 0 : UNASKED_MS)));
      problems.push(...(await this.checkLookUp(random.pick(this.tablets).claims)));
    } while (await this.hasMovedOn());
    for (const problem of problems) this.find(...problem);
    const { version } = this.world.policy;
    const end = parseInt(this.start.cursor);
    const lines = (await this.world.changes(this.space, version, start.cursor)).filter(
      ({ position }) => position <= end,
    );
    const timeline = new Timeline(
      start.state,
      parseInt(start.cursor),
      start.deleted,
      lines,
      version.names,
    );
    this.checkSent(timeline, end);
    this.checkWaysIn(timeline, tokens);
    this.former = { judge: this.judge, state: this.start.state, timeline };
  }

  private async hasMovedOn(): Promise<boolean> {
    const { headers } = await this.world.api.must(
      `/v1/spaces/${this.space}/records/secrets?version=1`,
    );
    return parseInt(String(headers["shapeshift-cursor"])) !== parseInt(this.start.cursor);
  }

  /** P19. A device that has not asked may take a while. */
  private async checkPart(tablet: Tablet, patienceMs: number): Promise<Problem[]> {
    const { version, claims } = tablet;
    const { records } = await this.world.records(this.space, version);
    const expected = this.judge.expected(this.start.state, records, version.names, claims);
    let problem: string | undefined;
    for (const end = Date.now() + patienceMs; ; await sleep(20)) {
      problem = difference(await tablet.client.read(this.space), expected);
      if (
        !problem ||
        Date.now() >= end ||
        this.world.findings.length > 0 ||
        (await this.hasMovedOn())
      )
        break;
    }
    const kind = patienceMs
      ? "a connected device is not sent its scope"
      : "a synced device does not hold its scope";
    for (const value of valuesIn(JSON.stringify(expected))) this.known.get(claims.sub)?.add(value);
    this.world.count("records compared", Object.values(expected).flat().length);
    const blind = valuesIn(JSON.stringify(records)).find((value) => this.blindPrices.has(value));
    if (blind) this.find("a hidden field was overwritten", blind);
    return problem ? [[kind, `${tablet.name}: ${problem}`]] : [];
  }

  /** P20. A change of the catalog and its repairs come between two rounds, and what is sent meanwhile may be right for either. */
  private checkSent(timeline: Timeline, end: number): void {
    const { judge, former } = this;
    for (const tablet of this.tablets) {
      for (const { claims, ...sighting } of tablet.sightings.splice(0)) {
        if (sighting.position! > end) {
          tablet.sightings.push({ claims, ...sighting }); // for the next round
          continue;
        }
        const mayRead = (owner: Owner, position: number) => {
          const state = timeline.at(position);
          const isBetween = former && position <= timeline.steps[0].position;
          if (
            isBetween &&
            (former.judge.mayRead(former.state, owner, claims) ||
              former.timeline.isUnsure(former.state, owner))
          )
            return true;
          return (
            judge.mayRead(state, owner, claims) ||
            (owner.id !== VAULT && timeline.isUnsure(state, owner))
          );
        };
        const leak = !claims.isWhole && leakIn(sighting, claims, this.owners, mayRead);
        if (leak) this.find("a value was not withheld", leak);
        for (const value of sighting.values) this.known.get(claims.sub)?.add(value);
        if (!claims.isWhole) this.world.count("values tapped", sighting.values.length);
      }
    }
  }

  /** P21. */
  private checkWaysIn(timeline: Timeline, tokens: Claims[]): void {
    const { judge } = this;
    for (const [i, { state, line }] of timeline.steps.entries()) {
      for (const { collection, id, set = {} as Row } of line?.ops ?? []) {
        const owner: Owner = { kind: "jobs", id };
        if (collection !== "jobs" || !judge.labelFields.some((name) => name in set)) continue;
        const before = timeline.steps[i - 1].state;
        const [was, is] = [before, state].map((each) => judge.labelsOf(judge.jobOf(each, owner)));
        const { subject } = line as Line;
        const last = this.labellers.get(id);
        const isExcused = !last || [last.wrote, last.changed].includes(subject) || line!.movedFrom;
        const hers = tokens.filter(({ sub }) => sub === subject);
        const couldRead = hers.some(
          (claims) => claims.isWhole || judge.mayRead(before, owner, claims),
        );
        const isWider = judge.jobOf(before, owner) && is.some((label) => !was.includes(label));
        if (
          isWider &&
          hers.length > 0 &&
          !couldRead &&
          !isExcused &&
          !timeline.isUnsure(before, owner)
        )
          this.find(
            "a user has found a way in",
            `${subject} relabelled ${id} at ${line!.position}`,
          );
        if (line!.movedFrom || timeline.isUnsure(before, owner)) this.labellers.delete(id);
        else
          this.labellers.set(id, {
            wrote: subject,
            changed: `${was}` === `${is}` ? last?.changed : subject,
          });
      }
    }
    for (const kind of ["jobs", "notes"] as const) {
      const job = judge.jobOf(this.start.state, { kind, id: VAULT });
      if (job?.id !== VAULT || judge.labelsOf(job).length > 0)
        this.find("a user has found a way in", `the vault's ${kind}: ${JSON.stringify(job)}`);
    }
  }

  private async checkLookUp(claims: Claims): Promise<Problem[]> {
    const api = this.world.apiFor(claims, [this.space]);
    const owner = this.random.pick(
      [...this.owners.values()].filter(({ kind }) => kind !== "notes"),
    );
    const { status, body } = await api.call(
      `/v1/spaces/${this.space}/records/${owner.kind}/${owner.id}?version=1`,
    );
    const mayRead = (each: Owner) =>
      each.kind === "assets" || this.judge.mayRead(this.start.state, each, claims);
    const sighting = {
      frame: "look-up",
      position: 0,
      values: valuesIn(JSON.stringify(body)),
      bytes: 0,
    };
    const leak = !claims.isWhole && leakIn(sighting, claims, this.owners, mayRead);
    if (leak) return [["a value was not withheld", leak]];
    return owner.kind === "assets" && status !== 200
      ? [["a look-up fails", `${owner.id} gives ${status}`]]
      : [];
  }

  /** Forgets who labelled each job, since the labels themselves may now be others. */
  noteNewCatalog(): void {
    this.labellers.clear();
  }

  async goOffline(): Promise<void> {
    for (const { client } of this.everybody) await client.disconnect();
    for (const { sightings } of this.tablets) sightings.length = 0; // no log will have their positions
  }

  /** Every addition must count once, or be kept as rejected. A held edit is listed as rejected until its device has heard of its release. */
  async finish(): Promise<void> {
    await this.syncEveryUser();
    let problems: Problem[];
    for (const end = Date.now() + UNASKED_MS; ; await sleep(500)) {
      const rejected = await this.syncEveryUser();
      problems = await this.checkAdditions(rejected);
      if (
        problems.length === 0 ||
        !rejected.some(({ reason }) => reason.startsWith("it is held")) ||
        Date.now() > end
      )
        break;
    }
    for (const problem of problems) this.find(...problem);
    await this.settle();
  }

  /** Returns the edits that are listed as rejected. */
  private async syncEveryUser(): Promise<Rejected[]> {
    const rejected: Rejected[] = [];
    for (const tablet of this.everybody) {
      for (const claims of tablet.users.values()) {
        this.tokens.push(claims);
        await tablet.signIn(claims, tablet.version);
        await tablet.client.sync();
        rejected.push(...(await tablet.client.rejected()).filter(({ reapplied }) => !reapplied));
      }
    }
    return rejected;
  }

  private async checkAdditions(rejected: Rejected[]): Promise<Problem[]> {
    const titles = new Set(
      rejected.flatMap(({ ops }) => JSON.parse(ops).map(({ set }: Op) => set?.title)),
    );
    const [first] = this.world.published;
    const lists = [this.space, this.elsewhere].flatMap((space) =>
      [false, true].map((d) => this.world.records(space, first, d)),
    );
    const jobs = (await Promise.all(lists)).flatMap(({ records }) => records.jobs);
    return [...this.additions].flatMap(([title, { job, amount }]): Problem[] => {
      const hours = jobs.find(({ id }) => id === job)?.hours ?? 0;
      const counts = Math.floor(hours / amount) % 2 === 1;
      if (counts !== titles.has(title) || this.erased.has(job)) return [];
      const listed = JSON.stringify(rejected.find(({ ops }) => ops.includes(title)));
      return [
        [
          counts ? "a rejected addition counts" : "an addition is lost",
          `${title} adds ${amount} to ${job}, which has ${hours}: ${listed}`,
        ],
      ];
    });
  }
}
