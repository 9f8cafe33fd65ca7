// A back-office program on the HTTP API. It shows what it read at its last sync, and posts its edits at the next.

import { Api, succeeded } from "../api.ts";
import { keyedConflict, namedOp } from "./device.ts";
import type { App, Conflict, Device, DeviceOptions, Edit, JsonConflict } from "./device.ts";
import type { Op, Records, Rejection, Row, Style } from "./device.ts";

interface Queued extends Edit {
  space: string;
  version: number;
  seen?: string;
}

export class HttpDevice implements Device {
  readonly client = "http";
  private readonly api: Api;
  private app: App;
  private records: Record<string, Records> = {};
  private readonly cursors = new Map<string, string>();
  private readonly queue: Queued[] = [];
  private readonly rejections = new Map<string, Queued & Rejection>();
  private open: Conflict[] = [];
  private readonly dismissed = new Set<string>();
  private edits = 0;
  /** For each space, the number of the last edit that this writer sent there. */
  private readonly numbers = new Map<string, number>();

  constructor(private readonly options: DeviceOptions) {
    this.api = new Api(options.urls, options.token);
    this.app = options.app;
  }

  /** The new version shows nothing until it has synced. */
  async install(app: App) {
    [this.app, this.records] = [app, {}];
  }

  async read() {
    return this.records;
  }

  async save(space: string, ops: readonly Op[], style: Style) {
    const text = JSON.stringify(ops.map((op) => namedOp(op, style)));
    return this.enqueue({
      space,
      version: this.app.version,
      seen: this.cursors.get(space),
      ops: text,
    });
  }

  async sync() {
    for (const edit of this.queue.splice(0)) await this.post(edit);
    const { spaces, user } = this.options;
    const conflicts = await Promise.all(spaces.map((space) => this.download(space)));
    const isOwn = ({ lost, won }: JsonConflict) => lost.subject === user || won.subject === user;
    // A notice that names no winner repeats what another of the program's spaces lists.
    const isWhole = ({ won }: JsonConflict) => !!won.subject;
    this.open = conflicts.flat().filter(isOwn).filter(isWhole).map(keyedConflict);
  }

  async rejected() {
    return [...this.rejections.values()];
  }

  /** The API has no retry, so the same ops go as a new edit. */
  async retry(key: string) {
    const edit = this.rejections.get(key);
    this.rejections.delete(key);
    return edit && this.enqueue(edit);
  }

  async dismiss(key: string) {
    this.rejections.delete(key);
  }

  async conflicts() {
    return this.open.filter(({ key }) => !this.dismissed.has(key));
  }

  async dismissConflict(key: string) {
    this.dismissed.add(key);
  }

  async close() {}

  private enqueue(edit: Omit<Queued, "key">): Edit {
    const queued = { ...edit, key: String(++this.edits) };
    this.queue.push(queued);
    return queued;
  }

  private async post(edit: Queued): Promise<void> {
    const { space, version, seen } = edit;
    const path = `/v1/spaces/${space}/edits`;
    const attempt = (seq: number) => {
      this.numbers.set(space, seq);
      const edits = [{ seq, seen, ops: JSON.parse(edit.ops) }];
      return this.api.call(path, { version, writer: this.options.user, edits });
    };
    let answer = await attempt((this.numbers.get(space) ?? 0) + 1);
    // A cluster that was restored from a backup says which number it expects.
    if (answer.status === 409 && answer.body.next) answer = await attempt(answer.body.next);
    const [{ status, code, reason }] = succeeded(path, answer).body.verdicts;
    if (status !== "applied") this.rejections.set(edit.key, { ...edit, code, reason });
  }

  /** Reads a space's records, and returns its conflicts. */
  private async download(space: string): Promise<JsonConflict[]> {
    const list = <T>(path: string, key: string, query = "") =>
      this.api.list<T>(`/v1/spaces/${space}/${path}?version=${this.app.version}${query}`, key);
    const { collections } = this.app;
    const [conflicts, ...pages] = await Promise.all([
      list<JsonConflict>("conflicts", "conflicts", `&writer=${this.options.user}`),
      ...collections.map((name) => list<Row>(`records/${name}`, "records")),
    ]);
    const records = Object.fromEntries(collections.map((name, i) => [name, pages[i].items]));
    this.records = { ...this.records, [space]: records };
    this.cursors.set(space, pages[0].cursor);
    return conflicts.items;
  }
}
