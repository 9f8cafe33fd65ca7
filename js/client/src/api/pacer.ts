// While a device catches up or sends a backlog, each batch makes live queries lay the pending edits again. So they rest in between.

/** They rest for this many times as long as they last took. */
const REST = 9;
/** And for at least so long, which is short beside the wait for a backlog. */
const MIN_REST_MS = 200;

export class QueryPacer {
  private restsUntil = 0;
  private isRested = false;
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly runQueries: () => void,
    /** Called when a rest ends during which the queries were not run. */
    private readonly onRested: () => void,
    /** Does in slices, before that, what would otherwise make them slow. */
    private readonly prepare?: () => Promise<void>,
  ) {}

  /** With `mayRest` they wait at least for a task of their own, since a batch has just had this one. */
  run(mayRest = false): void {
    const start = performance.now();
    if (mayRest && !this.isRested) {
      this.timer ??= setTimeout(() => this.wake(), Math.max(this.restsUntil - start, MIN_REST_MS));
      return;
    }
    this.stop();
    this.runQueries();
    this.restsUntil = start + (REST + 1) * (performance.now() - start);
  }

  stop(): void {
    clearTimeout(this.timer);
    this.timer = undefined;
    this.isRested = false;
  }

  private async wake(): Promise<void> {
    const { timer } = this;
    if (this.prepare) await this.prepare();
    if (this.timer !== timer) return;
    this.isRested = true;
    this.onRested();
  }
}
