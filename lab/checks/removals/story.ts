// One random story. Bo's version gives photos to the items of two jobs. Ana's cannot show photos, and she cuts, pastes and rewords
// copies of those items in several saves, with any client.

import { jsonCopy, Refusal } from "../../harness/devices/device.ts";
import type { Client, Device, Row, Style } from "../../harness/devices/device.ts";
import type { Random } from "../../harness/random.ts";

type Item = { text: string; [field: string]: any };
type Holder = Item[] | Record<string, Item>;

const JOBS = ["j", "k"];
const STYLES: Record<Client, readonly Style[]> = {
  sdk: ["draft", "spread", "copy", "form", "json-form"],
  go: ["form", "json-form"],
  kotlin: ["form", "json-form"],
  http: ["form", "json-form"],
};
/** To keep a side may bring another conflict, but a story has only so many. */
const MOST_KEEPS = 30;

const photosIn = (value: unknown): string[] => JSON.stringify(value).match(/photo\d+/g) ?? [];

/** Returns the arrays, lists and maps of a job or an item, at any depth. */
function holdersIn(owner: object): Holder[] {
  const own: Holder[] = Object.values(owner).filter((value) => value && typeof value === "object");
  return [...own, ...own.flatMap((holder) => Object.values(holder).flatMap(holdersIn))];
}

export class Story {
  /** What each save and each `keep` did. */
  readonly log: string[] = [];
  /** How many saves took a photo away. */
  removals = 0;
  private words = 0;
  private clipboard?: string;
  /** The texts of the items that have a photo, on them or inside them. */
  private readonly photographed = new Set<string>();
  private hasTouchedPhoto = false;

  constructor(
    private readonly random: Random,
    private readonly space: string,
    private readonly bo: Device,
    private readonly anas: readonly Device[],
  ) {}

  /** Plays the story, and returns a line for each law that it breaks. */
  async play(): Promise<string[]> {
    const { random, bo } = this;
    const creates = JOBS.map((id) => ({
      op: "create" as const,
      collection: "jobs",
      values: this.job(id),
    }));
    await bo.save(this.space, creates, "spread");
    const [all, breaches] = [await this.photos(), [] as string[]];
    for (let visits = 1 + random.below(3); visits > 0; visits--) {
      const [before, told] = [await this.photos(), await this.told()];
      await this.visit(random.pick(this.anas));
      const after = await this.photos();
      const gone = before.filter((photo) => !after.includes(photo));
      if (gone.length === 0) continue;
      this.removals++;
      if ((await this.told()) === told) breaches.push(`Bo is not told that ${gone} went`);
    }
    if (!this.hasTouchedPhoto && (await this.told()) > 0)
      breaches.push("Bo has a conflict, although no item with a photo was touched");
    const reached = await this.keepAll();
    const lost = all.filter((photo) => !reached.has(photo));
    return lost.length > 0 ? [...breaches, `no keep brings back ${lost}`] : breaches;
  }

  private item(more: object = {}): Item {
    const text = `word${++this.words}`;
    const item = { text, ...(this.random.chance(0.5) && { photo: `photo${this.words}` }), ...more };
    if (photosIn(item).length > 0) this.photographed.add(text);
    return item;
  }

  private job(id: string): Row {
    const pair = () => [this.item(), this.item()];
    const named = () => ({ a: this.item(), b: this.item() });
    return {
      id,
      array: [this.item({ inner: pair(), named: named() }), this.item({ inner: [] })],
      list: [this.item({ inner: pair(), whole: pair(), named: named() }), this.item({ inner: [] })],
      map: { a: this.item({ named: named() }), b: this.item() },
    };
  }

  /** Ana syncs, makes some saves and syncs again. A program has no queue, so it makes only one. */
  private async visit(ana: Device): Promise<void> {
    const { random, space } = this;
    await ana.sync();
    for (let saves = ana.client === "http" ? 1 : 1 + random.below(2); saves > 0; saves--) {
      const job = random.pick((await ana.read())[space].jobs);
      // The Go client does not save a list as a whole.
      const shown = ana.client === "go" ? jsonCopy({ ...job, list: undefined }) : job;
      const changes = this.plan(jsonCopy(shown));
      const change = (draft: Row) => changes.forEach((make) => make(draft));
      const style = random.pick(STYLES[ana.client]);
      this.log.push(`that is a save of ${shown.id} by ${ana.client}, as a ${style}`);
      await ana.save(space, [{ op: "update", collection: "jobs", shown, change }], style);
    }
    await ana.sync();
    const [rejected] = await ana.rejected();
    if (rejected) throw new Error(`a save is rejected as ${rejected.code}: ${rejected.reason}`);
  }

  /** Chooses one or two changes, which it makes in a copy of a job. It returns them, to be made again in the app's own. */
  private plan(job: Row): ((job: Row) => void)[] {
    return Array.from({ length: 1 + this.random.below(2) }, () => {
      const holders = holdersIn(job);
      const at = this.random.below(holders.length);
      const change = this.choose(holders[at]);
      change(holders[at]);
      return (own) => change(holdersIn(own)[at]);
    });
  }

  private choose(holder: Holder): (holder: any) => void {
    const { random } = this;
    const keys = Object.keys(holder);
    const verb = keys.length === 0 ? "paste" : random.pick(["cut", "cut", "reword", "paste"]);
    const word = `word${++this.words}`;
    if (verb === "paste") {
      const text = this.clipboard ?? word;
      this.log.push(`paste ${text} into ${JSON.stringify(holder)}`);
      return (into) => (into[Array.isArray(into) ? into.length : word] = { text });
    }
    const key = random.pick(keys);
    const { text } = (holder as Record<string, Item>)[key];
    this.log.push(`${verb} ${text}${verb === "reword" ? ` to ${word}` : ""}`);
    this.hasTouchedPhoto ||= this.photographed.has(text);
    if (verb === "reword") return (within) => (within[key].text = word);
    this.clipboard = text;
    return (from) => (Array.isArray(from) ? from.splice(Number(key), 1) : delete from[key]);
  }

  private async photos(): Promise<string[]> {
    await this.bo.sync();
    return photosIn(await this.bo.read());
  }

  private async told(): Promise<number> {
    return (await this.bo.conflicts()).length;
  }

  /** Has Bo keep the lost side of each conflict, newest first. It returns the photos that were on show at any time meanwhile. */
  private async keepAll(): Promise<Set<string>> {
    const { bo } = this;
    const reached = new Set(await this.photos());
    for (let keeps = 0; keeps < MOST_KEEPS && (await this.told()) > 0; keeps++) {
      const { key, kind, collection } = (await bo.conflicts()).at(-1)!;
      await bo.keep!(key, "lost").catch((error) => {
        if (!(error instanceof Refusal)) throw error;
        this.log.push(`a keep is refused: ${error.message}`);
        return bo.dismissConflict(key);
      });
      const photos = await this.photos();
      this.log.push(`keep of a ${kind} in ${collection} gives ${photos.join(" ")}`);
      for (const photo of photos) reached.add(photo);
    }
    return reached;
  }
}
