// Holds what a crew was shown against what its people meant. It knows nothing of how the product merges.

import { DISPATCHER } from "../history.ts";
import type { Action, Event, Keep, Save, ShownConflict, Sync } from "../history.ts";
import { ERRORS, noActivity, type Activity, type Finding, type Kind } from "./findings.ts";
import { followsBlindRemoval, followsGuess, hasGrounds } from "./grounds.ts";
import { isRightlyRejected, type Rejection } from "./grounds.ts";
import { HiddenKeep } from "./hidden-keeps.ts";
import { meantByKeep } from "./keeps.ts";
import { isApplied, Ledger, mayBeApplied, type Delivery } from "./ledger.ts";
import { Losses, type Notice } from "./losses.ts";
import { Screen, type Shown } from "./screen.ts";

export interface Judgement {
  findings: Finding[];
  activity: Activity;
}

export function judge(history: readonly Event[]): Judgement {
  const judge = new Judge();
  for (const event of history) judge.take(event);
  return judge.finish();
}

interface Person {
  /** The saves that her next sync will deliver. */
  outbox: Delivery[];
  lastSync: number;
  screen?: Screen;
  keep?: Keep;
  notices: Map<string, Notice>;
  /** The keys of the conflicts that her last sync listed. */
  open?: string[];
}

class Judge {
  private readonly findings: Finding[] = [];
  private readonly activity = noActivity();
  private readonly ledger = new Ledger();
  private readonly notices: Notice[] = [];
  private readonly losses = new Losses(this.ledger, this.notices, (...args) =>
    this.reportError(...args),
  );
  private readonly people = new Map<string, Person>();
  /** The items and facts that have had an error. What follows from that is not counted again. */
  private readonly spoiled = new Set<string>();
  /** The conflicts that have been counted, by what stays the same if their job moves. */
  private readonly counted = new Set<string>();
  /** For the two sides of each conflict, the step after which its ground must have been delivered. */
  private readonly firstSince = new Map<string, number>();
  private readonly movedJobs = new Set<string>();
  /** The jobs that are in the second of the crew's two spaces, and those that the backup has there. */
  private away = new Set<string>();
  private awayInBackup = new Set<string>();
  /** Each `keep` so far, with the save that stands for it. */
  private readonly keeps: { hidden: HiddenKeep; delivery: Delivery }[] = [];
  private step = 0;
  private backupStep = 0;
  /** The last step of the recovery from a restore. */
  private recoveryStep = -1;

  take(event: Event): void {
    switch (event.type) {
      case "save":
        return this.save(event);
      case "retry":
        this.activity.retries++;
        return void this.person(event.user).outbox.push(this.ledger.delivery(event.save)!);
      case "keep":
        this.person(event.user).keep = event;
        return this.losses.keep(event, this.away);
      case "dismiss":
        return this.losses.dismiss(event.user, event.conflict);
      case "sync":
        return this.sync(event);
      case "move-job":
        return this.moveJob(event.job, event.refusal);
      case "permit":
        return void this.ledger.permits.set(event.job, this.step);
      case "absence": {
        const expected = `a conflict for ${event.user}, although ${event.cause} before she synced`;
        const finding = { step: this.step, job: "", items: [], expected, read: "none" };
        return void (event.isTold || this.findings.push({ kind: "untold", ...finding }));
      }
      case "backup":
        this.awayInBackup = new Set(this.away);
        return void (this.backupStep = this.step);
      case "restore":
        this.away = new Set(this.awayInBackup);
        return this.restore();
    }
  }

  finish(): Judgement {
    const findings = this.findings.map((finding): Finding => {
      return this.isReportedGuess(finding) ? { ...finding, kind: "wrong-guess" } : finding;
    });
    return { findings, activity: { ...this.activity, recovered: this.losses.recovered } };
  }

  private person(user: string): Person {
    if (!this.people.has(user))
      this.people.set(user, { outbox: [], lastSync: 0, notices: new Map() });
    return this.people.get(user)!;
  }

  private save(save: Save): void {
    const delivery = this.ledger.add(save);
    if (save.user === DISPATCHER)
      return void Object.assign(delivery, { state: "applied", step: 0 });
    this.activity.saves++;
    delivery.synced = this.person(save.user).lastSync;
    if (save.refused) this.reject({ delivery, code: save.refused.code }, save.refused.reason);
    else this.person(save.user).outbox.push(delivery);
  }

  private moveJob(job: string, refusal?: string): void {
    if (!refusal) {
      if (!this.away.delete(job)) this.away.add(job);
      return void this.movedJobs.add(job);
    }
    const [step, expected] = [this.step, `${job} moves`];
    this.findings.push({
      kind: "needless-rejection",
      step,
      job,
      items: [],
      expected,
      read: refusal,
    });
  }

  private restore(): void {
    for (const delivery of this.ledger.deliveries) {
      if (delivery.state !== "applied" || delivery.step <= this.backupStep) continue;
      if (delivery.save.unrepeatable)
        Object.assign(delivery, { state: "uncertain", hasFailed: true });
    }
    this.losses.restore(this.step);
  }

  private sync(sync: Sync): void {
    const { user, step } = sync;
    const person = this.person(user);
    this.step = step;
    this.activity.syncs++;
    if (sync.recovering) this.recoveryStep = step;
    const outbox = person.outbox.splice(0);
    this.deliver(outbox, sync);

    const screen = new Screen(sync.jobs, this.ledger);
    if (person.keep) this.settle(person.keep, person, screen);
    // A restore or an amendment can open again a conflict that she has settled. To be shown that is news to her.
    for (const key of person.notices.keys()) {
      if (!person.open?.includes(key)) person.notices.delete(key);
    }
    person.open = sync.conflicts.map(({ key }) => key);
    const open = sync.conflicts.map((conflict) => this.notice(conflict, user));
    if (!sync.recovering) {
      for (const { hidden, delivery } of this.keeps) {
        const actions = hidden.meant(screen);
        if (actions.length === 0) continue;
        const { state, step } = delivery;
        Object.assign(this.ledger.add({ ...delivery.save, actions }), { state, step });
      }
      this.checkShown(screen);
      this.checkPermits(outbox, sync);
      this.losses.look(screen, step);
      this.losses.tell(user, open, screen, step);
    }
    Object.assign(person, { screen, lastSync: step, keep: undefined });
  }

  private deliver(outbox: Delivery[], sync: Sync): void {
    for (const delivery of outbox) Object.assign(delivery, { state: "applied", step: sync.step });
    for (const { save, code, reason } of sync.rejected) {
      const delivery = save === undefined ? undefined : this.ledger.delivery(save);
      // A restore brings old edits before the server again, and it may decide them otherwise.
      const mayBeOld = sync.recovering && delivery?.hasFailed;
      const isCertain =
        delivery && outbox.includes(delivery) && !mayBeOld && code !== "partly_applied";
      if (!delivery) this.losses.refuseKeep();
      else if (isCertain) Object.assign(delivery, { state: "rejected", rejectedAs: code });
      else if (delivery.state === "applied") delivery.state = "uncertain";
      this.reject({ delivery, code, sync }, reason);
    }
  }

  private reject(rejection: Rejection, reason: string): void {
    const { delivery, code, sync } = rejection;
    this.activity.rejections++;
    if (delivery) delivery.hasFailed = true;
    if (isRightlyRejected(rejection, this.movedJobs, this.ledger)) return;
    const actions = delivery?.save.actions ?? [];
    this.findings.push({
      kind: "needless-rejection",
      step: this.step,
      job: actions[0]?.job ?? (sync && this.person(sync.user).keep?.conflicts[0].job) ?? "",
      items: [],
      user: delivery?.save.user,
      expected: `${delivery ? `save ${delivery.save.id}` : `a keep by ${sync?.user}`} is applied`,
      read: `${code}: ${reason}`,
    });
  }

  /** Records what a `keep` changed as a save of its own, by somebody who knew of everything before it. */
  private settle(keep: Keep, { screen: before, lastSync }: Person, after: Screen): void {
    // To undo a delete applies the edits that were rejected for it, in some releases.
    for (const delivery of this.ledger.deliveries) {
      const isRevived = (action: Action) =>
        keep.conflicts.some((c) => c.kind === "delete" && this.ledger.concerns(c, action));
      if (delivery.rejectedAs === "record_deleted" && delivery.entries.some(isRevived))
        delivery.state = "uncertain";
    }
    const actions = meantByKeep(keep, before!, after, this.ledger);
    const plain = this.ledger.deliveries.at(-1)!.save.plain;
    const save: Save = {
      type: "save",
      id: -1,
      user: keep.user,
      how: "",
      seen: lastSync,
      actions,
      plain,
      unrepeatable: true,
    };
    const hidden = new HiddenKeep(keep, before!, this.ledger);
    const delivery = Object.assign(this.ledger.add(save), { state: "applied", step: this.step });
    delivery.reversed = (a, b) => before!.isBefore(a, b) && after.isBefore(b, a);
    this.keeps.push({ hidden, delivery });
  }

  private notice(conflict: ShownConflict, user: string): Notice {
    const { notices, lastSync } = this.person(user);
    const known = notices.get(conflict.key);
    if (known) return known;
    const notice = { ...conflict, user, step: this.step };
    notices.set(notice.key, notice);
    this.notices.push(notice);

    const { kind, job, topic, lost, won, times } = conflict;
    const name = [kind, job, topic, lost, won, times].join();
    if (this.counted.has(name)) return notice;
    this.counted.add(name);
    this.activity.conflicts++;
    // The removal of an item is an overwrite to a version that has the array, and a delete to one that has rows.
    // The conflicts of an item go with it to another job.
    const mayHaveMoved = this.ledger.entries.some(
      (entry) => entry.verb === "move-item" && this.ledger.concerns(conflict, entry),
    );
    const twin = [topic, lost, won, times].join();
    const own = `${twin},${job ?? ""}`;
    for (const key of [twin, own])
      if (!this.firstSince.has(key)) this.firstSince.set(key, lastSync);
    const lacksJob = this.firstSince.has(`${twin},`);
    const since = this.firstSince.get(mayHaveMoved || lacksJob ? twin : own)!;
    const isReplayed = this.step === this.recoveryStep || lastSync <= this.recoveryStep;
    if (isReplayed || hasGrounds(conflict, since, this.ledger)) return notice;
    const otherwise = followsBlindRemoval(conflict, since, this.ledger)
      ? "blind-removal"
      : "needless-conflict";
    this.findings.push({
      kind: followsGuess(conflict, this.ledger) ? "guess-conflict" : otherwise,
      step: this.step,
      job: job ?? "",
      topic,
      items: [],
      expected: `no conflict, since nothing that ${lost} did collides with anybody's work`,
      read: `${user} has a conflict (${kind}) that ${lost} lost to ${won}`,
    });
    return notice;
  }

  /** The first who deletes a job after the dispatcher has changed its permit must be told, if she had not seen that. */
  private checkPermits(outbox: Delivery[], { user, step, conflicts }: Sync): void {
    for (const entry of outbox.flatMap(({ entries }) => entries)) {
      const { job } = entry;
      const changed = this.ledger.permits.get(job) ?? -1;
      if (!isApplied(entry) || !this.ledger.hidesPermit(entry) || changed <= this.recoveryStep)
        continue;
      const isFirst = this.ledger
        .deletesOver(entry)
        .every((other) => other === entry || other.delivery.step <= changed);
      const isTold = conflicts.some(
        (c) => c.kind === "delete" && c.job === job && c.lost === DISPATCHER,
      );
      const expected = `a conflict for ${user}, whose delete hides a change of the permit`;
      if (isFirst && !isTold)
        this.findings.push({ kind: "untold", step, job, items: [], expected, read: "none" });
    }
  }

  /** Everything on a screen must be there once, because somebody meant it to be, in a save that was applied. */
  private checkShown(screen: Screen): void {
    for (const shown of screen.doubles) {
      this.reportError(
        "double",
        shown,
        this.step,
        `${shown.item ?? shown.fact} once`,
        "it more than once",
      );
    }
    for (const shown of screen.facts.values()) {
      const entries = this.ledger.on(shown.fact);
      const writers = entries.filter(({ value }) => value === shown.value);
      if (writers.some(mayBeApplied)) continue;
      const read = `${shown.fact} = ${shown.value}`;
      const isRejected = (shown.topic === "hours" ? entries : writers).some(
        (e) => e.delivery.hasFailed,
      );
      if (isRejected)
        this.reportError(
          "rejected-effect",
          shown,
          this.step,
          "no effect of the rejected save",
          read,
        );
      else if (shown.topic === "hours")
        this.reportError("loss", shown, this.step, "the sum of the additions", read);
      else this.reportMisplaced(shown, read);
    }
  }

  private reportMisplaced(shown: Shown, read: string): void {
    const meant = this.ledger.entries.find(
      ({ value }) => value === shown.value && /^k\d+$/.test(value ?? ""),
    );
    const expected = meant
      ? `${meant.fact} = ${meant.value}`
      : "no such value, since nobody wrote it";
    this.reportError("wrong-item", shown, this.step, expected, read, meant?.item);
  }

  private reportError(
    kind: Kind,
    at: Shown,
    step: number,
    expected: string,
    read: string,
    meantFor?: string,
  ): void {
    const { job, topic, item, fact, order } = at;
    const items = [
      ...new Set([item, meantFor, ...(order?.flat() ?? [])].flatMap((name) => name ?? [])),
    ];
    const names = item ? items : [fact];
    if (names.some((name) => this.spoiled.has(name))) return;
    for (const name of order ? [item!] : names) this.spoiled.add(name);
    this.findings.push({ kind, step, job, topic, items, expected, read });
  }

  /** Reports whether an error is about an item at which the product had to guess, and said so with a conflict. */
  private isReportedGuess({ kind, items, step }: Finding): boolean {
    if (!(kind in ERRORS)) return false;
    return items.some((item) =>
      this.ledger.on(item).some((entry) => {
        const { save, step: delivered } = entry.delivery;
        const isAbout = (notice: Notice) =>
          notice.step >= delivered &&
          [notice.lost, notice.won].includes(save.user) &&
          this.ledger.concerns(notice, entry);
        return save.guessed?.includes(item) && delivered <= step && this.notices.some(isAbout);
      }),
    );
  }
}
