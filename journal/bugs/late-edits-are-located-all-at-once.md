# Late edits to scattered records never got a verdict

**Found** by two independent tests, by models, of the core under faults and of its leads. It was new in release 0.4.

**How it showed.** A tablet edited 400 jobs that had each been passed through four spaces, or 200 jobs that had gone to 200 spaces with zones 60 ms apart. None of its edits ever got a verdict. A destination whose shard was down also held up the edits before its own.

**Cause.** `makeItinerary` looked for the records of all of a push's late edits, one space after another, in one step. `locate` allowed 1,024 reads for all the records together, and the step had 10 s. Either failure kept nothing, so the next try began from nothing.

**Fix.** `locate` counts the hops of each record, and asks up to 64 spaces at a time, always those of the earliest records that it still lacks. Each search has a fifth of the step's time, and the itinerary covers what has been found by then. An edit that it does not reach gets a new itinerary, or is followed by itself. Detours are looked up together, and no new seat is fetched ahead after half of the step.

A search in strict breadth-first order was rejected: under a deadline it advances every record a little and finds none. A fixed budget in seconds was rejected too, since a caller with no deadline, such as the simulator, needs none.

**Tests.** `TestLateEditsAreDecidedHoweverManySpacesTheirRecordsHavePassed` and `TestALateEditDoesNotWaitForTheShardOfALaterOne` in `internal/shard/routing`.

**Cost.** None is known. One record that has passed so many spaces that following it alone takes over 10 s is still not found.

**Review.** An independent test of this fix, by a model, read the search, and ran three runs of load with moves, backlogs and faults on three nodes (26,591 edits). One passed. Two failed the checker over an open form whose removal of an item was needlessly listed as rejected, which release 0.4 does too. In one of those, at a load average of over 400, two backlogs also took over four minutes, so devices were compared while edits still arrived, and differed. That slowness was not traced. It showed what remains: an edit to a job that has passed through 400 spaces, with zones 60 ms apart, had no verdict in 70 s.
