# One harness for the black-box checks

## The problem

The promise check and the two audits were each written from the documents alone, by a model that had seen no other checker. That kept their judges independent, and also gave each its own way to start nodes, cut links and pick ports.
A fault or a transport that one had learnt reached no other. Only one of their runs ever blocked WebSockets, and none could be held to one transport.

| In `lab/harness`, `lab/promises` and `lab/audit` | Before | After |
|---|---|---|
| Launchers of `shapeshift serve` | 4 | 1 |
| TCP proxies | 6 | 1 |
| Port pickers | 3 | 1 |
| Signers of tokens | 4 | 1 |
| Programs that drive the Go client | 2 | 1 |
| Callers of such a program | 4 | 1 |
| Loaders of the SDK | 4 | 1 |
| Drivers of the SDK | 6 | 6 |

## Options

| Option | Verdict |
|---|---|
| Move every check to the harness's `Cluster` and `Device` | It would weaken them. That `Device` is offline between syncs, in memory, and in the check's own process. The others stay connected, on SQLite, and are killed inside transactions. Each also means something else by a settled cluster |
| One kind of partition | The promise check holds bytes and delivers them late, and the audits lose them. These find different bugs, so the proxy has both |
| Run everything under `tsx` | Tried first. A launch of a device took 1.15 s of CPU in place of 0.35 s, so a run had fewer edits between its kills. Devices now import only JavaScript |
| Share the mechanisms, and leave each check its policy | Chosen. Each keeps a small class that names its flags, and its own HTTP calls |

Four of the SDK's drivers are workloads that run inside the device's process and record before each step. A fifth, in `clashes`, obeys commands, and could still be merged with the harness's.
All now open the SDK through the harness, which is what lets `LAB_TRANSPORT` reach them. Two scripts start `shapeshift dev`, which is what they test, through the harness's `start`.
`lab/released`, `lab/bugs` and the benchmarks were not moved, and nor was the fault suite, which is in Go.

## What differs

No rule, limit or workload of a check changed. These details did:

- The first audit's nodes keep their ports across a restart. They had taken new ones behind their proxies.
- The promise check tests this checkout's build, or the one that the environment names. It had used the current directory's.
- At its end the run of restores asks a device again if it has died meanwhile. A slow launch could still be mortal then, and the run waited for an answer that nobody owed. The limit is the same.
- Ports come from a range of their own. The audit's had overlapped those of the Go tests that run beside it.

## The fault suite and the SDK

`fleet faults` still has only Go devices. Its checker reads each edit's bytes and each device's cursor from inside the client, which the SDK's public calls do not give. The promise check is the run that has real SDK devices under node faults.

It was run on three nodes and busy cores, for 100 s each time. With plain requests alone, seed 71003 passed twice, after a run that a rebase had spoiled. With WebSockets alone, seed 71002 had no wrong read in three runs, and broke P6 in a fourth. That is among [the known issues](../docs/known-issues.md#checkers).
The move also had mistakes of its own, which only running the scripts found: the overload's process lost its loader, and a probe gave the proxy a number in place of a function. `make test` runs neither.
