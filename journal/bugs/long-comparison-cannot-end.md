# The long comparison of Go and TypeScript seemed to hang

**How it showed.** `make test-long` did not end with seed 7103, and was last seen in "crowded history 4". With the default seed it failed too, at its limit of 600 s.

**Cause.** Nothing hangs. That history takes 25 s in TypeScript and 35 s in Go, on a busy machine. Its 200 edits take 0.1 s, and its 1,351 reads 0.8 s. Nearly all the rest is 737 steps that each show both sides of all of an edit's conflicts in one version.
Each side folds a chain of dozens of racing writes again, and the longest such step took 0.5 s. A device does that only for a conflict whose sides the app asks for.
The run has 38 such histories, and over 1,000 others. The generator had gained several kinds since the limit was set, at 10 ms for each edit.

**Fix.** The test was wrong. A long run is now made of rounds, each as long as the run in `make test` and with its limit. That limit now counts the processor's time, since rounds passed it on an overloaded machine. A round that stalls is named, and can be run alone.

**Test.** "agrees with Go on random histories" in `js/client/test/lens-agreement.test.ts`.

**Cost.** `make test-long` takes about an hour of one processor. All of its 20 rounds then agreed, and the longest took 227 s of that.

**Review.** We checked that rounds leave out no history and repeat none. Two rounds that meet in the middle of a group of histories gave the same bytes as one run over both. We did not repeat the long run.
