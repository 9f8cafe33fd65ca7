# A second create over HTTP put each caption on the wrong photo

**How it showed.** An office program created a job again, with one more photo in front. The captions, which its version cannot see, each moved to another photo.

**Cause.** An item with no id got one from its index.

**Fix.** The node asks whether the record exists, and if it does, matches the items by what they hold, as the SDK does. The Go client does the same. In a first create the ids come from the content too, so two creates that race cannot mix their items up.

**Test.** "a second create finds each item again" in `internal/edge/api/lower_test.go`.

**Cost.** A request that creates records with whole lists is decoded twice, and waits for one more read. The ids that a node gives to items are different.

**Review.** A second create reordered a list that had two equal items, and added one. A third left only one item. Each hidden field stayed with its item. The test fails without the fix.
