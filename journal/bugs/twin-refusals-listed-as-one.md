# A deleter was told once of an edit that an HTTP request made several times

**How it showed.** A request had the same edit to a deleted job three times, as it would to add the same amount to a sum. The deleter's device listed one, so to keep that work added it once.

**Cause.** A device [knows such a conflict by its time and its work](two-refusals-listed-as-one.md), since a move renumbers an HTTP writer's edits.

**Fix.** Among the edits that a shard decides together, the refusal of each repeat is logged a millisecond later than the last. Two requests that write the very same in one millisecond count as one.

**Test.** `TestADeleterIsToldOfEachEditOfAnHTTPRequestThatItTurnsAway` in `client/client_test.go`.

**Cost.** Such a conflict shows a time that is a little late.

**Review.** The test fails without the fix. Sixty repeats in one request are all listed, and only once if the request is sent again. But requests in quick succession share times, over more than the one millisecond that is said above: see [the later fix](twin-refusals-of-two-requests.md).
