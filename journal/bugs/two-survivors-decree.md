# After `cluster destroyed`, two survivors could each take their own log for committed

**How it showed.** In the simulator, two nodes of five were destroyed. The last entry of their leader reached one survivor seconds late, while that survivor's earlier answer was still on its way to the other. Both gave away the lost votes, and applied different entries at one place.

**Cause.** Each took itself for the one with the best log, since a log could still grow after it had been reported.

**Fix.** Each voter first leaves the terms that a destroyed leader can have had. Logs are compared only once all have done so.

**Test.** The story `lab/sim/testdata/one_decree.txt`. From 4,000,000 on, the simulator's seeds also delay reports.

**Cost.** One more round trip after `cluster destroyed`, and one more flag in a report.

**Review.** The story fails if logs are compared before they are sealed. 300 further seeds with five to seven replicas and several destroyed disks passed.
