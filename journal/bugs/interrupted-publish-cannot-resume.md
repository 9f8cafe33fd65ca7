# An interrupted publish could not be finished, and the node never started again

**How it showed.** A new node was given a folder with a rolled-back version in it, and was killed between publishing that version
and rolling it back. It then refused the folder at every start, and the bad version stayed the newest.

**Cause.** A plan rolled back only what the same run had published.

**Fix.** The entry of a version that its plan will roll back is marked `replaced`. Any later plan may finish that rollback, unless
somebody has published a version on top of it in its own right.

**Test.** `TestAnInterruptedPlanIsFinishedUnlessSomebodyHasBuiltOnIt` and `TestRandomTrees` in
`model/schema/migration/random_test.go`.

**Cost.** A catalog entry has one more optional field.

**Review.** A folder that forks from before a version which was published in its own right is still refused. A folder was also published again after a rollback, which changed nothing.
