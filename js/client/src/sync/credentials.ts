// Whose edits these are. The server learns it from the token; a device must know it offline too,
// or one user's pending edits would be sent under another's name.

import { device } from "../store/layout.js";
import { signIn } from "../store/queue.js";
import type { Store } from "../store/store.js";

/** A token, or a function that is asked for one at each connection and before it expires. */
export type TokenSource = string | (() => string | Promise<string>);

export class Credentials {
  /** Called when a token names another user. */
  onChange = () => {};

  /** The subject of the last token that named one. */
  private subject?: string;

  constructor(
    private readonly store: Store,
    private source: TokenSource | undefined,
    /** Given by the app. */
    private readonly named: string | undefined,
  ) {
    if (typeof source === "string") this.subject = subjectOf(source);
  }

  /** Failing any better word, it is whoever last used the device. */
  get user(): string {
    return this.named ?? this.subject ?? device(this.store.rows).user;
  }

  use(source: TokenSource): void {
    this.source = source;
    if (typeof source === "string") this.learn(subjectOf(source));
  }

  /** Returns a token for `user`, which it may have changed. */
  async token(): Promise<string> {
    const { source } = this;
    const token = (typeof source === "function" ? await source() : source) ?? "";
    if (source !== this.source) return this.token();
    const subject = subjectOf(token);
    if (this.named !== undefined && subject !== undefined && subject !== this.named) {
      throw new Error(`the token is for "${subject}", and the user is "${this.named}"`);
    }
    this.learn(subject);
    return token;
  }

  /** Records the user on the device. It must succeed before anything is sent in their name. */
  signIn(): Promise<void> {
    return this.store.transact((tx) => signIn(tx, this.user));
  }

  private learn(subject: string | undefined): void {
    if (subject === undefined || subject === this.subject) return;
    this.subject = subject;
    this.onChange();
  }
}

/** Reads `sub` from a JWT. It only sorts edits on the device; the server checks the signature. */
function subjectOf(token: string): string | undefined {
  try {
    const claims = atob(token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/"));
    const bytes = Uint8Array.from(claims, (character) => character.charCodeAt(0));
    const { sub } = JSON.parse(new TextDecoder().decode(bytes));
    return typeof sub === "string" && sub !== "" ? sub : undefined;
  } catch {
    return undefined;
  }
}
