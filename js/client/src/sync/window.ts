// How much a device may have sent that the server has not acknowledged. It is about what the link
// carries in a round trip and 100 ms more, so nothing waits long in buffers that nobody controls, and
// little is lost with a connection. It follows the delay in one direction, as LEDBAT does (RFC 6817).
// The server's is the same: see the Go package flow.

/** How long a queue the window allows to form on the link. */
const TARGET_DELAY_MS = 100;
/** The most that a batched connection adds to that, since on a slow link no round trip is free of queues. */
const MAX_SLACK_MS = 1500;
/** A little under what TCP itself sends before it hears anything. */
const FIRST_WINDOW = 12 << 10;
/** A part is a quarter of the window, within these limits. */
const MIN_PART = 1 << 10;
const MAX_PART = 256 << 10;
const MIN_WINDOW = 2 * MIN_PART;
/** The size of the first parts on a connection that may be brief. */
const BRIEF_PART = 64;
/** How long bytes count towards the next Ping. So ordinary live edits never cause one. */
const TRICKLE_MS = 1000;

interface Ping {
  sentAt: number;
  /** That it acknowledges. */
  bytes: number;
  /** That were on the link in front of it. */
  ahead: number;
  /** No other Ping was. */
  alone: boolean;
}

export class Window {
  size = FIRST_WINDOW;
  targetMs = TARGET_DELAY_MS;
  /** The connection may carry only a few bytes. */
  brief = false;
  /** The connection is made of requests. Bytes and their answer may each wait a round trip for the next, with no queue on the link. */
  batched?: boolean;

  private readonly unanswered: Ping[] = [];
  private sent = 0;
  private inFlight = 0;
  private measured = false;
  /** Bytes since the last Ping. */
  private loose = 0;
  private looseSince = 0;
  /** The one-way delay with no queue, plus whatever the two clocks differ by. */
  private baseDelay = 0;
  private slackMs = MAX_SLACK_MS;
  /** A queue has once been longer than the target. */
  private filled = false;

  /** How many more bytes may be in flight. */
  get room(): number {
    return this.size - this.inFlight;
  }

  /** Reports whether more of a push may be sent now. */
  get open(): boolean {
    return this.room > 0;
  }

  /**
   * How many bytes go between two Pings. Until the first Pong the link may be as slow as any, and a
   * part that is cut short is lost, so parts are small.
   */
  get part(): number {
    return this.measured ? Math.max(MIN_PART, Math.min(this.size >> 2, MAX_PART)) : MIN_PART;
  }

  /**
   * How large the next message should be. That is a part, but on a brief connection no more than half of
   * what has gone before. So wherever it ends, most of what it has carried is in whole messages.
   */
  get cut(): number {
    return this.brief ? Math.min(Math.max(BRIEF_PART, this.sent >> 1), this.part) : this.part;
  }

  /** How many Pings have no Pong. */
  get pings(): number {
    return this.unanswered.length;
  }

  /** Counts a message that is about to be sent, and reports whether it is to end with a Ping. */
  seal(bytes: number, now: number, mustPing: boolean): boolean {
    if (now - this.looseSince > TRICKLE_MS) [this.loose, this.looseSince] = [0, now];
    this.sent += bytes;
    this.loose += bytes;
    if (this.loose < this.part && !mustPing) return false;
    const ahead = this.inFlight + bytes;
    const alone = this.pings === 0;
    this.unanswered.push({ sentAt: now, bytes: this.loose, ahead, alone });
    this.inFlight += this.loose;
    this.loose = 0;
    this.looseSince = now;
    return true;
  }

  /** Takes the answer to the oldest Ping, with the server's time of reading it. Returns how long it took. */
  pong(at: number, now: number): number | undefined {
    const ping = this.unanswered.shift();
    if (!ping) return undefined;
    this.inFlight -= ping.bytes;
    const took = Math.max(now - ping.sentAt, 1);
    const delay = at - ping.sentAt;
    // A Ping that had the link to itself measures the base afresh, so drifting clocks do no harm.
    if (ping.alone || delay < this.baseDelay) this.baseDelay = delay;
    // A delay that the smallest window has not cured is not its queue: requests have become slower.
    if (this.size === MIN_WINDOW && ping.ahead < 2 * MIN_WINDOW) this.slackMs = MAX_SLACK_MS;
    this.slackMs = this.batched ? Math.min(this.slackMs, 2 * took) : 0;
    const queued = Math.max(delay - this.baseDelay - this.slackMs, 0);
    if (ping.ahead > 0) this.resize(ping.ahead, took, Math.min(queued, took));
    return took;
  }

  /** The link is at least fast enough to have carried these bytes in that time, so this does not overshoot. */
  private resize(bytes: number, took: number, queued: number): void {
    let size = (bytes * (took - queued + this.targetMs)) / took;
    // On a long link that grows more slowly than TCP does, so it doubles while there is little queue. A new
    // connection's own bursts make one, and it is allowed more until it has first filled the link.
    this.filled ||= queued > this.targetMs;
    const little = Math.max(this.targetMs / 4, this.filled ? 0 : (took - queued) / 2);
    if (queued < little) size = Math.max(size, 2 * bytes);
    this.measured = true;
    // The device may simply have had little to send.
    if (queued <= this.targetMs) size = Math.max(size, this.size);
    this.size = Math.min(Math.max(Math.floor(size), MIN_WINDOW), 16 * MAX_PART);
  }
}
