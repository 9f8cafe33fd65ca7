# One flipped bit made a device download a space for ever

**How it showed.** The device showed 391 of 1,500 records, and never synced.

**Cause.** The damaged old chunk was counted against the download that was to replace it, so each download was thrown away.

**Fix.** A download reports damage only in the chunks that are part of it.

**Test.** "a chunk whose header is damaged does not spoil the download that replaces it" in
`js/client/test/storage/damage.test.ts`.

**Cost.** None.

**Review.** If a download reports damage in every chunk, the test never ends.
