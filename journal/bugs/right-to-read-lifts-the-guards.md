# A right to read the new space let a late edit past the guards

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A technician had `write_part` on a depot and `read` on the office. Once jobs had moved to the office, her late edits set a hidden price there, and added to a job that she had never held.

**The cause.** The guards were lifted for a late edit if its token could read all of the space that decided it. The claim that travels with an edit did not tell reading from writing.

**The fix.** They are lifted only if the token could also have sent the edit straight to that space. A second claim lists where it may send edits. A third list in the first claim would not do, since a leader of 0.4 lifts every guard if that has not exactly two.

**What it costs.** A token that has a part and any `read` grant sends its patterns twice. An edit that came through a node of 0.4 lacks the claim, and is judged as before.

**The test** is `TestARightToReadTheNewSpaceLiftsNoGuard`.

**Review.** A model played honest late edits, creates and deletes by tokens that hold a part of one space and may read the next, also beside nodes of 0.4. None was refused.
