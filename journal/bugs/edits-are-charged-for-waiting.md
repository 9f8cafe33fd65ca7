# Live edits wait for many seconds after a version is published or a leader changes

**Found by** reading the code, in search of the acks of 12 and 28 s that [a run on real machines](../national-fleet-on-real-machines.md) had seen with no fault.

**How it showed.** In a test, one small edit was charged 780 ms of work, of which nearly all was time that its space had stood back for other goroutines.

**Cause.** A new version or a new leader has every busy space read its tail again, at low priority. The edit that caused that was charged the time on the clock. A subject pays twice over for its work beyond a burst of 4 s. So if hundreds of spaces shared the cores for 18 s, one writer in each would wait another 28 s, on nodes that were idle by then. That fits the acks of 28 s around a publication, but is only reasoned: the run left nothing to check it against.

**Fix.** The time for which a space stands back is left out of the charge, as it already was for other work.

**Test.** `TestAnEditIsNotChargedForTheTimeThatItsSpaceStoodBack` in `internal/shard/decide`.

**Cost.** None.
