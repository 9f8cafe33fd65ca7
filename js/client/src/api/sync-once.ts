// One bounded sync, for a background task. All progress is in the store as soon as it is made, so stopping
// needs no more than ending the connection. journal/sync-once.md has the reasons for the order.

import { invalid, type ShapeshiftError } from "../base/errors.js";
import type { FileKeeper } from "../files/types.js";
import type { Link } from "../sync/link.js";
import type { SyncResult } from "./types.js";

/** A timer that is set for longer fires at once. */
const MAX_TIMER_MS = 2 ** 31 - 1;
/** Only somebody else can end these, so waiting would waste the task's time. */
const REFUSALS = ["needs-auth", "held", "upgrade-required", "different-cluster"];

/** Tests of how far the device has got, with respect to the moment at which they were made. */
export interface Milestones {
  hasVerdicts(): boolean;
  hasReceived(): boolean;
}

export interface SyncOnceHost {
  link: Link;
  keeper?: FileKeeper;
  milestones(): Promise<Milestones>;
  /** Resolves once something holds. It rejects if the database is closed or the app needs an upgrade. */
  until(holds: () => boolean): Promise<void>;
  /** Resolves once the storage is rid of erased values. */
  swept(): Promise<void> | undefined;
  status(): Pick<SyncResult, "status" | "reason">;
  pending(): number;
  /** Reports whether some of the user's edits wait for a token that may write them. */
  awaitsAccess(): boolean;
  /** Reports whether a space has no feed because too many are followed. */
  lacksFeed(): boolean;
}

export class SyncOnce {
  /** Whether the app itself has asked for a connection. If not, the last call to finish ends it. */
  staysConnected = false;
  /** How many calls are still sending edits or receiving. No upload starts meanwhile. */
  beforeUploads = 0;
  /** A way to end each call that is under way. */
  private readonly calls = new Set<() => void>();

  /** Ends every call, because the app has disconnected. */
  interrupt(): void {
    this.staysConnected = false;
    for (const end of this.calls) end();
  }

  async run(timeoutMs: number, host: SyncOnceHost): Promise<SyncResult> {
    const { link, keeper } = host;
    if (typeof timeoutMs !== "number" || !(timeoutMs >= 0))
      throw invalid("`timeoutMs` must be a number of milliseconds");
    let isOver = false;
    let received = false;
    let end = () => {};
    const over = new Promise<void>((resolve) => (end = () => ((isOver = true), resolve())));
    const timer = setTimeout(end, Math.min(timeoutMs, MAX_TIMER_MS));
    const mustStop = () => isOver || REFUSALS.includes(link.report.state);
    // Any failure but a closed database shows in the result.
    const inTime = (...work: Promise<unknown>[]) =>
      Promise.race([over, ...work]).catch((error: ShapeshiftError) => {
        if (error.code === "closed") throw error;
      });
    const exchange = async () => {
      const { hasVerdicts, hasReceived } = await host.milestones();
      await host.until(() => {
        received = hasReceived();
        if (received && hasVerdicts()) return true;
        if (received && host.status().status === "held") end();
        return mustStop();
      });
    };

    // An old refusal may no longer stand, and a socket may have died while the app was suspended.
    if (mustStop()) link.stop();
    link.start();
    link.hurry();
    this.calls.add(end);
    this.beforeUploads++;
    try {
      await inTime(exchange()).finally(() => this.beforeUploads--);
      if (keeper && !mustStop()) await inTime(keeper.files.uploaded(), host.until(mustStop));
      let isSwept = false;
      await inTime(Promise.resolve(host.swept()).then(() => (isSwept = true)));
      received &&= !host.lacksFeed();
      const edits = host.pending();
      const state = host.status();
      const uploads = keeper ? (await keeper.files.uploads()).length : 0;
      const isRefused = REFUSALS.includes(state.status) || host.awaitsAccess();
      const done = received && isSwept && edits + uploads === 0 && !isRefused;
      return { done, edits, received, uploads, ...state };
    } finally {
      end();
      clearTimeout(timer);
      this.calls.delete(end);
      if (this.calls.size === 0 && !this.staysConnected) link.stop();
      keeper?.update();
    }
  }
}
