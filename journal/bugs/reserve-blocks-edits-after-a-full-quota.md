# After a full quota had drained, edits were still refused

**How it showed.** It was found while testing the reserve in Chromium. Photos of 60 KB had filled the quota and had all been sent,
and no edit could be saved.

**Cause.** Chromium keeps values of up to 64 KiB among the rows, and frees their room only at some later compaction. So the
reserve did not fit again, though an edit would have.

**Fix.** A device that has nothing waiting to be sent makes do with a reserve of 128 KiB. Storing small parts as Blobs was tried,
and was worse: a Blob that has been read keeps its file until it is garbage collected.

**Test.** "photos that fill the quota are all sent, and edits can then be saved again" in
`js/client/test/engines/engines.test.ts`, in Chromium.

**Cost.** None.

**Review.** The test in Chromium now passes without this fix, since [compaction](drained-quota-refuses-edits.md) frees the room. "a device with
nothing to send makes do with a small reserve", in `js/client/test/storage/damage.test.ts`, is new and fails without it.
