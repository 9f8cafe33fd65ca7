// Text that has been typed, and is not yet an edit. It is stored at each keystroke, because a
// tablet can be reloaded or killed at any moment, and a colleague can take the inspection away.
//
// The text stays until it is saved or discarded, its field or inspection is erased, or its user signs out.

import { ShapeshiftError, type Database } from "@shapeshift-sync/client";
import { createContext } from "react";
import { shelf } from "./shelf";

/** An inspection, or some of its fields. */
export type Shown = { readonly id: string } & Readonly<Record<string, unknown>>;

export interface Draft {
  space: string;
  /** Of the app in which it was typed, whose field names it has. */
  version: number;
  label: string;
  /** The path of its field, such as "site.city". */
  field: string;
  /** It is missing after an erasure. */
  text?: string;
  /** The inspection as it was when the typing began. */
  shown: Shown;
  /** What to write, unless the text means nothing that can be. */
  values?: object;
  /** Why it is not saved. */
  problem?: string;
}

/** `failed` says that an attempt to save it has. */
type Stored = Draft & { failed?: boolean };

/** A draft that is read from the storage may have been saved already, by a page that ended before it could remove it. */
type Source = "typed" | "stored";

/** A draft that could not be saved. */
export type Unsaved = Draft & { key: string; problem: string };

/** One input's hold on its draft. */
export interface Typing {
  store(draft: Draft): void;
  /** Saves the last draft, or lists it as unsaved. It does nothing once the typing has ended. */
  finish(): Promise<void>;
  cancel(): void;
}

const PROBLEMS: Partial<Record<ShapeshiftError["code"], string>> = {
  record_deleted: "The inspection was deleted first.",
  record_missing: "The inspection is no longer with this crew.",
};

export const CHANGED = "The field has changed since. Copy whatever it lacks.";

// A page holds this lock while it lives, and other tabs leave its drafts alone until then. One lock for
// each draft would not do, since a tab can get a lock before it sees what the holder last did to localStorage.
const THIS_PAGE = crypto.randomUUID();
void navigator.locks.request(THIS_PAGE, () => new Promise(() => {}));

const pageOf = (key: string) => key.slice(-THIS_PAGE.length);

/** One user's drafts on one tablet. */
export class Drafts {
  private readonly prefix: string;
  private readonly listeners = new Set<() => void>();
  private readonly saving = new Set<Promise<unknown>>();
  private listed?: readonly Unsaved[];

  constructor(
    private readonly db: Database<any>,
    store: string,
    private readonly user: string,
    private readonly whatIsErased: (draft: Draft) => Promise<string | undefined>,
  ) {
    this.prefix = `${JSON.stringify([store, user])} draft `;
  }

  begin(): Typing {
    const key = `${this.prefix}${crypto.randomUUID()} ${THIS_PAGE}`;
    let last: Draft | undefined;
    return {
      store: (draft) => this.write(key, (last = draft)),
      finish: async () => {
        const draft = last;
        last = undefined;
        if (draft) await this.save(key, draft, "typed");
      },
      cancel: () => {
        last = undefined;
        this.discard(key);
      },
    };
  }

  /** Saves the drafts of each page that has gone, now or later. Returns a function that stops it. */
  recover(): () => void {
    const stop = new AbortController();
    const watched = new Set<string>([THIS_PAGE]);
    const saveAllOf = async (page: string) => {
      for (const key of this.keys().filter((each) => pageOf(each) === page)) {
        // If this tab is signed out, the draft is from a later sign-in in another.
        const draft = this.db.user === this.user && read(key);
        if (draft) await this.save(key, draft, "stored");
      }
      watched.delete(page);
    };
    const watch = (page: string) => {
      if (watched.has(page)) return;
      watched.add(page);
      // It is refused only if it is stopped.
      navigator.locks.request(page, { signal: stop.signal }, () => saveAllOf(page)).catch(() => {});
    };
    const onStorage = ({ key }: StorageEvent) => {
      if (!key?.startsWith(this.prefix)) return;
      watch(pageOf(key));
      this.changed();
    };
    this.keys().map(pageOf).forEach(watch);
    addEventListener("storage", onStorage, { signal: stop.signal });
    return () => stop.abort();
  }

  readonly subscribe = (listener: () => void): (() => void) => {
    this.listeners.add(listener);
    return () => this.listeners.delete(listener);
  };

  readonly unsaved = (): readonly Unsaved[] =>
    (this.listed ??= this.keys().flatMap((key) => {
      const draft = read(key);
      return draft?.failed && draft.problem ? { ...draft, key, problem: draft.problem } : [];
    }));

  retry({ key, ...draft }: Unsaved): Promise<void> {
    return this.save(key, { ...draft, failed: false, problem: undefined }, "stored");
  }

  /** Reports whether some text would be lost with the page, since the storage is full. */
  readonly isAtRisk = (): boolean => this.keys().some(shelf.isInMemory);

  discard(key: string): void {
    shelf.delete(key);
    this.changed();
  }

  /** Takes the text and the values from a draft whose field or inspection has been erased. What is left tells its user. */
  async blankIfErased(key: string): Promise<void> {
    const draft = read(key);
    const erased = draft && (await this.whatIsErased(draft));
    if (!erased || !read(key)) return;
    const problem = `The ${erased} was erased, and your text with it.`;
    this.list(key, { ...draft, text: undefined, values: undefined }, problem);
  }

  /** Returns how many drafts are left once this tab's saves have ended. */
  async count(): Promise<number> {
    await Promise.allSettled(this.saving);
    return this.keys().length;
  }

  clear(): void {
    for (const key of this.keys()) this.discard(key);
  }

  private async save(key: string, draft: Stored, source: Source): Promise<void> {
    // After a sign-out in another tab, an edit would be the next user's.
    if (this.db.user !== this.user) return this.discard(key);
    if (draft.failed) return; // Its user has been told, and decides.
    const attempt = this.attempt(draft, source).then((problem) => {
      if (!problem) this.discard(key);
      else if (this.db.user === this.user) this.list(key, draft, problem);
    });
    this.saving.add(attempt);
    await attempt.finally(() => this.saving.delete(attempt));
  }

  /** Makes the edit, or returns why it cannot. */
  private async attempt(draft: Draft, source: Source) {
    const { space, version, shown, field, values, problem } = draft;
    if (!values) return problem;
    if (valueAt(values, field) === undefined) return undefined; // The text is as it was.
    if (version !== this.db.version) return `It was typed in version ${version} of the app.`;
    try {
      const { inspections } = this.db.space(space);
      const record = source === "stored" && inspections.get(shown.id);
      // To save it a second time could bring back words that a colleague has since changed.
      if (record && !agree(record, shown, field))
        return agree(record, values, field) ? undefined : CHANGED;
      await inspections.update(shown, values);
      return undefined;
    } catch (error) {
      if (!(error instanceof ShapeshiftError)) throw error;
      return PROBLEMS[error.code] ?? `${error.message}.`;
    }
  }

  private write(key: string, draft: Stored): void {
    shelf.set(key, JSON.stringify(draft));
    this.changed();
  }

  /** Lists a draft as unsaved. It may stay for long, so it keeps only the field that it would write. */
  private list(key: string, draft: Draft, problem: string): void {
    const shown = { ...(draft.values && only(draft.shown, draft.field)), id: draft.shown.id };
    this.write(key, { ...draft, shown, problem, failed: true });
  }

  private keys(): string[] {
    return shelf.keys().filter((key) => key.startsWith(this.prefix));
  }

  private changed(): void {
    this.listed = undefined;
    for (const listener of this.listeners) listener();
  }
}

const read = (key: string): Stored | null => JSON.parse(shelf.get(key) ?? "null");

const valueAt = (fields: object, path: string): unknown =>
  path.split(".").reduce((object: any, name) => object?.[name], fields);

const agree = (a: object, b: object, path: string) =>
  JSON.stringify(valueAt(a, path)) === JSON.stringify(valueAt(b, path));

const only = (fields: object, path: string) =>
  path
    .split(".")
    .reduceRight((value, name) => ({ [name]: value }), valueAt(fields, path)) as object;

export const DraftsContext = createContext<Drafts>(undefined!);
