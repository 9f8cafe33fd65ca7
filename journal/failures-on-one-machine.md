# The three failures, alone and together, on one machine

This is one run of `lab/bench/failures.sh bin/shapeshift 0.01`, at commit `8b230435`. Three nodes had two cores each and TLS, and the generator had four cores. The machine had other work. Every edit was checked. A larger scale was not tried.

| Scenario | Violations | p99 time to synced | The servers' CPU |
|---|---|---|---|
| `long-offline` | 0 | 558 ms | 56 s |
| `storm` | 0 | 219 ms | 101 s |
| `rollback` | 0 | 174 ms | 96 s |
| `bad-monday`, with a node killed at the peak | 0 | 69 s | 421 s |

The last had 1,800 devices, of which 600 returned, and 943,194 records. Every device finished, 3,168,232 edits were found in the log, and 12,935 photos were stored. Its p99 is that of the slow links. Devices that came back from the outage on good links had 4.7 s, against the scenario's 3 s. Edits had drained after 283 s. The run went on until 631 s, while the last photos were uploaded.

`FAULT=kill lab/bench/storm.sh bin/shapeshift small-storm` was run once, on four cores in all, with a later build that had [512 places for live pushes](bugs/busy-nodes-fall-behind-release-0.2.md). All 576,050 edits of its 1,800 devices were applied and checked, with no violation. The p99 time to synced was 352 ms.
