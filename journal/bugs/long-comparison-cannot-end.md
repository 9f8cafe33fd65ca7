# The long comparison of Go and TypeScript seemed to hang

**How it showed.** `make test-long` did not end with seed 7103, and was last seen in "crowded history 4". With the default seed it failed too, at its limit of 600 s.

**Cause.** Nothing hangs. That history takes 25 s in TypeScript and 35 s in Go, on a busy machine. Its 200 edits take 0.1 s, and its 1,351 reads 0.8 s. Nearly all the rest is 737 steps that each show both sides of all of an edit's conflicts in one version.
Each side folds a chain of dozens of racing writes again, and the longest such step took 0.5 s. A device does that only for a conflict whose sides the app asks for.
The run has 38 such histories, and over 1,000 others. The generator had gained several kinds since the limit was set, at 10 ms for each edit.

**Fix.** The test was wrong. A long run is now made of rounds, each as long as the run in `make test` and with its limit. That limit now counts the processor's time, since rounds passed it on an overloaded machine. A round that stalls is named, and can be run alone.

**Test.** "agrees with Go on random histories" in `js/client/test/lens-agreement.test.ts`.

**Cost.** `make test-long` takes about an hour of one processor. All of its 20 rounds then agreed, and the longest took 227 s of that.

**Review.** We checked that rounds leave out no history and repeat none. Two rounds that meet in the middle of a group of histories gave the same bytes as one run over both. We did not repeat the long run.

A later run, at `4ff934d9` and under a load of 100 to 190 on 32 cores, passed the limit in the round "from edit 6000", with 315.1 s. The message named "words 37", but that history takes 4 s, and was only where the count ran out.
Crowded histories 32 and 36 take three quarters of the round. In the first, TypeScript spends 0.3 s on the 200 edits, at most 22 ms on a read, and 85 s on 613 steps that show both sides of 2,231 conflicts.
That is 38 ms for a conflict, or about 14 reads of its record, and it does not grow as the record goes from 30 cells to 165. The longest step, of 2.3 s, is work that a device does only for the sides that an app asks for, and a server stops showing sides once an edit has cost too much.
So no history costs out of proportion, and we changed nothing. Under the same load the round then passed with 308 s, and the round "from edit 22500" failed with 319 s. Its crowded history 116 has the same pattern, at 14 ms for each of 4,156 conflicts. On so busy a machine the long run can therefore fail again.
