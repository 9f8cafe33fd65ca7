# Go and Kotlin rounded a long integer

**Found by** an independent test of the product from outside, by a model.

**How it showed.** 1234567890123456789 in a `json` field was applied as 1234567890123456800. HTTP refuses it.

**Cause.** `value.Encode`, `client.Encode` and the port each made a float of it without a check.

**Fix.** All three refuse a number that would read back with other digits, by the test that HTTP uses.

**Test.** `TestAnIntegerThatWouldBeRoundedIsRefused` in `client/native/abi_test.go`.

**Cost.** None.

**Review.** An independent test, by a model, found that a query's bound is refused too, so a Kotlin query up to `Long.MAX_VALUE` now fails as `invalid`, where release 0.4 answered it. [That has been fixed](native-query-refuses-the-largest-long.md).
