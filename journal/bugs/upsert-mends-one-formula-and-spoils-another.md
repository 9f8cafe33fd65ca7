# An upsert mended one formula's field, and spoiled another's

**Found by** an independent test of the later fixes.

**How it showed.** A file raised a job's budget, and gave a sub-job's budget and flag as they were. The last pass wrote the sub-job's budget back, which changed its flag. The import succeeded, with a record that differed from its row.

**Cause.** By reading, `mendExposed` left out the formulas that read what it wrote.

**Fix.** [It writes those too](upsert-leaves-a-second-formulas-value.md).

**Test.** `TestARowKeepsAValueWhoseFormulaReadsOneThatIsMended` in `internal/ops/cli/import_upsert_test.go`.
