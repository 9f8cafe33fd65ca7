# One edit of 60 KB froze a crewmate's app for 48 seconds

**How it showed.** An edit set the city of one record 4,096 times, over an address that Ana had written. Her device blocked while it stored the conflicts.

**Cause.** All had one key, and the device searched from the start for a free one each time, with keys that grew longer.

**Fix.** The search goes on from where it stopped, and keys are numbered. Of the conflicts that one edit is sure to have with one write, only the last is kept.

**Test.** "an edit that overwrites one value again and again leaves one conflict" in `js/client/test/chains.test.ts`.

**Cost.** None.

**Review.** The test fails if every conflict is kept. Nothing else was tried.
