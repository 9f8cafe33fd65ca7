// While a device catches up or sends a backlog, each batch makes live queries lay the pending edits again. So they rest in between.

/** They rest for this many times as long as they last took. */
const REST = 9;

export class QueryPacer {
  private restsUntil = 0;
  private timer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly runQueries: () => void,
    /** Called when a rest ends during which the queries were not run. */
    private readonly onRested: () => void,
  ) {}

  run(mayRest = false): void {
    const start = performance.now();
    this.stop();
    if (mayRest && start < this.restsUntil) {
      this.timer = setTimeout(this.onRested, this.restsUntil - start);
      return;
    }
    this.runQueries();
    this.restsUntil = start + (REST + 1) * (performance.now() - start);
  }

  stop(): void {
    clearTimeout(this.timer);
  }
}
