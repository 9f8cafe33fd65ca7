// What the judge counts.

import type { Topic } from "../history.ts";

/** None of these may ever happen. */
export const ERRORS = {
  loss: "silent losses",
  "wrong-item": "changes on the wrong item",
  double: "doubles",
  "rejected-effect": "effects of rejected edits",
  untold: "losers who were not told",
  keep: "conflicts whose keep does not bring the work back",
};

/** These lose nothing, but a product that disputed or rejected everything would be useless. */
export const NUISANCES = {
  "needless-conflict": "needless conflicts",
  "needless-rejection": "needless rejections",
};

/** No product can know which item a copy with no key meant. These are the doubts that it reported. */
export const GUESSES = {
  "wrong-guess": "wrong guesses that were conflicts",
  "guess-conflict": "conflicts that only a guess explains",
};

/** No product can know whether a removal is a cut. These are the conflicts that only that explains, and most were not needed. */
export const REMOVALS = {
  "blind-removal": "conflicts over a photo that its remover cannot see",
};

export const NUISANCES_ALLOWED_PER_10_000 = 10;

export type Kind = keyof (typeof ERRORS & typeof NUISANCES & typeof GUESSES & typeof REMOVALS);

export interface Finding {
  kind: Kind;
  /** The step of the sync that showed it. */
  step: number;
  job: string;
  topic?: Topic;
  /** The items that it is about, if any. */
  items: string[];
  /** The user whose own saves alone explain it, if there is one. */
  user?: string;
  expected: string;
  read: string;
}

/** How much happened, so that a run in which nothing collided does not pass for a good one. */
export interface Activity {
  saves: number;
  syncs: number;
  rejections: number;
  retries: number;
  conflicts: number;
  /** Lost work that a `keep` brought back. */
  recovered: number;
}

export const noActivity = (): Activity => ({
  saves: 0,
  syncs: 0,
  rejections: 0,
  retries: 0,
  conflicts: 0,
  recovered: 0,
});
