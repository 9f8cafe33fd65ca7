# An erasure did not reach a tablet whose part a restore had denied

**Found by** an independent test of the fix to [the edits of a denied part](second-restore-loses-the-edits-of-a-denied-part.md), by a model. No release has it.

**How it showed.** Ana's job was erased while a restored cluster denied her part. Her tablet synced, and kept what she had written to the job. It even showed a job that she had made during the denial. That lasted until the rules were published and she had synced again.

**Cause.** The SDK keeps her applied edits across that denial, and no feed tells it of erasures meanwhile. It asked only about the records of rejected edits, edits that are set aside, and conflicts.

**Fix.** It also asks about the applied edits of a space of which it has no copy, as the Go client does.

**Tests.** "an erasure does not wait for the rules" in `js/client/test/dropped-history.test.ts`.

**Cost.** While a space has no copy and no feed, each sync reads its history and asks about those records. A stub has no values, and needs no question.
