# Kotlin hung after one answer did not fit the heap

**Found by** an independent test of the product from outside, by a model.

**How it showed.** `readFile` of a large video failed as `closed`. The next `create` was made and never returned, nor did `close`.

**Cause.** The thread that reads events died of `OutOfMemoryError`, and left the port open with no reader.

**Fix.** The thread closes the port and drains it. Every call then fails as `internal`, and the file can be opened again. To fail only the one call would need
the id of a line that could not be read.

**Test.** The story `large-answer` in `lab/native/kotlin/stories/Api.kt`.

**Cost.** None.
