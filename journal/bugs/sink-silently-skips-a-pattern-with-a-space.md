# The sink silently skipped a pattern that began with a space

**Found by** an independent test of the back office.

**How it showed.** `--spaces 'north:*, south:*'` copied nothing of south, and said that it was up to date.

**Cause.** The feed of edits checked its patterns, and the feed of records did not.

**Fix.** Both refuse a pattern that can match no space.

**Test.** [`TestTheFeedRefusesAPatternThatCanMatchNoSpace`](../../internal/edge/api/feed_cursor_test.go).

**Cost.** A sink that was started with such a pattern now stops. Its corrected patterns need new tables.
