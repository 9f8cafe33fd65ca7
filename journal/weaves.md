# Long runs for a backlog that often changes space

**Decision.** A push may end with a [weave](../spec/protocol.md): one long run for each space, and the order of their edits beside those. The leader logs each run as its device packed it.

The machine carried two to three times its cores throughout. Bytes are exact, and times are single runs unless several are given.

## The problem

[One entry](one-entry.md) took the commits out of such a backlog, but a device still sent a run for each stretch, and short runs hardly compress. `small-storm.yaml` with a tenth of its edits to a depot took 1.7 times the p99 of the same storm with none, against a target of 1.5.

We first timed each push of over 150 kB at its leader, with the nodes and the generator on eight cores.

| In ms: median; 90th percentile | No edits to the depot | A tenth, in short runs | A tenth, in a weave |
|---|---|---|---|
| Unpacking it, and packing it again | 1.2; 2.3 | **4.2; 26** | 1.0; 3.3 |
| Waiting for its spaces | 0.1; 8.8 | 0.2; 11 | 0.2; 18 |
| Deciding | 7.2; 28 | 12; 40 | 11; 39 |
| Committing | 9.3; 23 | 12; 29 | 12; 23 |
| The kB that a device sends; receives | 39; 78 | **79**; 434 | 41; 396 |

So it was neither the commits nor, on loopback, the link. The weave removes the first row's cost, and the bytes that a real link would wait for.

## The options

| Option | Verdict |
|---|---|
| A new kind of frame, with the capability stored on the device | [Our first design](what-the-shapes-wait-for.md#short-runs-and-the-depot), and unsafe. A device pushes before Welcome. A node of 0.3 would ignore the frame, and then decide the push behind it, which breaks P5 |
| A Push with no runs and a last field | Reasoned. An older node closes the connection as malformed, which is safe, but looks like a fault in every rolling upgrade |
| **A last field behind one ordinary run** | Built. An older node decides that run, and the device sends the rest as runs. No push follows a weave until that connection's Welcome has the bit. Nothing is stored |
| The leader cuts the runs, behind a gate | Reasoned. Spans and late edits need the stretches at the sending node, so there would be two paths |
| **The sending node cuts them, in the push's first turn** | Built. From there on they are ordinary runs. The packed run travels beside them, in a field that an older leader ignores, so there is no gate. It costs a push's unpacked bytes between nodes, if the device is not at its leader |

Against real nodes of 0.3, the fleet's devices and the SDK each lost one upload and then synced as before, with no violation.

A node first refused a weave that had one number twice. A device with such a queue would have been stuck for good, so the node now only declines to log those runs as they came.

The SDK's core had about 100 bytes to spare, and the whole of this took 270. So its main entry adds the weaving, as it does the quick launch, and the core pays 90.

## What it gained

| Shape of `make bench-returns`: kB up; kB down; ratio to the plain return | Short runs | A weave |
|---|---|---|
| `spaces-2-one-group`, where the plain return sends 15 kB | 63; 21; 1.2 | 17; 3; 1.1 |
| `spaces-2-alternating`, where it sends 4 | 45; 5; 1.3 | 6; 1; 1.3 |
| `spaces-5` | 48; 38; 1.4 | 21; 2; 1.0 |

That benchmark does not limit bandwidth. At 256 kbit, the first row's 46 kB are 1.4 s.

| `small-storm.yaml` on eight cores: p99 in ms | No edits to the depot | A tenth, in short runs | A tenth, in a weave |
|---|---|---|---|
| Whole, which keeps up to six and a half cores busy | 95, 123, 130, 130 | 205, 380 | 335, 241, 221 |
| With `--scale 0.5`, which leaves each depot as it is | 98 | 132 | 130 |
| Whole, and `--fan-out 3000` | | | 138, 233 |
| Whole, once a storm had quartered the rate of fan-out | 128 | | 216 |

**We expected the weave to close that gap, and these runs cannot tell it from noise.** With cores to spare the ratio is 1.3 either way. On crowded cores it is 1.7 or more, and two other things set it:

- **A depot's changes go to 300 devices.** Those writes cost the nodes 4.3 CPU seconds more, and the generator 9 to read and check them. They come just as the device's second push is being decided.
- **A push holds its depot while its crew's edits are decided.** When the cores are short, deciding takes three times as long, and in the last seconds of the storm a push waits 20 to 50 ms for the depot, against 2 to 4.
  A pass could take the depot only once its other spaces are decided. It would then have to undo those if the depot stopped it. That is not built.

## The Go client's verdicts

Its benchmark had no shape with two spaces. The first that we added took up to seven times the plain return, since each run's outcome had a commit of its own. That cost nothing if the feed had brought the edits first, which is usual within one shard.
A push's outcomes now share a commit.

| `BenchmarkReturn` in `client`, with 2,000 edits and weaves. The plain return takes 0.36 s | Before | After |
|---|---|---|
| Every other edit goes to another shard | 1.5 to 2.5 s | 0.38 s |
| One in ten does | 0.56 to 0.70 s | 0.39 s |

We tried falling back to one commit for each outcome if a full storage refuses the joint one. It saved nothing, since the verdicts that have found no room stay in memory and join the next commit.
