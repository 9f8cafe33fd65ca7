// One person and her device. She saves, syncs, retries and settles conflicts, and all of it is recorded.

import { Refusal } from "../../../harness/devices/device.ts";
import type { App, Client, Device, Edit, Style } from "../../../harness/devices/device.ts";
import type { Random } from "../../../harness/random.ts";
import { LISTS, VERBS } from "../history.ts";
import type { Event, List, Save, ShownConflict, Verb } from "../history.ts";
import { STYLES, SWITCHES, type IsOn } from "../switches.ts";
import { Composer, type Markers } from "./compose.ts";
import { EXTRACTED_IN, pagesOf, PHOTOS_IN, shownConflict, shownJob, type Page } from "./screen.ts";

/** What the members of a crew share. */
export interface Site {
  readonly random: Random;
  readonly markers: Markers;
  readonly history: Event[];
  readonly isOn: IsOn;
  /** The newest version that was published before the present stretch of work began. */
  newest: number;
  syncs: number;
  saves: number;
}

const STYLES_OF: Record<Client, readonly Style[]> = {
  sdk: STYLES,
  go: ["spread", "copy", "form", "json-form"],
  kotlin: ["spread", "copy", "form", "json-form"],
  http: ["form", "json-form"],
};

/** How often she keeps her side again, if to keep it only brings another conflict. */
const INSISTENCE = 3;

export class Member {
  /** The step of her last sync. */
  private seen = 0;
  private pages?: Page[];
  private conflicts: ShownConflict[] = [];
  /** A form that she opened earlier, and has not saved. She does nothing else to its job meanwhile. */
  private form?: { page: Page; seen: number };
  private readonly sent: (Edit & { save: Save })[] = [];
  /** The saves that the rules have refused, by the keys of their rejected edits. */
  private readonly refused = new Map<string, Save>();
  private readonly styles: Style[];
  /** How many of `sent` were made before her last sync. */
  private delivered = 0;

  constructor(
    private readonly site: Site,
    readonly user: string,
    public device: Device,
    public version: number,
  ) {
    const styles = STYLES_OF[device.client];
    this.styles = styles.some(site.isOn) ? styles.filter(site.isOn) : [styles[0]];
  }

  /** The jobs that she could not close for want of a permit. */
  get waitingFor(): string[] {
    return [...this.refused.values()].map((save) => save.actions[0].job);
  }

  get hasUnsent(): boolean {
    return this.sent.length > this.delivered;
  }

  async relaunch(open: () => Promise<Device>): Promise<void> {
    const { user } = this;
    await this.device.close();
    [this.device, this.pages, this.form] = [await open(), undefined, undefined];
    this.site.history.push({ type: "notice", text: `${user} launches her app again`, user });
  }

  async install(app: App): Promise<void> {
    await this.device.install(app);
    [this.version, this.pages, this.form] = [app.version, undefined, undefined];
    this.site.history.push({
      type: "notice",
      text: `${this.user} installs version ${app.version}`,
      user: this.user,
    });
  }

  /** Makes a save, or opens a form for a later one. */
  async work(): Promise<void> {
    const { random, isOn } = this.site;
    const pages = (this.pages ??= pagesOf(await this.device.read()));
    const { form } = this;
    if (form && random.chance(form.seen < this.seen ? 0.6 : 0.1)) {
      this.form = undefined;
      // An app closes the form of a job that has left its list.
      const isThere = pages.some(
        ({ job, space }) => job.id === form.page.job.id && space === form.page.space,
      );
      if (isThere) await this.save(form.page, [], form.seen, random.pick(this.formStyles), true);
      return;
    }
    const free = pages.filter(({ job }) => job.id !== form?.page.job.id);
    if (free.length === 0) return;
    const page = random.weighted(free, (page) => 1 / (2 + free.indexOf(page)));
    const mayWait =
      !form && isOn("stale-forms") && this.device.client !== "http" && this.formStyles.length > 0;
    if (mayWait && random.chance(0.15)) return void (this.form = { page, seen: this.seen });
    const neighbours = free.filter((other) => other !== page && other.space === page.space);
    await this.save(page, neighbours, this.seen, random.pick(this.styles), false);
  }

  async sync(recovering?: boolean): Promise<void> {
    const { device, site, user } = this;
    await device.sync();
    this.delivered = this.sent.length;
    const rejected = [];
    for (const { key, ops, code, reason } of await device.rejected()) {
      if (this.refused.has(key)) continue;
      const sent =
        this.sent.find((e) => e.key === key) ??
        this.sent.findLast((e) => recovering && e.ops === ops);
      rejected.push({ save: sent?.save.id, code, reason });
      if (sent && code === "rule_refused" && !recovering) this.refused.set(key, sent.save);
      else await device.dismiss(key);
    }
    this.pages = pagesOf(await device.read());
    this.conflicts = (await device.conflicts()).map(shownConflict);
    const [step, jobs, { conflicts }] = [++site.syncs, this.pages.map(shownJob), this];
    site.history.push({ type: "sync", user, step, rejected, jobs, conflicts, recovering });
    this.seen = step;
  }

  /** Deals with some of what the sync that has just ended has brought. */
  async react(): Promise<void> {
    const { random } = this.site;
    if (this.conflicts.length > 0 && random.chance(0.6)) {
      const { job } = random.pick(this.conflicts);
      const choice = random.fraction();
      if (choice < 0.7) await this.insist(job);
      else if (choice < 0.8) await this.keep("won", this.conflictsOf(job));
      else if (choice < 0.85) await this.keep("lost", this.conflictsOf(job));
      await this.dismiss(this.conflicts.filter((conflict) => conflict.job === job));
    }
    await this.retry();
  }

  /** Syncs, and keeps her own side of every conflict that she has lost. */
  async settleAll(): Promise<void> {
    await this.sync();
    for (const job of new Set(this.conflicts.map((conflict) => conflict.job)))
      await this.insist(job);
  }

  private get formStyles(): Style[] {
    return this.styles.filter((style) => style.endsWith("form"));
  }

  private async save(page: Page, neighbours: Page[], seen: number, style: Style, isStale: boolean) {
    const { site, device, user } = this;
    const { random, markers, isOn, newest } = site;
    const composer = new Composer({
      random,
      markers,
      page,
      neighbours,
      lists: LISTS.filter(isOn),
      addressHasParts: newest > 1,
      onlyFieldsOfRows: isStale,
      knowsRanks: device.client !== "http",
    });
    const verbs = SWITCHES.actions.filter(isOn);
    const pick = (): Verb => random.weighted(verbs, (verb) => VERBS[verb]);
    const first = pick();
    // A save that may be refused carries other work, which must then have no effect.
    const others = first === "close" ? 2 : random.weighted([0, 1, 2], (n) => [7, 2, 1][n]);
    for (const verb of [first, ...Array.from({ length: others }, pick)]) composer.try(verb);
    const { actions, ops } = composer;
    if (actions.length === 0) return;

    const isKeyless = (list: List) => list !== "parts" || newest < EXTRACTED_IN.parts;
    const save: Save = {
      type: "save",
      id: ++site.saves,
      user,
      how: `${device.client} v${this.version} ${isStale ? "stale " : ""}${style}`,
      seen,
      actions,
      whole: style === "copy",
      increments:
        device.client === "http" ||
        (style === "draft" && actions.every(({ verb }) => verb === "hours")),
      blind: this.version < PHOTOS_IN,
      // The version that extracts `steps` is rolled back, so they are never sure to merge.
      plain: LISTS.filter((list) => list === "steps" || newest < EXTRACTED_IN[list]),
      guessed:
        style === "draft" ? [] : LISTS.filter(isKeyless).flatMap((list) => composer.unnamed(list)),
      unrepeatable: device.client === "http",
    };
    site.history.push(save);
    this.pages = undefined;
    try {
      this.remember(save, await device.save(page.space, ops, style));
    } catch (error) {
      if (!(error instanceof Refusal)) throw error;
      save.refused = { code: error.code, reason: error.message };
    }
  }

  private remember(save: Save, edit?: Edit): void {
    if (edit) this.sent.push({ key: edit.key, ops: edit.ops, save });
  }

  private async retry(): Promise<void> {
    const { random, isOn, history } = this.site;
    const permitted = this.pages!.filter(({ job }) => job.permit).map(({ job }) => job.id);
    for (const [key, save] of this.refused) {
      const { job } = save.actions[0];
      if (isOn("retries") && permitted.includes(job) && job !== this.form?.page.job.id) {
        this.remember(save, await this.device.retry(key));
        history.push({ type: "retry", user: this.user, save: save.id });
        this.pages = undefined;
      } else if (random.chance(0.1)) await this.device.dismiss(key);
      else continue;
      this.refused.delete(key);
    }
  }

  /** A conflict over the hours offers a typed total, which says nothing about whose additions were meant to count. */
  private conflictsOf(job?: string): ShownConflict[] {
    return this.conflicts.filter(
      (conflict) => conflict.job === job && conflict.topic !== "hours" && !conflict.settled,
    );
  }

  private async insist(job?: string): Promise<void> {
    for (let i = 0; i < INSISTENCE; i++) {
      const lost = this.conflictsOf(job).filter((conflict) => conflict.lost === this.user);
      await this.keep("lost", lost);
    }
  }

  private async keep(side: "lost" | "won", conflicts: ShownConflict[]): Promise<void> {
    const { device, site, user } = this;
    if (!device.keep || !site.isOn("keeps") || conflicts.length === 0) return;
    this.form = undefined;
    const refused: string[] = [];
    for (const { key, job } of conflicts) {
      await device.keep(key, side).catch(async (error) => {
        if (!(error instanceof Refusal)) throw error;
        site.history.push({
          type: "notice",
          job,
          text: `${user} cannot keep a side: ${error.message}`,
        });
        refused.push(key);
        await device.dismissConflict(key);
      });
    }
    site.history.push({ type: "keep", user, side, conflicts, refused });
    await this.sync();
  }

  private async dismiss(conflicts: ShownConflict[]): Promise<void> {
    for (const conflict of conflicts) {
      await this.device.dismissConflict(conflict.key);
      this.site.history.push({ type: "dismiss", user: this.user, conflict });
    }
  }
}
