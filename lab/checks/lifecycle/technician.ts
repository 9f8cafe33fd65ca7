// One user with one device, who adds to sums, syncs now and then, and retries what is rejected.

import type {
  Device,
  DeviceOptions,
  Op,
  Records,
  Rejection,
  Row,
  Style,
} from "../../harness/devices/device.ts";
import type { Random } from "../../harness/random.ts";
import { judgeScreen, type Screen } from "./judge.ts";
import { addressOf, tagsOf, type Addition, type Ledger } from "./ledger.ts";
import type { Office } from "./office.ts";

/** Reports whether the server has said that it holds an edit, and so will decide it again unasked. */
const isHeld = ({ code, reason }: Rejection) =>
  code === "rule_undecided" ||
  reason?.startsWith("it is held until what it needs returns after the restore: ");

export class Technician {
  private notes = 0;
  private heard = new Set<string>();

  constructor(
    readonly device: Device,
    /** Those with which the device was opened. It reads them again at each launch. */
    private readonly options: DeviceOptions,
    private readonly random: Random,
    private readonly ledger: Ledger,
    private readonly office: Office,
  ) {}

  private get isContractor(): boolean {
    return this.options.spaces.length === 1;
  }

  /** Works for a round, which it may spend offline. */
  async work(steps: number): Promise<void> {
    const online = this.random.chance(0.75) ? 1 : 0;
    const choices: [weight: number, step: () => Promise<unknown>][] = [
      [30, () => this.edit()],
      [4, () => this.retry((code) => code !== "rule_undecided" && this.random.chance(0.5))],
      [1, () => this.device.install(this.options.app)],
      [7 * online, () => this.sync()],
      [this.isContractor ? online : 0, () => this.loseAJob()],
    ];
    for (let step = 0; step < steps; step++) {
      await this.random.weighted(choices, ([weight]) => weight)[1]();
      await this.office.turn();
    }
  }

  async sync(): Promise<Screen> {
    const { device, options, isContractor } = this;
    await device.sync();
    const [spaces, rejected] = [await device.read(), await device.rejected()];
    const screen = { user: options.user, isContractor, spaces, rejected };
    this.ledger.note("syncs", options.user);
    judgeScreen(this.ledger, screen);
    for (const { key, code, reason, ops } of rejected)
      if (!this.heard.has(key + code)) this.ledger.note(code, `${tagsOf(ops)}, ${key}: ${reason}`);
    for (const { ops } of rejected.filter(({ code }) => code !== "rule_undecided"))
      for (const op of this.additionsOf(ops)) op.rejectedAt ??= performance.now();
    this.heard = new Set(rejected.map(({ key, code }) => key + code));
    return screen;
  }

  async retry(isWanted: (code: string) => boolean): Promise<void> {
    for (const rejection of await this.device.rejected()) {
      const { key, code, ops } = rejection;
      if (!isWanted(code)) continue;
      for (const op of this.additionsOf(ops)) {
        op.rejectedAt = undefined;
        op.retriedWhileHeld ||= isHeld(rejection);
      }
      if (await this.device.retry(key)) this.ledger.note("retries", `${tagsOf(ops)}`);
    }
  }

  private additionsOf(ops: string): Addition[] {
    return tagsOf(ops).map((tag) => this.ledger.additions.get(tag)!);
  }

  /** Its token is revoked while it has an edit to send, and it signs in again. */
  async loseToken(): Promise<void> {
    const { options } = this;
    await this.edit();
    options.token = await this.office.revoke(options);
    await this.device.install(options.app);
  }

  /** A job is taken from a contractor, who goes on with it. */
  private async loseAJob(): Promise<void> {
    const [space] = this.options.spaces;
    const readAt = performance.now();
    const job = this.random.pick((await this.sync()).spaces[space].jobs);
    if (!job) return;
    await this.office.takeAway({ from: space, job, readAt }, async () => {
      const edit: Addition[] = [];
      const op = this.update(edit, "jobs", job);
      if (!op || !(await this.save(space, [op], edit, "spread"))) return;
      const { rejected } = await this.sync();
      const isKept = rejected.some(({ ops }) => tagsOf(ops).includes(edit[0].tag));
      if (!isKept && !this.ledger.isErased(edit[0].address))
        this.ledger.find("a writer who was cut off was let in", edit[0].tag);
    });
  }

  /** Changes or creates one or two records. */
  private async edit(): Promise<void> {
    const space = this.random.pick(this.options.spaces);
    const records = (await this.device.read())[space];
    const edit: Addition[] = [];
    const length = this.random.chance(0.3) ? 2 : 1;
    const ops = Array.from({ length }, () => this.choose(edit, space, records) ?? []).flat();
    if (ops.length === 0) return;
    if (!(await this.save(space, ops, edit, this.random.pick(["draft", "spread", "form"])))) return;
    const told = edit.map((op) => `${op.tag} ${op.creates ? "creates" : "updates"} ${op.address}`);
    this.ledger.note("edits", `${this.options.user} in ${space}: ${told.join(", and ")}`);
  }

  /** A device refuses a save that may repeat a held one, of which an erasure has left no note. It must then have no effect. */
  private async save(space: string, ops: Op[], edit: Addition[], style: Style): Promise<boolean> {
    try {
      await this.device.save(space, ops, style);
      return true;
    } catch (error) {
      if (!String(error).includes("is held, and this may repeat it")) throw error;
      this.ledger.withdraw(edit);
      return false;
    }
  }

  private choose(edit: Addition[], home: string, records: Records): Op | undefined {
    const { random, ledger } = this;
    const collection = random.pick(["jobs", "jobs", "notes"]);
    const shown = random.pick(records[collection]);
    if (shown && random.chance(0.85)) return this.update(edit, collection, shown);
    if (collection === "jobs") {
      // At any time everybody picks from a few ids, so creates race and different spaces use one id.
      const id = `j${Math.floor(ledger.additions.size / 15) + random.below(8)}`;
      const job = records.jobs.find((each) => each.id === id);
      return job ? this.update(edit, "jobs", job) : this.create(edit, "jobs", { id, home });
    }
    const job = random.pick(records.jobs);
    if (!job) return undefined;
    const note = { id: `${this.options.user}${++this.notes}`, home, job: job.id };
    ledger.parents.set(addressOf("notes", note), addressOf("jobs", job));
    return this.create(edit, "notes", note);
  }

  private create(edit: Addition[], collection: string, row: Row): Op | undefined {
    const addition = this.add(edit, addressOf(collection, row), true);
    const values = addition && { ...row, tag: addition.tag, total: addition.amount };
    return values && { op: "create", collection, values };
  }

  private update(edit: Addition[], collection: string, shown: Row): Op | undefined {
    const addition = this.add(edit, addressOf(collection, shown), false);
    if (!addition) return undefined;
    const change = (draft: Row) => {
      draft.tag = addition.tag;
      draft.total += addition.amount;
    };
    return { op: "update", collection, shown, change };
  }

  private add(edit: Addition[], address: string, creates: boolean): Addition | undefined {
    if (edit.some((other) => other.address === address)) return undefined;
    return this.ledger.add(edit, this.options.user, address, creates, this.random.chance(0.12));
  }
}
