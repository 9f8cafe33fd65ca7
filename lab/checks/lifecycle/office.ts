// A dispatcher and an admin. They move and erase records, change the rules, apply rejected edits and revoke tokens.

import { setTimeout as sleep } from "node:timers/promises";
import { Api } from "../../harness/api.ts";
import type { Cluster } from "../../harness/cluster.ts";
import type { DeviceOptions, Records, Row } from "../../harness/devices/device.ts";
import type { Random } from "../../harness/random.ts";
import { until } from "../../harness/wait.ts";
import { addressOf, RISKY, tagsOf, type Ledger } from "./ledger.ts";

export const SPACES = ["a:crew", "b:crew", "c:crew", "d:crew"];
export const COLLECTIONS = ["jobs", "notes"];

/** What each set of rules makes of a risky op. */
const RULES = { open: "true", strict: "false", broken: "1 / after.never > 0" };

/** A job in a space, as a read gave it that began at a time. */
interface Sighting {
  from: string;
  job: Row;
  readAt: number;
}

/** An edit in a space's list of rejections. */
interface Kept {
  position?: number;
  ops?: unknown;
  code: string;
  reapplied?: number;
}

export class Office {
  private readonly api: Api;
  /** The ids of the jobs that are to stay where they are. */
  private readonly busy = new Set<string>();
  /** Where the last move of each job took it, and when that was answered, by the job's address. */
  private readonly lastMoves = new Map<string, { to: string; at: number }>();
  private readonly revoked: Pick<DeviceOptions, "user" | "token" | "spaces">[] = [];

  constructor(
    private readonly cluster: Cluster,
    private readonly random: Random,
    private readonly ledger: Ledger,
  ) {
    this.api = new Api(cluster.urls, cluster.adminToken);
  }

  /** Paces everybody's work, so that it spans the faults. */
  turn(): Promise<void> {
    return sleep(20);
  }

  async work(steps: number): Promise<void> {
    const { random } = this;
    const choices: [weight: number, step: (space: string) => Promise<unknown>][] = [
      [24, (space) => this.dispatch(space)],
      [8, (space) => this.reapply(space)],
      [4, () => this.setRules(random.pick(["open", "strict", "broken"]))],
      [1, (space) => this.erase(space)],
    ];
    for (let step = 0; step < steps; step++) {
      await random.weighted(choices, ([weight]) => weight)[1](random.pick(SPACES));
      await this.turn();
    }
  }

  async setRules(book: keyof typeof RULES): Promise<void> {
    const allow = `!after.tag.endsWith("${RISKY}") || ${RULES[book]}`;
    const on = ["create", "update"];
    const rules = COLLECTIONS.map((collection) => ({ name: collection, collection, on, allow }));
    const file = { name: "rules.yaml", source: JSON.stringify({ version: 1, rules }) };
    await this.api.must("/v1/admin/rules/publish", { file });
    this.ledger.note("rules", book);
  }

  /** Moves a job and cuts off its old writers. If that succeeds, the job stays where it is during `then`. */
  takeAway(seen: Sighting, then: () => Promise<void>): Promise<void> {
    return this.move(seen, true, then);
  }

  /** Revokes a user's token, and returns a new one. */
  async revoke({ user, token, spaces }: DeviceOptions): Promise<string> {
    await this.api.must("/v1/admin/tokens/revoke", { subject: user });
    const second = Math.ceil(Date.now() / 1000) * 1000; // a token's age is in whole seconds
    this.revoked.push({ user, token, spaces });
    this.ledger.note("revocations", user);
    return until("the next second", async () =>
      Date.now() > second ? this.cluster.token(user, spaces) : undefined,
    );
  }

  /** Reads with each revoked token at each node, from before a restore until it is over. */
  async tryRevokedTokens(restore: Promise<unknown>): Promise<void> {
    let isOver = false;
    const end = () => (isOver = true);
    restore.then(end, end);
    for (let isLast = false; !isLast; await this.turn()) {
      isLast = isOver;
      for (const { user, token, spaces } of this.revoked) {
        for (const url of this.cluster.urls) {
          const path = `/v1/spaces/${spaces[0]}/records/jobs?version=1`;
          const { status } = await new Api([url], token).call(path);
          if (status === 200 || (isLast && status !== 401))
            this.ledger.find("a revoked token works after a restore", `${user}'s got ${status}`);
        }
      }
    }
  }

  async erase(space: string): Promise<void> {
    const collection = this.random.pick(COLLECTIONS);
    const row = this.random.pick(await this.rows(space, collection));
    if (!row) return;
    this.ledger.erased.add(addressOf(collection, row));
    await this.api.must(`/v1/spaces/${space}/records/${collection}/${row.id}/erase?version=1`, {
      now: true,
    });
    this.ledger.note("erasures", addressOf(collection, row));
  }

  async records(space: string): Promise<Records> {
    return { jobs: await this.rows(space, "jobs"), notes: await this.rows(space, "notes") };
  }

  /** Returns one of the lists that each space has, for all spaces, as text. */
  async listed(path: string, key = path): Promise<string> {
    const lists = SPACES.map((space) =>
      this.api.list(`/v1/spaces/${space}/${path}?version=1`, key),
    );
    return JSON.stringify(await Promise.all(lists));
  }

  async holdsEdits(): Promise<boolean> {
    return Object.values((await this.api.must("/v1/admin/rules")).body.held).some(Boolean);
  }

  private async rows(space: string, collection: string): Promise<Row[]> {
    const path = `/v1/spaces/${space}/records/${collection}?version=1`;
    return (await this.api.list<Row>(path, "records")).items;
  }

  private async dispatch(from: string): Promise<void> {
    const readAt = performance.now();
    const job = this.random.pick(await this.rows(from, "jobs"));
    if (job) await this.move({ from, job, readAt }, this.random.chance(0.2));
  }

  private async move({ from, job, readAt }: Sighting, cutOff: boolean, then?: () => Promise<void>) {
    const { ledger, busy } = this;
    if (busy.has(job.id)) return;
    busy.add(job.id);
    const to = this.random.pick(SPACES.filter((space) => space !== from));
    const path = `/v1/spaces/${from}/records/jobs/${job.id}/move?version=1`;
    const { status, body, held } = await this.askToMove(from, path, { to, cutOff });
    const last = this.lastMoves.get(addressOf("jobs", job));
    const isOutdated = last && last.at > readAt && last.to !== from;
    // A move that was repeated after a fault may have been made before its job was erased.
    if (status === 200 || ledger.isErased(addressOf("jobs", job))) ledger.moved.add(job.id);
    else if (status === 404 && isOutdated) ledger.note("overtaken moves", path);
    else if (held && ledger.reaches(tagsOf(JSON.stringify(held.ops)), addressOf("jobs", job)))
      ledger.note("moves refused for a held edit", path);
    else if (body.code !== "id_taken") ledger.find("a move was refused", `${path}: ${body.detail}`);
    if (status === 200) {
      this.lastMoves.set(addressOf("jobs", job), { to, at: performance.now() });
      ledger.lately.add(addressOf("jobs", job));
      if (cutOff) ledger.cutOff.add(addressOf("jobs", job));
      ledger.note(cutOff ? "cut-offs" : "moves", `${addressOf("jobs", job)}, ${from} to ${to}`);
      await then?.();
    }
    busy.delete(job.id);
  }

  /**
   * Returns the answer, with the edit that its refusal names if a rule still holds that.
   * One that is decided may have been so only just, so the move is asked for again, and must not name it a second time.
   */
  private async askToMove(from: string, path: string, request: object) {
    for (const decided = new Set<number>(); ;) {
      const answer = await this.api.call(path, request);
      const { code, detail } = answer.body;
      const named = code === "rule_undecided" ? Number(detail.match(/position (\d+)/)?.[1]) : 0;
      if (!named || decided.has(named)) return { ...answer, held: undefined };
      const held = (await this.kept(from)).find(({ position }) => position === named);
      if (held?.code === code && !held?.reapplied) return { ...answer, held };
      decided.add(named);
    }
  }

  private async kept(space: string): Promise<Kept[]> {
    const path = `/v1/spaces/${space}/rejections?version=1`;
    const { items } = await this.api.list<Kept>(path, "rejections");
    return items.filter(({ position, ops }) => position && ops);
  }

  private async reapply(space: string): Promise<void> {
    const path = `spaces/${space}/rejections`;
    const edit = this.random.pick(await this.kept(space));
    if (!edit) return;
    const ops = tagsOf(JSON.stringify(edit.ops)).map((tag) => this.ledger.additions.get(tag)!);
    for (const op of ops) op.reapplied ??= "perhaps";
    const { status } = await this.api.call(`/v1/admin/${path}/${edit.position}/apply`, {});
    if (status !== 200) return;
    for (const op of ops) op.reapplied = "surely";
    this.ledger.note("reapplied", `${ops.map((op) => op.tag)} in ${space}`);
  }
}
