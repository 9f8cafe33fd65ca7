// Asking, on one connection, what has been erased in the spaces from which no feed would tell.

import { erasureQuestions } from "../store/erase.js";
import type { Rows } from "../store/rows.js";
import { MAX_QUESTIONS, type DeviceFrame, type Erased } from "../wire/frames.js";
import type { Goals } from "./goals.js";
import { Visits } from "./visits.js";

export class Questions {
  readonly visits: Visits;
  hasAsked = false;

  /** They are asked from the end. */
  private unasked: Erased[] = [];
  /** By id, those that have no answer yet. A visit's has no records. */
  private readonly open = new Map<number, Erased>();
  private lastId = 0;

  /** `together` says that they go in one frame, which a node of an earlier release ignores. Otherwise they go one at a time. */
  constructor(
    private readonly rows: Rows,
    user: string,
    private readonly goals: Goals,
    private readonly hasFeed: (space: string) => boolean,
    private together: boolean,
  ) {
    this.visits = new Visits(rows, user);
  }

  /** Reports whether the server owes an answer. */
  get waiting(): boolean {
    return this.open.size > 0;
  }

  get areAnswered(): boolean {
    return this.unanswered.length === 0;
  }

  /** Reports whether this connection or an earlier one has answered each. */
  get haveHadAnswers(): boolean {
    return this.unanswered.every((each) => this.goals.hasAnswer(each));
  }

  private get unanswered(): Erased[] {
    return [...this.unasked, ...this.open.values()].filter(({ records }) => records.length > 0);
  }

  /** Starts afresh. Those that an earlier connection has answered go last. */
  ask(): void {
    const { goals } = this;
    this.unasked = erasureQuestions(this.rows, this.hasFeed).sort(
      (a, b) => +goals.hasAnswer(b) - +goals.hasAnswer(a),
    );
    this.hasAsked = true;
    this.visits.complete();
  }

  /** Has the visits' questions go beside a barrier, and not a round trip after it. */
  accompanyBarrier(): DeviceFrame[] {
    this.visits.renew();
    if (!this.together) return [];
    this.visits.complete();
    return this.plan();
  }

  /** Follows a Welcome from a node that takes one question at a time. */
  askSingly(): void {
    if (!this.together) return;
    this.together = false;
    this.open.clear();
    this.visits.renew();
  }

  plan(): DeviceFrame[] {
    const questions: Erased[] = [];
    while (this.open.size < (this.together ? MAX_QUESTIONS : 1)) {
      const question = this.unasked.pop() ?? this.visits.question(this.hasFeed);
      if (!question) break;
      this.open.set(++this.lastId, question);
      questions.push({ ...question, id: this.lastId });
    }
    return this.together && questions.length > 0 ? [{ kind: "questions", questions }] : questions;
  }

  hear(answer: Erased): void {
    const question = this.open.get(answer.id);
    if (question?.records.length) this.goals.noteAnswer(question);
    this.open.delete(answer.id);
    this.visits.hear(answer);
  }
}
