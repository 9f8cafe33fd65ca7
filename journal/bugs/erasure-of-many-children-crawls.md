# The erasure of a record with very many children took ever longer, and held up its shard

**How it showed.** A record had 300,000 children by a cascading reference. After three minutes the log still had their values. With ids of 250 bytes, another
group on the shard waited for 10 s. The time grew with the square of the number of children.

**Cause.** The whole space was searched again for each 4,096 records. All of them were kept in one row, which each step rewrote and each plan sent whole, and were
announced by one command.

**Fix.** An erasure goes in rounds of 32,768 records, and one search serves a whole round. Between rounds it keeps only the records that can have children.
Both cases now take under a minute, and the other group's longest wait was 0.5 s with the long ids, on a busy machine.

**Test.** `TestAnErasureOfVeryManyChildrenGoesInRounds` in `internal/shard/routing/erase_test.go`, and
`TestALateAnnouncementDoesNotEndAnErasureBetweenItsRounds` in `internal/shard/space/erase_test.go`.

**Cost.** The command that announces an erasure has one more field. Records of a collection that can itself have children, such as folders, needed [another fix](erasure-of-many-folders-crawls.md), which also made rounds smaller.

**Review.** With rounds of any size, the test fails. [A later entry](erasure-of-many-folders-crawls.md) has measurements.
