// A TCP proxy on loopback, with the faults of a bad link or a partition.

import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";

/** Is asked about each piece of data. `greeting` is the first that the caller sent, in which a node names itself. */
type Rule = (greeting: string, isAnswer: boolean) => boolean;

export interface Faults {
  /** The connection breaks in place of carrying the piece. */
  breaks?: Rule;
  /** The piece is lost. Its connection breaks once losses end, so that no stream is delivered with a hole. */
  loses?: Rule;
  /** The piece, and all that follows it, waits for a `release`. */
  holds?: Rule;
  /** Gives the bytes that a new connection carries, both ways together, before it breaks. */
  allowance?: () => number;
  /** Gives the time after which a new connection breaks. */
  lifeMs?: () => number;
  /** Gives what hears all that the callee sends on a new connection, whether that is carried or not. */
  tap?: () => (data: Buffer) => void;
  /** Makes the link slow. TCP's own handshake takes the first round trip. */
  pace?: { bytesPerMs: number; roundTripMs: number };
}

/** A slow link delivers in pieces of this size. */
const PACKET_BYTES = 200;

export class Proxy {
  port = 0;
  /** The bytes that callers have sent, and those that have been sent to them. */
  readonly taken = { up: 0, down: 0 };
  private readonly connections = new Set<Connection>();
  private readonly server = createServer({ noDelay: true }, (caller) => {
    const callee = connect({ host: "127.0.0.1", port: this.target, noDelay: true });
    const connection = new Connection(caller, callee, this.faults);
    caller.on("data", (data) => (this.taken.up += data.length));
    callee.on("data", (data) => (this.taken.down += data.length));
    if (this.faults.tap) callee.on("data", this.faults.tap());
    this.connections.add(connection);
    void connection.closed.then(() => this.connections.delete(connection));
  });

  /** `faults` may be changed at any time. */
  private constructor(
    private readonly target: number,
    readonly faults: Faults,
  ) {}

  static async start(target: number, faults: Faults = {}, port = 0): Promise<Proxy> {
    const proxy = new Proxy(target, faults);
    await once(proxy.server.listen(port, "127.0.0.1"), "listening");
    proxy.port = (proxy.server.address() as AddressInfo).port;
    return proxy;
  }

  get url(): string {
    return `http://127.0.0.1:${this.port}`;
  }

  /** Delivers what `holds` no longer holds. */
  release(): void {
    for (const connection of this.connections) connection.release();
  }

  /** Ends all losses, and breaks each connection that has had one. */
  mend(): void {
    this.faults.loses = undefined;
    for (const connection of this.connections) if (connection.hasLost) connection.cut();
  }

  /** Refuses new connections until `accept`, as the port of a dead process does. */
  refuse(): void {
    this.server.close();
  }

  accept(): void {
    if (!this.server.listening) this.server.listen(this.port, "127.0.0.1");
  }

  close(): void {
    this.refuse();
    for (const connection of this.connections) connection.cut();
  }
}

interface Direction {
  from: Socket;
  to: Socket;
  isAnswer: boolean;
  /** What is on its way. An entry with no data is the end of the stream. */
  queue: { due: number; data?: Buffer; endsAllowance?: boolean }[];
  /** When a slow link will have sent all that it has been given. */
  busyUntil: number;
  timer?: NodeJS.Timeout;
  hasLost?: boolean;
}

class Connection {
  readonly closed: Promise<unknown>;
  private readonly directions: Direction[];
  private greeting = "";
  private bytesLeft: number;

  constructor(
    caller: Socket,
    callee: Socket,
    private readonly faults: Faults,
  ) {
    this.bytesLeft = faults.allowance?.() ?? Infinity;
    if (faults.lifeMs) setTimeout(() => this.cut(), faults.lifeMs()).unref();
    const busyUntil = performance.now() + (faults.pace?.roundTripMs ?? 0);
    this.directions = [
      { from: caller, to: callee, isAnswer: false, queue: [], busyUntil },
      { from: callee, to: caller, isAnswer: true, queue: [], busyUntil },
    ];
    this.closed = Promise.all(this.directions.map((direction) => this.carry(direction)));
  }

  get hasLost(): boolean {
    return this.directions.some((direction) => direction.hasLost);
  }

  release(): void {
    for (const direction of this.directions) this.deliver(direction);
  }

  cut(): void {
    for (const { from } of this.directions) from.destroy();
  }

  private async carry(direction: Direction): Promise<void> {
    const { from, queue } = direction;
    from.on("data", (data: Buffer) => this.take(direction, data));
    from.on("error", () => {}); // "close" follows
    await new Promise((resolve) => from.on("close", resolve));
    queue.push({ due: 0 });
    this.deliver(direction);
  }

  private applies(rule: Rule | undefined, { isAnswer }: Direction): boolean {
    return rule?.(this.greeting, isAnswer) ?? false;
  }

  private take(direction: Direction, data: Buffer): void {
    const { breaks, loses, pace } = this.faults;
    if (!direction.isAnswer) this.greeting ||= data.toString("latin1");
    if (this.applies(loses, direction)) return void (direction.hasLost = true);
    const hasHole = this.directions.some((each) => each.hasLost && !this.applies(loses, each));
    if (hasHole) return this.cut();
    // The other end still gets what was carried before.
    if (this.applies(breaks, direction)) return void direction.from.destroy();

    const pieceBytes = pace && pace.bytesPerMs < Infinity ? PACKET_BYTES : data.length;
    while (data.length > 0 && this.bytesLeft > 0) {
      const piece = data.subarray(0, Math.min(this.bytesLeft, pieceBytes));
      data = data.subarray(piece.length);
      this.bytesLeft -= piece.length;
      let due = 0;
      if (pace) {
        const begins = Math.max(direction.busyUntil, performance.now());
        direction.busyUntil = begins + piece.length / pace.bytesPerMs;
        due = direction.busyUntil + pace.roundTripMs / 2;
      }
      direction.queue.push({ due, data: piece, endsAllowance: this.bytesLeft === 0 });
    }
    this.deliver(direction);
  }

  private deliver(direction: Direction): void {
    const { from, to, queue } = direction;
    clearTimeout(direction.timer);
    if (this.applies(this.faults.holds, direction)) return void from.pause();
    from.resume();
    while (queue.length > 0) {
      const wait = queue[0].due - performance.now();
      if (wait > 0) return void (direction.timer = setTimeout(() => this.deliver(direction), wait));
      const { data, endsAllowance } = queue.shift()!;
      if (data) to.write(data, () => endsAllowance && this.cut());
      else to.destroySoon();
    }
  }
}
