# Edits to an erased record stopped every new device from downloading the space

**How it showed.** After 72 edits that each named 14,000 files, the last step of a download was larger than a device accepts.

**Cause.** Every hash was announced as erased for good, and one frame repeated all of a space's erasures.

**Fix.** A late edit's file is announced only if it has been offered to the space. Otherwise it only gets a row that refuses its upload. A download
tells of erasures in steps of 8,192 ops.

**Test.** `TestALateEditErasesOnlyTheFilesThatAreItsOwn` and `TestAnErasureOfVeryManyFilesGoesInStepsAndSoDoesTheNextDownload` in
`internal/shard/space/erase_files_test.go`.

**Cost.** A resume token may have two more numbers.

**Review.** The Go client had no test of erasures that are told in several steps. `TestADownloadThatTellsOfErasuresInSeveralStepsForgetsTheFirstToo` in
`client/erase_test.go` now is one, and passes.
