// Staying connected: one connection after another, held by one tab at a time.
//
// The tab that holds a user's lock connects for all of that user's tabs, whatever their versions,
// since neither the queue nor the feed depends on a version. Only the handshake does. So a tab that
// is refused for its version, or its token, gives up the lock while it waits, and another carries on.
// So does one that cannot reach its URLs, if another tab has different ones.
//
// A tab that the browser suspends keeps its locks, and may even answer messages. But its timers stop, or
// slow to one a minute, and a connection needs them. So the leader's answers carry a count of its timer's
// beats. Another tab notices that the count stands still, and increments a counter in the store. The counter
// is part of the lock's name, so every tab moves to a new lock, and the one that noticed goes first. Two
// connections at once do no harm meanwhile.

import { equal } from "../base/data.js";
import { messageOf } from "../base/errors.js";
import { ALONE } from "../storage/storage.js";
import { device, updateDevice } from "../store/layout.js";
import { allowedBy } from "./access.js";
import { Connection, type ConnectionOptions } from "./connection.js";
import type { Credentials } from "./credentials.js";
import { Relay } from "./relay.js";
import { retryAllowed } from "./retries.js";
import { Peers, type Report } from "./peers.js";
import type { Retrier } from "./retries.js";
import type { Route } from "./route.js";
import { carry, Session, type Carried } from "./session.js";
import { DOUBTED, LOST, type Ending, type SocketClass } from "./socket.js";

/** How long a token callback may take before it is asked again. */
const TOKEN_TIMEOUT_MS = 30_000;
/** How often a tab that waits for the lock asks its holder for a report. */
const PROBE_MS = 2000;
/** How many times in a row it asks in vain before it takes over. */
const MAX_PROBES = 2;
/** How often the leader shows that its timers run. */
const BEAT_MS = 1000;
/** How long the other tabs leave a new lock to the one that asked for it. */
const HEAD_START_MS = 500;

/** The causes that concern this tab alone. */
const REFUSALS: Record<string, Report["state"] | undefined> = {
  needs_auth: "needs-auth",
  held: "held",
  upgrade_required: "upgrade-required",
  different_cluster: "different-cluster",
};
const isRefusal = (report: Report) => Object.values(REFUSALS).includes(report.state);

export interface LinkOptions extends Retrier {
  credentials: Credentials;
  route: Route;
  WebSocket: SocketClass;
  hasFiles: boolean;
  onReport(): void;
}

export class Link {
  readonly peers: Peers;
  report: Report = { state: "offline" };
  /** The latest that this tab has made. */
  connection?: Connection;

  private user = "";
  private takeovers = 0;
  /** The last takeover that was this tab's. */
  private claimed = 0;
  /** It has a new token, and will take over once that has named its user. */
  private claimsLater = false;
  private unansweredProbes = 0;
  private beats = 0;
  private lastBeat?: string;
  private spaces: readonly string[] = [];
  private barrier = 0;
  /** Set between `start` and `stop`. */
  private running?: AbortController;
  private leading = false;
  /** It is between two connections, and in no hurry until it has work. */
  private isGivingWay = false;
  private carried?: Carried;
  private relay?: Relay;
  private wake = () => {};

  constructor(private readonly options: LinkOptions) {
    this.peers = new Peers(options.store, {
      onWants: () => {
        this.flush();
        if (this.leading) this.share();
      },
      onReport: (user, report, beat) => {
        if (!this.running || this.leading || user !== this.user) return;
        if (!beat || beat !== this.lastBeat) this.unansweredProbes = 0;
        this.lastBeat = beat;
        const lifted = report.state === "online" && this.report.state !== "upgrade-required";
        if (lifted || !isRefusal(this.report)) this.setReport(report);
      },
    });
  }

  get isRunning(): boolean {
    return !!this.running;
  }

  /** Reports whether this is the tab that connects for its user. */
  get isLeading(): boolean {
    return this.leading && this.isRunning;
  }

  /** If it has started already, it cuts short the wait for the next attempt. */
  start(): void {
    if (this.report.state === "upgrade-required") this.stop();
    if (this.running) return this.wake();
    if (this.hasNewerToken()) this.claim(this.lastTakeover);
    const takeovers = this.lastTakeover;
    const givesWay = takeovers !== this.takeovers && takeovers !== this.claimed;
    const { signal } = (this.running = new AbortController());
    this.setReport({ state: "connecting" });
    this.announce();
    this.run(signal, givesWay).catch((error) => {
      if (!signal.aborted) this.setReport({ state: "offline", reason: messageOf(error) });
    });
  }

  stop(): void {
    this.running?.abort();
    this.running = undefined;
    this.connection?.end({ cause: LOST, reason: "the app has disconnected" });
    this.setReport({ state: "offline" });
    this.leading = false;
  }

  /** Starts again with a new token or user, if it is running at all. */
  restart(): void {
    if (!this.running) return this.announce();
    this.stop();
    this.start();
  }

  /** Replaces the connection, whichever tab holds it. */
  reconnect(): void {
    if (this.running && !this.leading && this.options.store.tabs !== ALONE)
      this.takeOver(this.lastTakeover);
    else this.restart();
  }

  /** Starts again with a new token. Other tabs still have the old one, so this one takes the connection. */
  restartAsLeader(): void {
    const { store, credentials } = this.options;
    this.claimsLater = credentials.user === "";
    // There may be a tab of which this one has yet to hear.
    if (this.running && store.tabs !== ALONE) this.takeOver(this.lastTakeover);
    else this.restart();
  }

  /** Cuts short the wait for the next attempt, and tests the present one, as when the network has changed. */
  readonly hurry = () => {
    this.connection?.probe();
    this.wake();
  };

  /** Follows a change to the store, or to the user. */
  update(): void {
    const { credentials } = this.options;
    const same = this.user === credentials.user && this.takeovers === this.lastTakeover;
    if (this.running && this.hasNewerToken()) this.takeOver(this.lastTakeover);
    else if (same) this.flush();
    else if (this.claimsLater && credentials.user !== "") this.restartAsLeader();
    else this.restart();
  }

  follow(spaces: readonly string[]): void {
    this.spaces = spaces;
    this.announce();
  }

  /** Asks for a barrier, and returns a test of whether it has been passed, or its goals reached. */
  sync(): (how: "passed" | "reached") => boolean {
    const barrier = ++this.barrier;
    this.announce();
    return (how) => (this.report[how]?.[this.peers.tab] ?? 0) >= barrier;
  }

  /** This tab's own counts before it is committed, so that it asks for the new lock before any other can know of it. */
  private get lastTakeover(): number {
    return Math.max(device(this.options.store.rows).takeovers, this.claimed);
  }

  private flush(): void {
    this.connection?.flush();
    if (this.isGivingWay) this.wake();
  }

  private announce(): void {
    this.user = this.options.credentials.user;
    this.takeovers = this.lastTakeover;
    this.peers.want(
      this.user,
      { spaces: this.spaces, barrier: this.barrier },
      this.options.route.urls.join(),
    );
    this.flush();
  }

  private async run(signal: AbortSignal, givesWay: boolean): Promise<void> {
    const { store } = this.options;
    if (store.rows.unread) await store.rows.deferred.idle; // a connection needs the whole queue
    if (givesWay) await this.sleep(HEAD_START_MS, signal, signal);
    while (!signal.aborted && this.report.state !== "upgrade-required") {
      const { user, takeovers } = this;
      this.unansweredProbes = 0;
      const probing = setInterval(() => this.probe(takeovers), PROBE_MS);
      const lead = () => {
        clearInterval(probing);
        const beating = setInterval(() => this.beats++, BEAT_MS);
        return this.lead(user, signal).finally(() => clearInterval(beating));
      };
      const led = store.tabs.withLock(`connection ${takeovers} ${user}`, lead, signal);
      const waitMs = await led.finally(() => {
        clearInterval(probing);
        this.options.route.dropAnswered();
      });
      await this.sleep(waitMs, signal);
    }
  }

  /** The leader answers every want with a report. */
  private probe(takeovers: number): void {
    if (this.unansweredProbes++ < MAX_PROBES) return this.peers.announce();
    this.takeOver(takeovers);
  }

  /** It reports that once, and only if another tab may hold the connection. */
  private hasNewerToken(): boolean {
    const { store, credentials } = this.options;
    const { isNewer } = credentials;
    credentials.isNewer = false;
    return isNewer && !this.leading && store.tabs !== ALONE;
  }

  private takeOver(takeovers: number): void {
    this.claim(takeovers);
    this.restart();
  }

  private claim(takeovers: number): void {
    this.claimed = takeovers + 1;
    this.options.store
      .transact((tx) =>
        updateDevice(tx, { takeovers: Math.max(takeovers + 1, device(tx).takeovers) }),
      )
      .catch(() => {}); // two tabs then connect
  }

  /** Connects again and again. Once it is refused, it returns how long to stay out of the way. */
  private async lead(user: string, signal: AbortSignal): Promise<number> {
    const { store, route, lenses } = this.options;
    route.recall(device(store.rows).node);
    while (!signal.aborted) {
      this.leading = true;
      if (!isRefusal(this.report)) this.setReport({ state: "connecting" });
      const token = await this.fetchToken(signal);
      if (typeof token === "string" && allowedBy(token, store.rows, user).length > 0)
        await retryAllowed(this.options, token, user, signal).catch(() => {}); // the next connection tries again
      if (this.carried?.pushes.user !== user) this.carried = carry(store.rows, user);
      const session = new Session(store.rows, lenses, this.carried, route.brevity.brief);
      let ending = typeof token === "string" ? await this.connect(token, session, signal) : token;
      if (ending.cause === "restored" && ending.epoch !== device(store.rows).epoch) {
        this.carried.shortage.unsavedEpoch = ending.epoch!;
        await this.sendByRelay(token as string, user, ending.epoch!, signal).catch(() => {});
        ending = { cause: LOST, reason: "the storage is full" };
      } else if (session.welcomed) {
        this.relay = undefined;
      }
      if (signal.aborted) break;
      const { idleMs } = ending;
      const waitMs = route.next(ending, session.welcomed);
      if (!route.kept) this.keepNode();
      const isPassing = ending.cause === "moved" || ending.cause === DOUBTED || idleMs;
      const state = REFUSALS[ending.cause] ?? (isPassing ? "connecting" : "offline");
      this.setReport({ state, reason: ending.reason });
      if (isRefusal(this.report) || (!session.welcomed && this.peers.hasOtherRoute)) {
        this.leading = false;
        return state === "upgrade-required" ? 0 : waitMs;
      }
      this.isGivingWay = true;
      if (idleMs) await this.sleep(idleMs, signal);
      this.isGivingWay = false;
      await this.sleep(waitMs, signal);
    }
    return 0;
  }

  private keepNode(): void {
    const { store, route } = this.options;
    const node = route.kept;
    if (!equal(node, device(store.rows).node))
      store.transact((tx) => updateDevice(tx, { node })).catch(() => {}); // that costs only time
  }

  /** A token that allows edits which were rejected gets a connection of its own, which begins with them. */
  private async renew(): Promise<string> {
    const { store, credentials } = this.options;
    const token = await credentials.token();
    if (allowedBy(token, store.rows, this.user).length > 0) this.restart();
    return token;
  }

  /** The edits that it gets through then make room for the restore. */
  private async sendByRelay(token: string, user: string, epoch: number, signal: AbortSignal) {
    this.relay = await Relay.for(this.options, user, epoch, this.relay);
    await this.relay.send(
      (session, store, instead) => this.connect(token, session, signal, store, instead),
      () => this.connection!.end({ cause: LOST, reason: "" }),
    );
  }

  /** A token for another user restarts the link, which aborts the signal. */
  private async fetchToken(signal: AbortSignal): Promise<string | Ending> {
    const { credentials } = this.options;
    const fetched = credentials.token().then(
      (token) => credentials.signIn().then(() => token),
      (error) => ({ cause: "needs_auth", reason: messageOf(error) }),
    );
    const late = new AbortController();
    const timeout = this.sleep(TOKEN_TIMEOUT_MS, signal, late.signal);
    try {
      const gaveUp = timeout.then(() => ({ cause: LOST, reason: "no token has come" }));
      return await Promise.race([fetched, gaveUp]);
    } catch (error) {
      return { cause: LOST, reason: messageOf(error) };
    } finally {
      late.abort();
    }
  }

  private async connect(
    token: string,
    session: Session,
    signal: AbortSignal,
    store = this.options.store,
    instead?: Partial<ConnectionOptions>,
  ): Promise<Ending> {
    const { route, WebSocket } = this.options;
    let kept: string; // the spare that the node was last kept with
    try {
      if (signal.aborted) throw signal.reason;
      this.connection = new Connection(store, session, {
        WebSocket,
        route,
        hello: session.hello(token, route.home),
        wants: () => this.peers.wants(),
        renew: () => this.renew(),
        onProgress: () => {
          if (!session.welcomed) return;
          if (kept !== (kept = route.spare)) this.keepNode();
          this.setReport({ state: "online", ...session.progress });
        },
        ...instead,
      });
      return await this.connection.ended;
    } catch (error) {
      return { cause: LOST, reason: messageOf(error) };
    }
  }

  /** Progress stays on show between one connection and the next. */
  private withTransfers(report: Report): Report {
    const { carried, spaces, options } = this;
    if (!this.leading || !this.running || carried?.pushes.user !== this.user) return report;
    const isDone = (space: string) =>
      report.caughtUp?.includes(space) ||
      space in (report.denied ?? {}) ||
      !(spaces.includes(space) || this.peers.wantedElsewhere(space));
    const sending = carried.pushes.progress;
    const receiving = carried.download.progress(options.store.rows, isDone, carried.inbox.lacking);
    return { ...report, ...(sending && { sending }), ...(receiving && { receiving }) };
  }

  private setReport(bare: Report): void {
    const report = this.withTransfers(bare);
    if (equal(report, this.report)) return;
    this.report = report;
    if (this.leading) this.share();
    this.options.onReport();
  }

  private share(): void {
    const report: Report = isRefusal(this.report) ? { state: "offline" } : this.report;
    this.peers.report(this.user, { ...report, noFiles: !this.options.hasFiles }, this.beats);
  }

  /** Ends early when the link stops, and on `cancel` if there is one, or else on `wake`. */
  private sleep(ms: number, run: AbortSignal, cancel?: AbortSignal): Promise<void> {
    if (run.aborted) return Promise.resolve();
    return new Promise((resolve) => {
      const end = () => {
        clearTimeout(timer);
        run.removeEventListener("abort", end);
        resolve();
      };
      const timer = setTimeout(end, ms);
      run.addEventListener("abort", end);
      if (cancel) cancel.addEventListener("abort", end);
      else this.wake = end;
    });
  }
}
