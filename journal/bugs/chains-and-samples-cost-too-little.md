# Edits deep in a chain of folders, and samples of a migration check, were charged too little

**How it showed.** An edit of 4,096 ops on folders that were 64 deep took 130 to 190 ms, and the same on top folders 35 to 50 ms. Both were charged
about 50 ms. By reading, a sample of a check kept up to 16 shards busy at once, and was charged for one.

**Cause.** An op had one price, however many ancestors it had to look at. A check was charged for the time that its request took.

**Fix.** An op on a collection whose records can have any number of ancestors costs four times as much. Each shard says how long its part of a sample
took, and the asker is charged for that.

**Test.** `TestAnOpThatMayFollowAChainOfReferencesCostsMore` in `internal/shard/routing/carriers_test.go`, and
`TestASampleIsChargedForTheTimeOfEveryShard` in `internal/edge/api/check_test.go`.

**Cost.** One subject can make fewer such edits in a second, however shallow its folders are. The answer to a dry run between nodes has one more
optional field.

**Review.** Each test fails with its charge taken out. The prices were not measured again.
