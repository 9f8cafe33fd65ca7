# A late edit gets no verdict if its job has moved hundreds of times

**Who found it.** The author of [the fix for scattered records](late-edits-are-located-all-at-once.md) named this remainder. An independent test of that fix, by a model, showed it. It was not played on release 0.4.

**How it showed.** A job moved 400 times, with zones 60 ms apart, while a tablet had an offline edit to it. The edit got no verdict, which breaks P3. The script is `lab/open/core/late-edit-never-finds-a-job-that-moved-hundreds-of-times.mjs`.

**The cause** was read in the code. `locate`, in `internal/shard/routing/locate.go`, keeps nothing between steps. So a record whose own way takes over 10 s to follow is never found.

**It is open.** The earlier fix helps a push with many records, but not one record with so long a way. The proposal is to keep each pursuit in the carrier from one step to the next. Nobody has tried it.
