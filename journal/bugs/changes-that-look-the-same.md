# Two different changes that a newer version cannot tell apart lost one in silence

**How it showed.** The laws of `model/lens/intent_test.go` found it. Two old apps changed one part of a field, to `done` and to `cancelled`, which the newest version reads as `closed`. The later won, and nobody was told.

**Cause.** The fold saw that both sides had made the same change to the newer slot, and counted the earlier one as kept.

**Fix.** It counts as kept only if that slot holds all of the later writer's change.

**Test.** The story "two changes that only look the same are a conflict" in `spec/vectors/lenses/contests.yaml`.

**Cost.** None.

**Review.** With the fix taken out of Go, the story fails. We tried nothing more.
