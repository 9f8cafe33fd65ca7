# An erasure that named more than about 129,000 files never began

**How it showed.** A field with 135,000 photos was erased, and its values stayed in the log for ever.

**Cause.** One command carried every hash, and was larger than a proposal may be.

**Fix.** The files are added 32,768 at a time, to rows of their own. They are announced and deleted in rounds of 4,096.

**Test.** `TestAnErasureOfVeryManyFilesGoesInStepsAndSoDoesTheNextDownload` in `internal/shard/space/erase_files_test.go`.

**Cost.** Each round reads the space once more.

**Review.** The same was tried with 300,000 records in place of files. That was [a bug of its own](erasure-of-many-children-crawls.md), and is fixed.
