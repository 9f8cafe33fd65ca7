# Once a backlog had one conflict in an array, its further overwrites were silent

**How it showed.** The laws of `model/lens/intent_test.go` found it. An old app's backlog replaced a colleague's caption, and later a second one. Only the first had a conflict, so to keep the lost side brought back only one caption.

**Cause.** A write that continued a cell which had already failed to merge was always taken for a repeat.

**Fix.** It is a repeat only if it loses nothing more than that cell did. In a long chain, a clash over one item also ended every claim on the array, so that a later loss of another item had no suspect. Claims on a keyed array now name their items.

**Test.** The story "each further loss has a conflict, and no other write does" in `spec/vectors/lenses/contests.yaml`, and `TestAClashOverOneItemLeavesTheClaimsOnOthers` in `model/lens/losers_test.go`.

**Cost.** One more fold to read such a conflict.

**Review.** With every continuing write taken for a repeat, the story fails. With claims that name no items, the Go test fails.
