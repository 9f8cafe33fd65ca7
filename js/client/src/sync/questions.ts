// Asking, on one connection, what has been erased in the spaces from which no feed would tell.

import { erasureQuestions } from "../store/erase.js";
import type { Rows } from "../store/rows.js";
import type { Erased } from "../wire/frames.js";
import type { Goals } from "./goals.js";
import { Visits } from "./visits.js";

export class Questions {
  readonly visits: Visits;
  hasAsked = false;
  /** The server owes an answer. */
  waiting = false;

  /** They are asked from the end. */
  private unasked: Erased[] = [];
  /** The one that has no answer yet, unless it is a visit's. */
  private open?: Erased;

  constructor(
    private readonly rows: Rows,
    user: string,
    private readonly goals: Goals,
    private readonly hasFeed: (space: string) => boolean,
  ) {
    this.visits = new Visits(rows, user);
  }

  get areAnswered(): boolean {
    return this.unasked.length === 0 && !this.open;
  }

  /** Reports whether this connection or an earlier one has answered each. */
  get haveHadAnswers(): boolean {
    return [...this.unasked, ...(this.open ? [this.open] : [])].every((each) =>
      this.goals.hasAnswer(each),
    );
  }

  /** Starts afresh. Those that an earlier connection has answered go last. */
  ask(): void {
    const { goals } = this;
    this.unasked = erasureQuestions(this.rows, this.hasFeed).sort(
      (a, b) => +goals.hasAnswer(b) - +goals.hasAnswer(a),
    );
    this.hasAsked = true;
    this.visits.renew();
  }

  /** A server takes one question at a time. */
  plan(): Erased[] {
    if (this.waiting) return [];
    this.open = this.unasked.pop();
    const question = this.open ?? this.visits.question(this.hasFeed);
    this.waiting = !!question;
    return question ? [question] : [];
  }

  hear(answer: Erased): void {
    if (this.open) this.goals.noteAnswer(this.open);
    this.waiting = false;
    this.open = undefined;
    this.visits.hear(answer);
  }
}
