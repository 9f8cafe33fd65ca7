# Removing a tag dropped a colleague's unseen addition of it

**How it showed.** Bo added a tag in an edit that was rejected, and removed it again. Ana's own addition of that tag went, and nobody was told. So did a tag that had been removed and then added anew, when Bo, who had seen neither, removed it.

**Cause.** A merge compared three values. It could not tell the member that Bo had seen from the one that the set now had.

**Fix.** Every addition to a set gives its author [a share](late-undo-removes-addition.md) in the member. To remove that without having seen the share is a conflict, and `keep` puts it back.

**Test.** `TestToTakeBackARejectedAdditionIsAConflictWithAColleagues` in `model/lens/merging_test.go`, the story "a member is removed by somebody who has not seen its last addition" in `spec/vectors/lenses/contests.yaml`, and law 3 of `model/lens/intent_rules_test.go`.

**Cost.** A set keeps a stamp and a second copy of the members for each edit whose additions it still has, up to 256 edits and 16 KiB. One who removes a member while further behind than that gets a needless conflict.

**Review.** With no share for a lone addition, the test and the vectors fail. We tried the same with [words, and with members that a lens respells](rejected-words-taken-back.md), which are fixed but for [one case](respelled-member-put-back.md).
