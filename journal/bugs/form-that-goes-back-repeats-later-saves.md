# A form that went back after a rejection repeated its later saves

**Found by** an independent test of the SDK, by a model.

**How it showed.** A form went back to the `shown` of a rejected save, as the guide says. It then repeated a later save, which had been applied.

**Cause.** The chain of notes ended at a rejected one. When that was mended, the story still failed most of the time: the SDK's history is in the order of
decisions, and the later save's echo can come before the earlier one's rejection.

**Fix.** The chain goes through rejected saves, and notes are sorted by when they were made. A Go device that forgets a rejected link in such a chain counts its
writer as one whose notes are missing. See [the one memory of saves](../one-memory-of-saves.md).

**Test.** The stories "a form that goes back after a rejection" in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** None.
