# A review of the clients

**Problem.** The last changes to both clients before release 0.4 had had no second reader: weaves, [a quicker return](a-flat-return.md), and less memory in the Go client. We tried to make each lose or misread something.

**Result.** No edit was lost or misread. We found five faults, and two of a return's gains were taken back.

## The faults

**`checkRules` threw during a render.** A resting live query can list a record that has gone, and the example app asked the rules about it. It now returns an objection with the code `record_missing` or `record_deleted`, and the app has no workaround.
Shorter rests would only have made the crash rarer. To run the queries whenever a record goes would have cost bytes of the core, and they also wait for the indexer. Other errors still throw, since they are the app's mistakes.

**A rest of 500 ms broke a promise.** The reference says that live queries show changes a few times a second during a long sync, and they ran less than twice. It is 200 ms again. The gain at 500 ms was never timed by itself, and at 2 s it was 6%.

**One dropped timer stalled every database in a process.** The indexer and a rested query had joined the chain of paused work, which all databases share. A test that ended with such a turn on a fake timer left the chain stuck, and the next test's database never closed.
The shorter rest showed it in `pushing.test.ts`, and an app's own tests could have met it too. Both now wait for a task outside the chain. Work that pauses after a slice still uses it, as it did before.

**A catch-up that put off compaction could fill the disk for good.** We stored 10,000 records of 600 bytes, limited SQLite's pages, and made 30,000 random replacements through the store. A failed commit was tried again at half the size, as a connection does.

| Compaction | Twice the records' room | 2.3 times |
|---|---|---|
| At half of a chunk's records, as before | Done, with no failed commit | Done |
| At a quarter, during a catch-up | **Stuck after 10,178,** where even one record found no room | Done |
| At a quarter until a commit fails, and then at half | Done, with 5 failed commits | Done |

The third would have kept the gain, which was 7% of the largest return. But the disk fills first, and a device that then lost its link would have less room for its user's edits, since only a write of records compacts (reasoned). So we removed the rule.
It is in the commit "Take less of the app's thread in a tablet's return". Its test gave way to one of a disk with twice the room.

**A file that was cut short could clear a Go app's memory.** On Linux the client tells the system to drop bbolt's map, for as many bytes as the file's header claims. But bbolt maps only as much as the file's length calls for, and opens a short file if its live pages are near the front.
With a header of 16 MB and a file of 2 MB, the call ran on into the next mappings, and filled them with zeros. A launch already made that call, and now each commit does too. Such a file's map is no longer dropped.

## What held

| Change | How it was checked |
|---|---|
| Weaves in the SDK | 2,400 edits to three spaces in turn, of which 25 were rejected and some had 30 KB, over 16 short connections and four relaunches on SQLite. Against a node of 0.4 and one of 0.3, two devices ended with the expected records, and no conflict |
| Weaves in the Go client, and one commit for a push's verdicts | Read, and the package's tests were run. We played no kill. A push's outcomes now fail together as one run's did |
| Unread edits, outlines and marks | Read against the old code. Every read that lays an edit still sorts its record's ops before it returns |
| Fractions that stay encoded | Read. Installing the log looks at no value, and a conflict's values are decoded |
| Giving memory back, lone surrogates, `origins`, `withRoomFor`, and a refused device's reports | Read |

**A wrong guess** was that the example app's tests of drafts hang. Each starts a cluster and a browser, and took 10 to 17 s on a busy machine, so the sixteen passed in 223 s. The usual reporter prints nothing until the file ends.
