# A device could make a shard log a number that nobody can read

**How it showed.** A device pushed under the launch of held edits, and skipped to its last numbers. Its held edits were then applied under 2^53, and
every replica took its log for corrupt.

**Cause.** The gateway let a device use that launch, and the shard numbered held edits with no bound.

**Fix.** The gateway refuses the launch, and nothing draws it at random. The shard decides no run whose numbers would pass the limit.

**Test.** `TestNoEditGetsANumberThatCannotBeReadBack` in `internal/shard/space/hostile_test.go`, and the case "the launch of held edits" in
`internal/edge/gateway/gateway_test.go`.

**Cost.** A launch is now from 1 to 2^53 - 2.

**Review.** Each test fails with its own half of the fix taken out. The original case passes. Twenty more seeds of the search of hostile sequences, each at two
sizes, found nothing.
