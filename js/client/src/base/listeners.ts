// Calls the app back when something that it watches has changed.

export class Listeners {
  private readonly checks = new Set<() => void>();
  private notifying = false;
  private again = false;

  constructor(readonly onError: (error: unknown) => void = console.error) {}

  /** Calls the listener now, and whenever `read` returns something else. Returns a way to stop. */
  watch<T>(read: () => T, listener: (value: T) => void, onStop?: () => void): () => void {
    let last: T;
    const check = () => {
      const value = read();
      if (value !== last) listener((last = value));
    };
    const stop = () => {
      this.checks.delete(check);
      onStop?.();
    };
    try {
      last = read();
      this.checks.add(check);
      listener(last);
    } catch (error) {
      stop();
      throw error;
    }
    return stop;
  }

  /** A listener may make an edit. The others then hear of it once this round is over. */
  notify(): void {
    this.again = true;
    if (this.notifying) return;
    this.notifying = true;
    while (this.again) {
      this.again = false;
      for (const check of this.checks) {
        try {
          check();
        } catch (error) {
          queueMicrotask(() => this.onError(error));
        }
      }
    }
    this.notifying = false;
  }

  clear(): void {
    this.checks.clear();
  }
}
