# The example showed a conflict's withheld values as null

**Found by** a test of the example app in Chromium, by a model.

**How it showed.** After a job had been reassigned, a card read "location = null (v3) replaced location = null (v1)". Nobody had written null.

**Cause.** The card ignored that both sides were `omitted`.

**Fix.** It says in words that the values are not shown. It still lacks the user's own value, which the SDK's notice does not carry.

**Test.** "a conflict over a job that has left" in `examples/test/cards.test.ts`.

**Cost.** None.
