# A Kotlin or Swift query with the bound `Long.MAX_VALUE` fails as `invalid`

**Who found it.** An independent test of the fixes to the clients, by a model.

**How it showed.** The interface that Kotlin and Swift call refused a query whose bound was 9223372036854775807. Release 0.4 answered that query. The failure is an error that the app sees. No Kotlin app was run, and no script was kept.

**The cause** is [the fix for long integers](go-rounds-a-long-integer.md). These clients now refuse an integer that a number would round, and that includes the bounds of a query.

**Fix.** Only requests that write are checked. A query stores nothing, and no stored integer lies between such a bound and its nearest number.

**Test.** `TestAQueryTakesTheLargestIntegersAsBounds` in [abi_test.go](../../client/native/abi_test.go).

**Cost.** None.
