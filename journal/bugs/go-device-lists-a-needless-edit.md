# A Go device lists an edit that the check of ordinary use calls needless

**Who found it.** [An independent check of release 0.4](../independent-check-of-release-04.md#smaller-findings), by a model, once in 6,004 saves. Another model met it again while it replayed a season for another purpose.

**How it shows.** A Go or Kotlin device lists an edit as `invalid`, with "a save from this Base has changed the record". Season 70005.1 had six in each of two runs, and failed so in a third. That is 11.9 in 10,000 saves, against a limit of 10. The judge found no work lost. See [the script](../../lab/open/replays/go-device-lists-a-needless-edit.mjs).

**The cause, as far as it is known.** That reason is on the part of a save that `model/pending/resaves.go` withholds, if an earlier save from an equal Base has changed the same field. The judge can match such an edit to no save, and takes it for a rejected keep.
We read two of the three crews' histories. In each, the last save before the listing was from a stale form. So the device may be doing just what it should for two forms with one Base, and the judge may lack that rule. That was not checked against the forms' values.

**Why it is open.** It could not be repeated until the end of the work on this release, and neither the device nor the judge was changed.
