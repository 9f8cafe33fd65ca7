// How a device copes with connections that barely outlast their handshake (P13). A token may be too
// long to leave room for anything else on such a connection. So the device sends its token once,
// and on the next connection sends a short ticket that stands for it. It may never have heard
// whether the token arrived, so it goes back to the token if the ticket brings no Welcome.

import { TICKET_BYTES, type DeviceFrame, type Hello } from "../wire/frames.js";

/** How little a connection brings, before it is lost with an answer owing, for the next to be brief. */
export const BRIEF_BYTES = 2 << 10;

export class Brevity {
  /** This and `ticket` are for the next connection. */
  brief = false;
  private ticket = false;
  /** The token that the ticket stands for. */
  private offered = "";

  /** Returns the frames that open a connection. */
  greeting(hello: Hello): DeviceFrame[] {
    if (!this.brief) return [hello];
    const { token } = hello;
    const ticket = (this.ticket &&= token === this.offered && token.length > TICKET_BYTES);
    this.offered = token;
    return [
      ticket ? { ...hello, token: token.slice(-TICKET_BYTES) } : hello,
      { kind: "brief", ticket },
    ];
  }

  /** Takes note of a connection that had opened. One that the server closed says nothing about the link. */
  ended(closed: boolean, welcomed: boolean, short: boolean): void {
    this.ticket = !closed && short && this.brief && (welcomed || !this.ticket);
    if (!closed) this.brief = short;
  }
}
