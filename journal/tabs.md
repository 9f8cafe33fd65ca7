# Several tabs, on several versions

**The problem.** After a release, a browser has tabs on the old app and on the new, over one IndexedDB. They
must share one queue, or a device's edits lose their order. Any of them can die at any moment, and the old
version may be retired while its tab holds the connection.

## Options

These were reasoned about; only the last was built.

- **A SharedWorker, or a leader tab, owns the storage, and the others call it.** A worker is tied to one
  script URL, so two releases get two workers. A leader has to answer for every write, so when it dies
  mid-call the caller cannot tell whether its edit was saved, and needs an exactly-once protocol of its own.
- **Each tab has its own queue.** A closed tab's edits need adopting, and two tabs' edits have no order.
- **Every tab writes to the storage, and one holds the connection.** Chosen.

A commit names the revision that it read, so safety does not depend on locks or messages. They only make it
fast: a tab broadcasts the rows that it wrote, and the others apply them as if they were their own. If a tab
dies between its commit and its broadcast, the next writer finds the revision ahead, waits 250 ms for word,
and reads everything again. The same check makes two processes on one SQLite file safe, with no more code.

Rows are in no version's shape, so the leader never translates for a follower, and need not know its version.
Tabs send each other only whole states: "I want these spaces, and barrier 3", and "the connection stands like
this". A new leader needs nothing from the old one.

## A leader that is refused

Only Hello carries the app's version. A tab that gets `held`, `upgrade_required` or `needs_auth` gives up the
lock while it waits, and the next tab connects as itself. After `busy` or a lost connection it keeps the lock,
so that five tabs do not make five times the attempts. Each tab works out its own status from the shared
catalog, so one can show `upgrade-required` while another shows `synced`.

A retired tab's edits go up through the newer tab. That is what would happen to them after an upgrade anyway.
An edit from a tab whose version is not yet published holds the whole queue, as order demands.

## What was run

`tabs.test.ts` runs these cases over the memory storage. Once, by hand, the packed packages ran in a new Vite
app in Chromium, against three nodes, on a busy shared machine:

- Three tabs, on versions 1, 5 and 5, opened one socket between them, and agreed on 800 records.
- An awaited create took 7 ms from one tab, and 10 to 14 ms with all three writing at once.
- Version 1 was retired under the leader. A version 5 tab took over, and an edit made in the retired tab was applied.
- That tab was closed while both it and the third were writing. The third took over, and ended with the server's 1,117 records.

## A tab that is suspended

It keeps its locks. A tab that waits for the connection asks its holder for a report every 2 s, and after three
go unanswered it counts a takeover in the store. The count is part of the lock's name, so all tabs move to a new
lock, and the sleeper gives up its socket when it wakes. Web Locks can be stolen, but that would need more of
every storage. A tab waits a second for the lock on writing, and then does without it. Neither can do harm, since
nothing that is written depends on a lock. Both are tested over the memory storage only. A tab frozen inside an
IndexedDB transaction is for the browser to end. Safari and Firefox have not been run.

## A rejection that a tab never saw

A tab that missed both an edit's rejection and its dismissal saw only that the edit had left the queue, and called
it applied. Now the store keeps the verdicts of the last 1,000 dismissals. A tab that reads the storage again, and
finds that some were forgotten meanwhile, leaves unsettled the `verdict` of an edit that has gone without a trace.
