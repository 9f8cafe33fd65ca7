// What everybody meant. The nth op on a record adds 3 to the power n, so each digit of the sum, in base 3, says how often one op has counted.

import type { Row } from "../../harness/devices/device.ts";

/** A sum is exact up to here, even if every op counts twice. */
const OPS_PER_RECORD = 33;

/** The rules may refuse or hold an op whose tag ends in this. */
export const RISKY = "!";

export interface Addition {
  /** Is unique, and is written beside the amount. */
  tag: string;
  user: string;
  address: string;
  amount: number;
  creates: boolean;
  /** The ops of its edit, among them itself. */
  edit: Addition[];
  /** An admin has asked to apply it, or has done so since the last restore. */
  reapplied?: "perhaps" | "surely";
  /** When its author heard that it was rejected, unless she has retried it since. */
  rejectedAt?: number;
  /** A backup that has been restored may have it as held. */
  mayBeHeldAgain?: boolean;
  /** Its author has retried an edit that she had been told was held. The server still holds that edit if the retry is rejected. */
  retriedWhileHeld?: boolean;
}

export const addressOf = (collection: string, row: Row) => `${collection} ${row.id} of ${row.home}`;

export const tagsIn = (text: string): string[] => text.match(/op-\d+!?/g) ?? [];

/** Returns the tags that some ops write, given their JSON. */
export const tagsOf = (ops: string): string[] =>
  JSON.parse(ops).flatMap((op: { set?: { tag?: string } }) => op.set?.tag ?? []);

export class Ledger {
  readonly additions = new Map<string, Addition>();
  /** The job of each note. */
  readonly parents = new Map<string, string>();
  readonly erased = new Set<string>();
  /** The records that a device has shown after a sync, and the notes that a restore may have lost. */
  stored = new Set<string>();
  readonly lostNotes = new Set<string>();
  /** The jobs that a move has cut off from their old writers. */
  readonly cutOff = new Set<string>();
  /** The jobs that have moved since the last backup began, and those whose moves a restore may have undone. */
  readonly lately = new Set<string>();
  readonly unmoved = new Set<string>();
  /** The ids of the jobs that have moved. */
  readonly moved = new Set<string>();
  readonly findings: string[] = [];
  readonly story: string[] = [];
  /** How often each thing has happened. */
  readonly activity: Record<string, number> = {};

  private readonly byAddress = new Map<string, Addition[]>();
  private made = 0;

  /** Adds an op to an edit that is about to be saved, unless its record is full. */
  add(edit: Addition[], user: string, address: string, creates: boolean, isRisky: boolean) {
    const earlier = this.byAddress.get(address) ?? [];
    if (earlier.length === OPS_PER_RECORD) return undefined;
    const tag = `op-${++this.made}${isRisky ? RISKY : ""}`;
    const addition = { tag, user, address, amount: 3 ** earlier.length, creates, edit };
    this.byAddress.set(address, [...earlier, addition]);
    this.additions.set(tag, addition);
    edit.push(addition);
    return addition;
  }

  /** Forgets an edit that its device has refused to make. Its amounts are not used again, so none may be in a sum. */
  withdraw(edit: Addition[]): void {
    for (const { tag } of edit) this.additions.delete(tag);
  }

  on(address: string): readonly Addition[] {
    return (this.byAddress.get(address) ?? []).filter(({ tag }) => this.additions.has(tag));
  }

  /** Returns an address, and that of its parent if it has one. */
  family(address: string): string[] {
    return [address, this.parents.get(address) ?? []].flat();
  }

  isErased(address: string): boolean {
    return this.family(address).some((each) => this.erased.has(each));
  }

  /** Notes a restore of a backup that surely has some records. */
  restoreOnly(addresses: Set<string>): void {
    for (const note of this.parents.keys()) if (!addresses.has(note)) this.lostNotes.add(note);
    this.stored = new Set(addresses);
  }

  /** Returns the ops that a rule may have held between a time and now. */
  mayBeHeldSince(time: number): Addition[] {
    return [...this.additions.values()].filter(
      ({ rejectedAt = Infinity, edit }) =>
        rejectedAt > time &&
        edit.some(({ address }) => this.family(address).some((each) => this.isRisky(each))),
    );
  }

  /** Says whether any of some ops is on a job or on one of its children. */
  reaches(tags: string[], job: string): boolean {
    return tags.some((tag) => this.family(this.additions.get(tag)!.address).includes(job));
  }

  isRisky(address: string): boolean {
    return this.on(address).some(({ tag }) => tag.endsWith(RISKY));
  }

  note(what: string, detail = ""): void {
    this.story.push(`${(performance.now() / 1000).toFixed(2)} s  ${what}: ${detail}`);
    this.activity[what] = (this.activity[what] ?? 0) + 1;
  }

  find(kind: string, detail: string): void {
    this.note(kind, detail);
    this.findings.push(`${kind}: ${detail}`);
  }
}

export const timesCounted = ({ amount }: Addition, total: number) =>
  Number((BigInt(total) / BigInt(amount)) % 3n);
