# A late edit gets no verdict if its job has moved hundreds of times

**Who found it.** The author of [the fix for scattered records](late-edits-are-located-all-at-once.md) named this remainder. An independent test of that fix, by a model, showed it. It was not played on release 0.4.

**How it showed.** A job moved 400 times, with zones 60 ms apart, while a tablet had an offline edit to it. The edit got no verdict, which breaks P3.

**Cause.** `locate`, in `internal/shard/routing/locate.go`, kept nothing between steps. So a record whose own way takes over 10 s to follow was never found, and neither was one that had passed through over 1,024 spaces.

**Fix.** A node remembers each route of 16 spaces or more that it has followed, or has begun to. The next search asks those spaces 64 at a time, and goes on from where the last stopped. The finder's edit then had its verdict after 52 s, on a busy machine.

The first proposal was to keep each pursuit in its carrier. That would have helped only a device's push, and each later push would have walked the whole way again. To keep the answers themselves was rejected too, since a cut-off that came between two searches would be missed.

**Test.** `TestASearchAsksAtOnceAllThatTheLastHadTimeForAndGoesOnFromThere` in `internal/shard/routing`.

**Cost.** A node keeps up to 131,072 steps of routes, which is about 15 MB. The first search at each node still takes a round trip for each move.
