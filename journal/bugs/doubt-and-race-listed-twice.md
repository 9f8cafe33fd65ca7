# The server lists a write twice if it is both in doubt and in a race

**How it showed.** An old app corrected a part's serial number, while a new app changed that part unseen. The server listed two conflicts between those edits, and each device one. A review of [corrected keys](corrected-key-drops-hidden-fields.md) found it. No value is lost.

**Cause.** Such a write stores an overwrite and a doubt, since either may turn out to be hidden. The SDK takes them for one.

That hid a worse bug. The SDK kept only the overwrite, so if the race merged, as it does in a list, neither device was told of the doubt. The Go client listed both.

**Fix.** The SDK stores both. It, the Go client and the server's list show only the first of those that are not hidden, if they are between the same two writes and have the same values.

**Test.** "a doubt about … is told once" in `js/client/test/doubts.test.ts`, and `TestAWriteThatIsInDoubtAndInARaceIsOneConflict` in `client/covered_test.go`.

**Cost.** A device stores one more row for such a write.

**Review.** On a real node, for an array and for a list, we relaunched the device, dismissed the conflict or kept either side, and relaunched it again. The second row never showed, and each side was kept as asked. We found nothing.
