# A colleague's word vanished from a text until the device's edits had their verdicts

**Found by** the third audit's probe of moving jobs, which CI did not run.

**How it showed.** Bo had seen Ana's word, and typed on. Another change arrived while two of his writes were pending, and her word left his screen, although nobody had removed it. The server had it throughout.

**Cause.** [An earlier fix](pending-write-hides-a-colleagues-part.md) merged a pending text with the present one if the two changes lay apart, and otherwise showed it as written. His first write fell back to that. His second, whose base had her word, then took the word for removed.

**Fix.** A pending text no longer changes with what arrives, as in release 0.2. A form's save notes the text that was on show, and shows its own change beside that if the two changes lie apart.

We first took the probe's oracle to be out of date, and it was right. We then had devices always merge with the present text. The probe passed, but 12 of 1,500 random histories broke the resolver's laws, against none before. So did 13 with the server's own merge on the device. A device cannot know the order in which two additions at one place will end, and a later removal that rests on the wrong order leaves the word in. Guessing that order only for forms still broke 3, so nothing is guessed.

**Test.** `js/client/test/pending-merges.test.ts`, `model/resolve/shown_test.go` and `lab/audit/second/probes/chase.test.js`.

**Cost.** A colleague's words that arrive under a pending write to the same text show only with its verdict.
