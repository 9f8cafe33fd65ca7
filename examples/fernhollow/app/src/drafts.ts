// Text that has been typed, and is not yet an edit. It is stored at each keystroke, because a
// tablet can be reloaded or killed at any moment, and a colleague can take the inspection away.
//
// The text stays until it is saved or discarded, its inspection is erased, or its user signs out.

import { ShapeshiftError, type Database } from "@shapeshift-sync/client";
import { createContext } from "react";

/** An inspection, or some of its fields. */
export type Shown = { readonly id: string } & Readonly<Record<string, unknown>>;

export interface Draft {
  space: string;
  /** Of the app in which it was typed, whose field names it has. */
  version: number;
  label: string;
  /** It is missing once the inspection has been erased. */
  text?: string;
  /** The inspection as it was when the typing began. The SDK knows a second save by all of it. */
  shown: Shown;
  /** What to write, unless the text means nothing that can be. */
  values?: object;
  /** Why it is not saved. */
  problem?: string;
}

/** `failed` says that an attempt to save it has. */
type Stored = Draft & { failed?: boolean };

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

/** One user's drafts on one tablet. They are in localStorage, which is written before a call returns. */
export class Drafts {
  private readonly prefix: string;
  private readonly listeners = new Set<() => void>();
  private readonly saving = new Set<Promise<unknown>>();
  private listed?: readonly Unsaved[];

  constructor(
    private readonly db: Database<any>,
    store: string,
    private readonly user: string,
    /** Asks the server about an inspection that is no longer on the tablet. */
    private readonly isErased: (space: string, id: string) => Promise<boolean>,
  ) {
    this.prefix = `${JSON.stringify([store, user])} draft `;
  }

  /** Starts a draft. Its lock tells other tabs that it is still being typed. */
  begin(): Typing {
    const key = this.prefix + crypto.randomUUID();
    let release = () => {};
    const ended = new Promise<void>((resolve) => (release = resolve));
    void navigator.locks.request(key, () => ended);
    let last: Draft | undefined;
    return {
      store: (draft) => this.write(key, (last = draft)),
      finish: async () => {
        const draft = last;
        last = undefined;
        if (draft) await this.save(key, draft).finally(release);
      },
      cancel: () => {
        last = undefined;
        this.discard(key);
        release();
      },
    };
  }

  /** Saves each draft whose tab has gone, now or later. Returns a function that stops it. */
  recover(): () => void {
    const stop = new AbortController();
    const adopt = (key: string) => {
      const saveIfLeft = () => {
        // If this tab is signed out, the draft is from a later sign-in in another.
        const draft = this.db.user === this.user && read(key);
        return draft && this.save(key, draft);
      };
      // It is refused only if it is stopped.
      navigator.locks.request(key, { signal: stop.signal }, saveIfLeft).catch(() => {});
    };
    const onStorage = ({ key, oldValue }: StorageEvent) => {
      if (!key?.startsWith(this.prefix)) return;
      if (oldValue === null) adopt(key);
      this.changed();
    };
    this.keys().forEach(adopt);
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
    return this.save(key, { ...draft, failed: false, problem: undefined });
  }

  discard(key: string): void {
    localStorage.removeItem(key);
    this.changed();
  }

  /** Takes the text and the values from a draft whose inspection has been erased. What is left tells its user. */
  async blankIfErased({ key, ...draft }: Unsaved): Promise<void> {
    const isErased = await this.isErased(draft.space, draft.shown.id);
    if (!isErased || !read(key)) return;
    const problem = "The inspection was erased, and your text with it.";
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

  private async save(key: string, draft: Stored): Promise<void> {
    // After a sign-out in another tab, an edit would be the next user's.
    if (this.db.user !== this.user) return this.discard(key);
    if (draft.failed) return; // Its user has been told, and decides.
    const attempt = this.attempt(draft).then((problem) => {
      if (!problem) this.discard(key);
      else if (this.db.user === this.user) this.list(key, draft, problem);
    });
    this.saving.add(attempt);
    await attempt.finally(() => this.saving.delete(attempt));
  }

  /** Makes the edit, or returns why it cannot. To make it twice from one `shown` repeats nothing. */
  private async attempt({ space, version, shown, values, problem }: Draft) {
    if (!values) return problem;
    if (version !== this.db.version) return `It was typed in version ${version} of the app.`;
    try {
      await this.db.space(space).inspections.update(shown, values);
      return undefined;
    } catch (error) {
      if (!(error instanceof ShapeshiftError)) throw error;
      return PROBLEMS[error.code] ?? `${error.message}.`;
    }
  }

  private write(key: string, draft: Stored): void {
    localStorage.setItem(key, JSON.stringify(draft));
  }

  /** Lists a draft as unsaved. It may stay for long, so it keeps only the fields that it would write. */
  private list(key: string, draft: Draft, problem: string): void {
    const names = ["id", ...Object.keys(draft.values ?? {})];
    const shown = Object.fromEntries(names.map((name) => [name, draft.shown[name]])) as Shown;
    this.write(key, { ...draft, shown, problem, failed: true });
    this.changed();
  }

  private keys(): string[] {
    return Object.keys(localStorage).filter((key) => key.startsWith(this.prefix));
  }

  private changed(): void {
    this.listed = undefined;
    for (const listener of this.listeners) listener();
  }
}

const read = (key: string): Stored | null => JSON.parse(localStorage.getItem(key) ?? "null");

export const DraftsContext = createContext<Drafts>(undefined!);
