// The office of one crew. It creates the jobs, grants and withdraws permits, and moves jobs between spaces.

import type { Api } from "../../../harness/api.ts";
import type { Random } from "../../../harness/random.ts";
import { DISPATCHER, fact, LISTS, YES } from "../history.ts";
import type { Action, Event, List } from "../history.ts";
import { newItem, type Markers } from "./compose.ts";
import { ADDRESS_PARTS } from "./screen.ts";

const JOBS = 6;

export class Dispatcher {
  private requests = 0;

  constructor(
    private readonly api: Api,
    private readonly spaces: readonly string[],
    private readonly random: Random,
    private readonly history: Event[],
  ) {}

  async createJobs(markers: Markers, lists: readonly List[]): Promise<void> {
    const actions: Action[] = [];
    const ops = Array.from({ length: JOBS }, (_, i) => {
      const job = `job${i + 1}`;
      const field = (topic: "status" | "address" | "contact", name: string = topic) => {
        const value = markers.next();
        actions.push({ verb: topic, job, topic, fact: fact.field(job, name), value });
        return `${name} ${value}`;
      };
      const items = (list: List) =>
        Array.from({ length: lists.includes(list) ? 2 + this.random.below(4) : 0 }, () => {
          const item = newItem({ random: this.random, markers }, job, list);
          actions.push(...item.actions);
          return item.values;
        });
      actions.push({ verb: "add", job, topic: "job", fact: fact.exists(job), value: YES });
      const set = {
        status: field("status"),
        address: ADDRESS_PARTS.map((part) => field("address", part)).join(", "),
        contact: `${field("contact")} / none`,
        permit: false,
        notes: "Notes:",
        hours: 0,
        tags: [],
        ...Object.fromEntries(LISTS.map((list) => [list, items(list)])),
      };
      return { op: "create", collection: "jobs", id: job, set };
    });
    const { status, reason } = await this.write(this.spaces[0], ops);
    if (status !== "applied") throw new Error(`the jobs were not created: ${reason}`);
    this.history.push({ type: "save", id: 0, user: DISPATCHER, how: "http v1", seen: 0, actions });
  }

  async setPermit(id: string, permit: boolean): Promise<void> {
    const found = await this.find(id);
    if (!found || found.permit === permit) return;
    const op = {
      op: "update",
      collection: "jobs",
      id,
      set: { permit },
      base: { permit: found.permit },
    };
    const { status } = await this.write(found.space, [op], found.cursor);
    if (status === "applied") this.history.push({ type: "permit", job: id });
  }

  anyJob(): string {
    return `job${1 + this.random.below(JOBS)}`;
  }

  async moveJob(): Promise<void> {
    const job = this.anyJob();
    const from = (await this.find(job))?.space;
    if (!from) return;
    const to = this.spaces.find((space) => space !== from);
    const path = `/v1/spaces/${from}/records/jobs/${job}/move?version=1`;
    const { status, body } = await this.api.call(path, { to });
    const refusal = status === 200 ? undefined : JSON.stringify(body);
    this.history.push({ type: "move-job", job, refusal });
  }

  private async find(id: string) {
    for (const space of this.spaces) {
      const { status, headers, body } = await this.api.call(
        `/v1/spaces/${space}/records/jobs/${id}?version=1`,
      );
      if (status === 200)
        return { space, permit: body.permit, cursor: String(headers["shapeshift-cursor"]) };
    }
  }

  /** Each request is a writer of its own, so a restore cannot confuse its numbers. */
  private async write(
    space: string,
    ops: object[],
    seen?: string,
  ): Promise<{ status: string; reason?: string }> {
    const request = {
      version: 1,
      writer: `${DISPATCHER}-${++this.requests}`,
      edits: [{ seq: 1, seen, ops }],
    };
    return (await this.api.must(`/v1/spaces/${space}/edits`, request)).body.verdicts[0];
  }
}
