# A corrected clock deleted a photo before it was attached

**How it showed.** The clock was a year behind when a photo was taken, and was put right before the form was saved. `uploaded()`
resolved, and the photo was nowhere.

**Cause.** The 90 days for which an unattached file is kept were measured by the clock. An upload that found no copy was taken for
done.

**Fix.** A file ages by one step for each day on which the device is used, however far the clock has moved. An upload that finds
its file nowhere fails with `not_arrived`, and is kept.

**Test.** "a photo that no edit has named outlasts any jump of the clock…" in `js/client/test/files.test.ts`.

**Cost.** A device that is seldom used keeps abandoned files for longer.

**Review.** With a file's age taken from the clock again, the test finds the photo gone.
