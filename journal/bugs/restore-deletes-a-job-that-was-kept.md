# After a restore, a job that had been kept was deleted again

**Who found it.** A model's check of ordinary use saw it twice in 30,000 saves, and a check of that lead made it repeat.

**How it showed.** Ana added to a sum twice, and the office deleted the job without having seen either. She kept her side. After a restore she returned first. Her keep was held for good as `conflict_closed`, and the job stayed deleted.

**Cause.** The delete had first come between her additions, so there were two conflicts, and she had kept the first. When it came last it met only the second addition, and the first conflict never arose.

**Fix.** A returning keep of hidden work, whose own conflict has not arisen, settles an open one between the same delete and a later op of the same writer, which came before the keep. To keep any of those undeletes the record and ends them all, so the result is the same.

**A wrong guess.** The finder, and the first fix, blamed the conflict's digest. A test that was written from that guess passed, and the finder's script did not. The next try let any conflict over that delete stand in, and three seeds broke the law that a delete never hides work in silence.

**Test.** `TestAKeptJobIsKeptAgainIfItsDeleteReturnsLast` in `internal/ops/backup`.

**Cost.** None. A keep of a merged text whose sides have changed is still rejected, and offered again.
