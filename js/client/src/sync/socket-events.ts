/** The listeners of a socket. React Native has no EventTarget. */
export class SocketEvents {
  binaryType = "arraybuffer";
  private readonly listeners: [string, (event: { data: unknown }) => void][] = [];

  addEventListener(type: string, listener: (event: { data: unknown }) => void): void {
    this.listeners.push([type, listener]);
  }

  protected emit(type: string, data?: unknown): void {
    for (const [wanted, listener] of this.listeners) if (wanted === type) listener({ data });
  }
}
