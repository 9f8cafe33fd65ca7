# A test's abandoned client packed into its successor's storage

**How it showed.** `TestAMovingJobShowsOnceAndWithAllOfTheDevicesEdits` failed once on a busy machine: in seed 210, at step 72, the job lacked one of the device's edits.

**The cause.** The test was wrong. It relaunches by opening a new client on the same storage, and leaves the old one as it is. That one's timer fires 250 ms later, and commits pages and a head made from its old records.
A storage is for one client at a time, and a killed process has no timer. A story takes a few milliseconds, so only a pause in its midst let the timer fire before a later relaunch read the damage.

| What was made to pack, in 400 stories | Failures |
|---|---|
| The running client, at every step | 0 |
| The running client, at one step in ten | 0 |
| The abandoned clients, at one step in ten | 1: seed 210, step 72, with the same words. That step is a relaunch |

The timer of the catalog's entries was suspected too, but these stories have no entries.

**The fix.** The clients that `offline` opens for tests pack only when they are told to. The test now plays each story twice: with no packing, and with packing at every few steps, which it had never covered.
