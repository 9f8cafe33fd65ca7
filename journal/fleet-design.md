# A load generator that checks every edit

> **Partly replaced** in the second core. The load stands, but a run is now judged in another way: see [the fleet's judge](fleet-judge.md).

The storm has 180,000 sockets, about 500,000 edits a second going out and ten times that coming back. The generators have about 60 cores. They should not need to talk to each other, and their reports should stay under 64 MiB. Every run must be
checked all the same. All figures here are from one 32-core machine that others were using (load 19 to 47), over
loopback. Nothing below was run at full size.

## Checking

| Option | Cost | |
|---|---|---|
| Record everything, and check afterwards | Measured: 13 spaces, with 24,500 records and 58,000 edits, made 45 MB after zstd. At that rate 90 million records are over 100 GB | Kept for a sample |
| A rolling digest of each follower's feed | Reasoned: 8 bytes a follower, but it shows only that followers agree, not that they got what was sent. A snapshot breaks the chain, and 5 devices took one in the first small storm | Not built |
| A ledger for each space, with a digest for each position and each sent edit | 24 bytes an edit; 65 ns and no allocation for each edit received, decoding included | Chosen |

A ledger works only if one process has every writer and follower of its space. So workers take whole depots, and
a roaming device visits another depot of the same worker. Groups are hashed to shards, so the server cannot tell.

Every edit takes one position, rejected or not. So the growth of a log must equal the number of verdicts, which
catches a lost or repeated edit even where every follower took a snapshot. `ledger_test.go` tells the ledger 16
lies, and each is caught.

The first run on an unfamiliar schema failed P12, and the fault was the history checker's. It knew inspected
records by id alone, and the generator uses the same ids in every collection. The checker now knows them by table
and id. The workload was left as it was.

## Using the same records again

Loading 90 million records takes minutes, so runs share them. That raised two problems.

- *How far did loading get?* A marker in each space, or a file on each worker, could be out of step with the data.
  Instead the loader is always the first writer, with the same launch, so the length of the log is the answer.
  A load that was killed wrote its other 174,590 records when started again. Once more took 81 ms for 186 spaces.
- *Deletes add up.* By arithmetic each storm deletes 0.3% of the records, so later runs would be rejected more
  and more, for deletes that they never saw. A run now restores what it deleted. After a run that was killed,
  the next met 574 rejections that it could not explain, looked the records up, and found them deleted.

## What the generator costs

| Run | Sockets | Edits out, in, a second | Cores | Lag at p99 |
|---|---|---|---|---|
| The storm at scale 0.01, 32 threads | 1,800 | 5,100; 67,000 | 0.54 | 1.3 ms |
| A twelfth of the storm's rate for 20 s, 4 threads | 15,000 | 43,000; 560,000 | 1.2 | 4.4 ms |

The first row suggested 54 cores at full size, too near the limit. That was a wrong guess: 38% of its profile was
the Go scheduler putting idle threads to sleep and waking them. At a real worker's density the same code needs 1.2
cores, or about 15 in all, before a real network's share. Over that whole run, loading and checking included, system calls are a fifth of the profile, and the
ledger's checks of what is received 4%. So there are still two goroutines a device, and no event loop of our own: the
simulated devices run the client's own session code, which is worth more than the cores.

The second run held 1.2 GiB with crews of 500 records. With full-size replicas and backlogs we expect about 3 GiB
live for each of 12 workers, which is reasoned and not measured. Making an edit takes 440 ns, and a record of the
first load 2.3 µs.

Text is drawn from 8,192 made-up words, so that compression cannot flatter the server. On 10 KB, zstd shrinks it 2.09
times, and English prose 2.17 times.

## Memory, and the cost of following

The 15-minute storm gives each of 12 generators 36 million edits, and it ran generators of 16 GB out of memory. We took a heap
profile of 6% of one generator's share, just before the timed phase. The other columns are multiplied up from that.

| What | At 6% | One generator | Now |
|---|---|---|---|
| The bodies of backlogs | 219 MB | 3.6 GB | In a temporary file, until the device returns |
| Their queues, at 32 bytes an edit | 61 MB | 1.0 GB | In the same file, at about 4 bytes |
| The ledger | 68 MB | 1.1 GB | Unchanged |
| The 1% of devices that keep every record | 143 MB | 2.4 GB | Unchanged |

Go lets a heap grow to twice what is live, which made that 17 GB before any connection. We had blamed the ledger, which
is the smallest part. We reasoned about two other ways and built neither. Making a backlog when its device returns would put 12 µs an edit on the
clock, and change what the device had seen. Compressing it in memory would save about half. The file costs one read as the device returns, which counts
against its time to synced. A run of 24% of a generator's share, with 8.7 million edits, then peaked at 3.3 GB. That suggests 14 GB for
a whole share, most of it replicas and connections. A generator also tells Go to stay within 80% of the machine's memory.

The same profile showed that half of the timed phase's CPU went on unpacking and decoding each run once for each of its 13 followers. The ledger now keeps a 64-bit digest
of each run's place, writer and packed bytes. A follower that gets those very bytes is not checked again, and any other is checked
edit by edit as before. The timed phase went from 28 to 14 µs an edit, in one run of each on a busy machine. Most of what
is left is the client compressing its pushes, which decides the bytes that servers get, and so stays.

## The server's CPU

"Folding paid in full" was first taken to mean that the fold debt is 0. Reading the server's CPU from `/proc` beside a
run of `backlog.yaml` showed more: about 0.7 s to take in 500,000 edits, about 11 s in the seconds when they were folded,
and then about 5 s more, which we take to be compactions, after the debt was 0.

| Window | CPU seconds | Edits for each |
|---|---|---|
| Start as soon as the load is folded; stop when the debt is 0 | 14.9, 16.2 | 33,500, 30,800 |
| Wait 15 s before starting; stop when the debt is 0 | 11.5, 11.4 | 43,600, 43,900 |
| Wait 10 s before starting, and count 10 s after the debt is 0 | 19.2, 19.5 | 26,100, 25,700 |

The first counts the load's compactions and misses the run's. The second looks best and is wrong. `backlog.yaml`
uses the third, through `settle`.

## Choices that make the storm harder

Fernhollow's figures leave these open. Each is a parameter, but for the last.

- Devices go offline one by one, not by crew, so a backlog goes out at once to crewmates who stayed.
- Each edit chooses its own record, so a visit does not fold into one write.
- Live edits are two seconds apart on a device, so each travels alone.
- The depot's 0.1% is drawn for each edit, so most large backlogs are cut into several runs.

One makes it easier: the outage lasts 30 s, not 45 minutes. A returning device has missed that much live traffic, and
the backlogs of the crewmates before it. A longer `warmup` plays a longer outage.

## The client

- A push waits for the Welcome, though the protocol lets it follow the Hello. That costs a round trip, and saves
  uploading a backlog to a node that answers `busy` or `moved`. Reasoned, not measured.
- Storage is a map with one atomic commit. Each event changes memory first, and a failed commit's writes ride
  with the next. The other way, committing before changing memory, needs a copy of every record touched.
