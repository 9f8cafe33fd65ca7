# A change of `--twins` doubled the records of an unchanged file

**Found by** an independent test of the fixes to the operator's tools.

**How it showed.** A file with no ids was imported with `--twins same`. Without the flag its rows were then all bad. With `--twins new`, which the message offered, every record was doubled.

**Cause.** The two choices make different ids, and a run did not look for the other's.

**Fix.** [Every run also asks for the id that `--twins same` makes](ignored-column-doubles-imported-records.md).

**Test.** `TestNoChoiceAboutTwinsDoublesAnUnchangedFile` in `internal/ops/cli/import_again_test.go`.
