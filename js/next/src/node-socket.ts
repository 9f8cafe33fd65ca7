import { isIP } from "node:net";
import { connect } from "node:tls";
import { WebSocket } from "ws";

/**
 * Node would join the messages of one turn into TLS records of 16 KB, and a server can read none of a record
 * until all of it has come. On a slow link that delays Hello, and a lost connection loses the whole record.
 */
const RECORD_BYTES = 1400;

/** The last TLS session with each address. Browsers keep their own, and `ws` keeps none. */
const sessions = new Map<string, Buffer>();

/** Resumes a TLS session if it can, which spares a slow link the certificates. */
function connectAgain({ host = "", port }: { host?: string; port?: number }) {
  const [address, servername] = [`${host} ${port}`, isIP(host) ? undefined : host];
  const socket = connect({ host, port, servername, session: sessions.get(address) });
  socket.setMaxSendFragment(RECORD_BYTES);
  return socket.on("session", (session) => sessions.set(address, session));
}

/** The WebSocket that Node 20 lacks. */
export class NodeSocket extends WebSocket {
  constructor(url: string) {
    // One message to a task, as in a browser. Otherwise all that one read brought would be one block.
    const createConnection = /^wss/i.test(url) ? (connectAgain as never) : undefined;
    super(url, { allowSynchronousEvents: false, createConnection });
  }

  /** A polite close would keep the process alive for 30 s when the other end is out of reach. */
  override close(): void {
    super.close();
    this.terminate();
  }
}
