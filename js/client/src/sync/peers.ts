// What tabs tell each other, apart from their commits: each says what it wants, and the one with
// the connection says how that is going. Both messages carry whole states, not steps, so a tab that
// takes over needs nothing from the one that died.

import type { Store } from "../store/store.js";
import type { Transfer } from "./progress.js";
import type { Progress, Want } from "./session.js";

/** How a user's connection stands. */
export interface Report extends Partial<Progress> {
  state:
    | "offline"
    | "connecting"
    | "online"
    | "needs-auth"
    | "held"
    | "upgrade-required"
    | "different-cluster";
  reason?: string;
  /** The tab that holds it has no code for files. */
  noFiles?: boolean;
  sending?: Transfer;
  receiving?: Transfer;
}

interface Peer {
  user: string;
  want: Want;
  /** Its URLs. A tab of release 0.2 does not say. */
  urls?: string;
}

type Message =
  | ({ type: "want"; tab: string } & Peer)
  | { type: "report"; user: string; report: Report; revision: number; beat?: string };

export interface PeerEvents {
  onWants(): void;
  /** The store has reached the state that the report describes. `beat` changes while its sender's timers run. */
  onReport(user: string, report: Report, beat?: string): void;
}

export class Peers {
  readonly tab: string;

  private readonly others = new Map<string, Peer>();
  private own: Peer = { user: "", want: { spaces: [], barrier: 0 } };
  private readonly closing = new AbortController();
  private joined = false;

  constructor(
    private readonly store: Store,
    private readonly events: PeerEvents,
  ) {
    this.tab = store.rows.tab;
    store.tabs.listen((message) => this.hear(message as Message));
    // A tab holds the lock of its name for life, so whoever else gets it knows that the tab is gone.
    const live = () =>
      new Promise((resolve) => {
        this.closing.signal.addEventListener("abort", resolve);
        this.joined = true;
        this.announce();
      });
    this.withTabLock(this.tab, live);
  }

  /** Returns what this tab wants, and the other tabs of its user, by tab. */
  wants(): Map<string, Want> {
    const wants = new Map([[this.tab, this.own.want]]);
    for (const [tab, { user, want }] of this.others) {
      if (user === this.own.user) wants.set(tab, want);
    }
    return wants;
  }

  wantedElsewhere(space: string): boolean {
    return [...this.others.values()].some(({ want }) => want.spaces.includes(space));
  }

  /** Reports whether another of the user's tabs would connect to other URLs. */
  get hasOtherRoute(): boolean {
    const { own } = this;
    return [...this.others.values()].some(
      ({ user, urls = own.urls }) => user === own.user && urls !== own.urls,
    );
  }

  want(user: string, want: Want, urls: string): void {
    this.own = { user, want, urls };
    this.announce();
  }

  /** Tells the others what this tab wants. */
  announce(): void {
    if (this.joined) this.post({ type: "want", tab: this.tab, ...this.own });
  }

  report(user: string, report: Report, beats: number): void {
    const beat = `${this.tab} ${beats}`;
    this.post({ type: "report", user, report, revision: this.store.revision, beat });
  }

  close(): void {
    this.closing.abort();
  }

  private hear(message: Message): void {
    if (this.closing.signal.aborted) return;
    if (message.type === "report") {
      const adopt = () => this.events.onReport(message.user, message.report, message.beat);
      this.store.reach(message.revision).then(adopt, () => {});
    } else if (message.type === "want") {
      const known = this.others.has(message.tab);
      this.others.set(message.tab, message);
      if (!known) this.greet(message.tab);
      this.events.onWants();
    }
  }

  private greet(tab: string): void {
    this.announce();
    this.withTabLock(tab, async () => {
      this.others.delete(tab);
      // It may have had no time to tell of its last commit. If this fails, the next write or sync finds that.
      this.store.refresh().catch(() => {});
      this.events.onWants();
    });
  }

  private withTabLock(tab: string, work: () => Promise<unknown>): void {
    // It fails only when this tab closes first.
    this.store.tabs.withLock(`tab ${tab}`, work, this.closing.signal).catch(() => {});
  }

  private post(message: Message): void {
    if (!this.closing.signal.aborted) this.store.tabs.post(message);
  }
}
