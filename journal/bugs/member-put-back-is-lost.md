# A member that was put back into a set was missing, in silence

**How it showed.** Offline, Ana removed the hazard "gas" and added it again. Bo, on another version, had removed it. Her last edit was acknowledged, and the hazard was gone. With one version it stays.

**Cause.** Her two writes were joined into one cell, which changed nothing.

**Fix.** A write to a set is joined with its author's last only if it merely removes members, or takes nothing back.

**Test.** The story "a member that is put back stays" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play. `TestEveryMergingEditDoesWhatItsAuthorMeant` in `model/lens/intent_rules_test.go` found it.

**Cost.** One more cell for each such change of mind.

**Review.** With the rule for sets taken out of Go, the vector fails. A text had [the same fault](word-written-again-is-lost.md) after a rejected edit, which is fixed.
