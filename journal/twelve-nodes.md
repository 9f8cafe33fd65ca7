# The whole fleet on twelve nodes

> **Measured on the first core,** which has been [replaced](the-switch.md).

## The problem

The fleet had run on 30 nodes of 4 cores, and now had 12. Each then holds 15,000 devices and 22 million records, and takes 3,300 live edits a
second, which it passes on to about 13 devices each. The first run with nothing but those live edits had an ack p99 of 485 ms, against a target of 50.
The first storm had a synced p99 of 37 s, against 1 s. Neither had a violation.

The machines were virtual, and their host counted them as 97 to 100% busy. Our process was using only 1.8 of its 4 cores. The tunnel that carried their
network took 0.7, other work on the same packets about as much, and the host took back up to 0.5 as steal. So every packet cost about twice what our
own profile showed, and a node that passed about 3.2 cores was paused by its host.

## What we tried

We built a node that read its timings from a file, so that one long run at the full live rate could try each setting for 22 s. These are single samples, on
hosts whose speeds differed by a factor of 1.6. The mean is of the acks on the fastest and the slowest of four nodes that we watched, in milliseconds. The p99
is that of one generator, over three periods of 5 s.

| Forwarding every edit | Mean ack | p99 |
|---|---|---|
| As it was: a write to each peer every 1 ms, a sync every 2 | 113 to 147 | 330 to 1,040 |
| Both every 4 ms | 88 to 117 | 300 to 500 |
| The same, with no folds and hardly any compaction | 52 to 68 | 200 to 260 |
| The same, with changes held for 60 ms | 62 to 83 | 220 to 230 |
| The same, with Go limited to 3 cores | 95 to 121 | 330 to 1,930 |
| The same, with 2 | 151 to 196 | 510 to 1,010 |

| With each device steered to its leader | Mean ack | p99 |
|---|---|---|
| Writes and syncs every 4 ms | 25 to 77 | 220 to 560 |
| Every 2 ms | 16 to 56 | 140 to 300 |
| Every 2 ms, with changes held for 400 ms | 12 to 26 | 80 to 570 |
| Every 2 ms, with changes held for 950 ms | 10 to 22 | 50 to 240 |

Two guesses were wrong. We thought that leaving a core for the tunnel would help, and it made everything worse. And a twentieth of the profile was
the first touch of a connection's memory, so we turned on huge pages for half of the nodes. They gained no more than the other half did in the same minute.

## The choice

**Steering is now the default**, because nothing else came near it. A forwarded edit crosses two more links, and its change one more, and any of those
nodes may be the one that is paused. With steering, writes every 2 ms, changes held for 400 ms and half as many garbage collections, the storm's synced p99 fell from 37 s to 4.5 s.

It had been off because a node cannot know whether a device can reach its peers. But it can see the host that the device asked for. If that is the node's own URL,
the device does not come through a load balancer, and is steered. If it then cannot reach the leader after all, it goes back and stays for ten minutes.

## Every run

Each is one run. Times are in milliseconds, and no run that finished had a violation. The first five rows were of work in progress, near the commits that are named.

| | Code | Synced p50 / p99 / slowest | Ack p50 / p99 | Delivery p99 |
|---|---|---|---|---|
| Steady, forwarding | `bae410c`, with no bases | | 97 / 485 | 463 |
| Storm, forwarding | The same | 1,780 / 37,160 / 129,230 | 202 / 2,080 | 1,820 |
| Storm, steered | The same, with the timings above | 334 / 4,540 / 54,420 | 76 / 1,260 | 1,200 |
| Storm, with every base sent and four times as many backlogs let in | `a80c3cc` | 809 / 13,460 / 53,400 | 242 / 4,230 | 6,880 |
| The same again on that data, with twice as many let in | `a80c3cc` | Stopped before its checks | One generator saw 1,100 to 29,000 at p99 | |
| **Storm, default settings** | `d919e2f`, `3e046c0` and `01a9ac9` | 207 / **3,010** / 31,900 | 46 / **512** | 893 |
| **Steady**, straight afterwards | The same | | 33 / **254** | 395 |
| **Storm with a node killed at 60 s** | The same | 905 / **51,550** / 131,830 | 80 / 2,610 | 24,640 |

A first try at the 15-minute storm ended within three minutes, when its generators ran out of their 16 GB.

The fourth row changed several things at once, so it does not show that letting more backlogs in is wrong. Its generators were 2.8 s late at p99, and we gave them 8 cores afterwards. Two things did come of it:

- [Bases](bases.md) cost more than the nodes had to spare, so devices now send only those that can be used.
- Leaders kept moving, and devices reconnected 62,000 times to follow them. We believe that the planner was misled. It counts a shard's commands, and the edits that wait for a struggling
  shard share fewer commands, so that shard looks quiet. The planner now ignores what it measures while most nodes are under a quarter idle. The next storm had 3,200 reconnections.

## A hundred nodes

Three nodes of one core took 400 live edits a second from 1,800 devices. Then 97 more joined, and shards were split one after another, from 16 to 209 in 395 s. The load ran for the first four minutes of that. It had no violation,
and its ack p99 was 2.75 s, since edits wait while their half of a shard is copied. The longest stall was 5.1 s.

A storm of 54,000 devices followed, at `958b6ba` with `3e046c0`. Its synced p99 was 4.6 s, and its ack p99 1.3 s, but its six generators were themselves 0.7 s late. An edit cost 211 µs of CPU, against 79 µs on twelve nodes.
The two are not like for like: these nodes had a seventh of the load for each core, and so shared less work among edits, and their devices sent every base.

## What was left after the first pass

[Pressure and deputies](pressure.md) and [cheaper live edits](live-edits.md) took these up.

- **The slowest devices wait for one shard.** A leader takes two large commands at a time, so when its commits slow down it can take fewer backlogs than arrive. That is reasoned, and would explain a slowest of 32 s beside a median of 0.2.
- **A garbage collection stalls acks.** On every node that we watched, the seconds with a collection had more slow acks, about once in 13 s.
- **Background work gives way by the rate of edits, and not by whether the machine is short of CPU.** A steady load never counts as a storm, so folds and quick delivery go on while the host is pausing the node.
- **Repair makes a lost node worse.** The killed node lost its votes within 3 s. After 30 s, all 16 of its replicas began to be rebuilt on the three other nodes of its zone, each of which was already
  full of work. One group then had no verdict for 55 s, and devices reconnected 174,000 times. We think that the repair caused that, and have not shown it. It should wait, or go slowly, while its nodes are short of CPU.

## Every run of the second pass

Each is one run at full size, with no violation. Times are in milliseconds. Unless a row says that its data was new, it met what the runs above it had left. Some builds also logged a line of counters each second.

| | Code | Synced p50 / p99 / slowest | Ack p50 / p99 | Delivery p99 | Longest stall |
|---|---|---|---|---|---|
| Storm, while settings were varied. One host took half of its node's CPU | `4dc4246` | 110 / 2,660 / 19,530 | 33 / 971 | 1,380 | 2,410 |
| Steady, likewise | `4dc4246` | | 32 / 404 | 549 | 1,560 |
| A node killed | `4dc4246` with `0b62675` | 126 / 6,140 / 26,960 | 40 / 438 | 1,060 | 4,250 |
| One frozen, and later another cut off | The same, with `fe7de4e` | 99 / 1,970 / 35,760 | 35 / 586 | 4,030 | 4,110 |
| Storm, on new data | Near `6c6b137` | 89 / 469 / 2,960 | 28 / 185 | 709 | 682 |
| A node cut off for 40 s | The same | 81 / 627 / 3,670 | 31 / 295 | 746 | 1,730 |
| One dead, and five restarted in turn | The same | 420 / 33,280 / 111,380 | 75 / 3,150 | 37,220 | 8,430 |
| Storm, on new data | Near `dc447ba` | 84 / 550 / 13,380 | 27 / 241 | 477 | 736 |
| Steady | The same | | 21 / 87 | 322 | 466 |
| Two weeks away | The same | 8,110 / 149,960 / 205,090 | 214 / 105,910 | 91,230 | 116,690 |
| Storm, on new data | `f3544b1` | 100 / 516 / 4,270 | 31 / 217 | 504 | 655 |
| Two weeks' downloads and backlogs, with one hour missed | `74441c3` | 2,800 / 46,990 / 117,030 | 117 / 2,150 | 4,650 | 1,780 |
| A node killed | `52c05be` | 93 / 822 / 11,940 | 34 / 338 | 631 | 1,570 |
| TLS to devices, 60 ms, and disks of 125 MiB/s and 3,000 operations | `ed8de51` | 493 / 1,220 / 4,910 | 102 / 477 | 721 | 939 |

- A storm's edit cost about 50 µs of the servers' CPU, folding included, where the first pass had 79.
- **Restarts in turn leave ten nodes.** Those have room for 184,000 connections, so devices searched for a place 726,000 times. A restarted node also took 13 to 31 s to catch up, since it had no CPU to spare for that.
  The sixth took over 15 s to stop, and its new process found the store still locked, so it stayed down. The slow stop has been fixed.
- **Two weeks away asks for more than the nodes have:** 750,000 edits a second, and 780 MB a second of downloads. Two thirds or more of those bytes first cross from the leader to the node that the device reached. To send a device to its leader before a large
  download is the next thing to try. Downloads also do not pass through the window that protects live edits.
- **The storm's rate for 15 minutes** ran last, at `ed8de51`, on data that had been through four storms. It has no report, so these figures come from the generators' progress lines. The cluster applied 511,000 edits a second, and no generator had more than 21 devices catching up.
  The median of their five-second ack p99s was 113, 146 and 223 ms in the three thirds of the run, as more devices were connected. Halfway through, each node had 19 to 38 million edits to fold and used 5.1 to 6.5 GB of memory. Its store grew from 14 to about 20 GB.
  Eleven minutes after the last edit, three nodes still had 2 million edits each to fold, and we stopped the run before its checks. Leaders kept moving during that time. A follower folds less often than a leader, so each move may have made more folds due. We have not confirmed that, or ruled out a fold that was stuck.
- **The bad Monday never began.** The fleet prepares each device that keeps its records by downloading them over that device's own link. On the worst link that outlasted the limit of 3 minutes. With a limit of 15, two of twelve generators were
  still at it after 13, and we stopped. It should prepare them over a quick link.

## What is left

- On an ordinary day, most slow acks come from garbage collections, from leaders that move, and from whichever node has the busiest host. That node also holds changes longest, which sets the p99 of delivery.
- A few devices in most storms take 4 to 13 s, and we have not found why.
