# A device with a part never finished on brief connections

**Found** by an independent test of scopes, by a model.

**How it showed.** 700 KB of new jobs waited for a tablet whose background task got 200 KB through each time. With the whole space it finished in four connections. With a part it had nothing after twenty.

**Cause.** Up to a mebibyte of changes went in one frame, even for a sliced pull, and a device stores only whole frames.

**Fix.** The separate bound on one change is gone. A change is no larger than a step of a download, which is 128 KiB, or 8 KiB if the pull is sliced. Anything larger goes as the rounds that can be resumed.

**Test.** `TestAReturnGainsOnConnectionsThatCarryOnlyAPartOfIt` in `internal/shard/scope`.

**Cost.** A return of between 128 KiB and a mebibyte takes a few frames and up to two answers, where it took one of each.
