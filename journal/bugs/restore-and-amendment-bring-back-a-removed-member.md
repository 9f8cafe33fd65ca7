# A restore and an amendment bring back a removed member

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Under a wrong lens Cy removed 200 from [100, 200, 300], and Bo then removed 300. After the amendment the set was [10]. After a restore in which Bo returned first it was [10, 30], with no conflict.

**Cause.** A write is corrected by finding its base among the field's past states. Bo's base had never been one in the order of arrival. The replay in turn did pass through it, but corrected nothing, and closed his doubt.

**Fix.** A replay keeps its states, and corrects such a write against them. It leaves open the doubt of a write that it cannot place either. A correction that is found so is not logged, so the later returning writes to that field are [replayed too](../replays-after-disorder.md).

**Test.** `TestChangesUnderAWrongLensKeepTheirMeaningInAnyOrderOfReturn` in `model/resolve`.

**Cost.** Once a write to an amended field has returned out of turn, each further one from before the restore reads the record's history, and replays up to 128 writes.
