import { once } from "node:events";
import { connect, createServer, type AddressInfo, type Socket } from "node:net";

/** A TCP proxy on loopback that can break its connections, as a bad link does. */
export class Proxy {
  /** Is asked about each piece of data, in either direction. If it says yes, the connection breaks in place of carrying it. */
  breaks = () => false;

  private readonly sockets = new Set<Socket>();
  private readonly server = createServer({ noDelay: true }, (client) => {
    const node = connect({ host: "127.0.0.1", port: this.target, noDelay: true });
    this.carry(client, node);
    this.carry(node, client);
  });

  private constructor(private readonly target: number) {}

  static async start(target: number): Promise<Proxy> {
    const proxy = new Proxy(target);
    await once(proxy.server.listen(0, "127.0.0.1"), "listening");
    return proxy;
  }

  get url(): string {
    return `http://127.0.0.1:${(this.server.address() as AddressInfo).port}`;
  }

  close(): void {
    this.server.close();
    for (const socket of this.sockets) socket.destroy();
  }

  private carry(from: Socket, to: Socket): void {
    this.sockets.add(from);
    from.on("data", (data) => (this.breaks() ? from.destroy() : to.write(data)));
    from.on("error", () => {}); // "close" follows
    from.on("close", () => {
      this.sockets.delete(from);
      to.destroySoon();
    });
  }
}
