# Fitting the national fleet's generators in memory

## The problem

A thousandth of `national.yaml` took about 750 MB in the generator, so its 600,000 devices would have needed more than the 576 GB of 18 workers. It had also never run with more than one worker.

## The floor

That thousandth has 600 devices and makes 1.1 million edits, most of them during the two weeks' absence. The ledger needs 24 bytes an edit, or 26 MB. The values from which devices take their bases are 29 MB, and connections
with their stacks are about 35 MB. So the floor is about 90 MB, and Go's collector by default lets a heap double.

## The profile, and what each change gained

These figures are from a shared machine, with one run before and one after. Both had one node, no TLS, no large crews and no judge, and returned the devices in 12 s. Each change's share is read from the heap profiles.

| Held | Before | After | Change |
|---|---|---|---|
| Pending writes of the devices that stayed | 135 MB | 0 | A device freed them only at its next edit, so each held two weeks' worth until the warm-up. It now frees them once it has synced |
| The records of six devices that keep replicas | 110 MB | Under 1 MB | What they are sent goes to disk, and is installed when it is checked |
| The worker's copy of each space | 77 MB | 59 MB | Cells are kept encoded |
| The live heap, at its peak in the timed phase | 364 MB | 175 MB | |
| Memory taken from the system, in that phase | 752 MB | 335 MB | |

The generator's CPU time was 52 s before and 51 s after. We had expected the ledger and the copies of spaces to be the largest. We had also expected encoding to halve those copies, but most of their bytes are values and spare capacity.

A device that keeps a replica no longer spends time installing records before it counts as synced. The other 99% never did. A download that cannot be installed is now found at the end, and is still a violation.

## Two workers

Two processes then shared the thousandth, with TLS, SDK clients, the judge, a hot crew and a vast one. Meeting, publishing and merging the targets needed no change. The checks at the end had two faults of scale:

- Judging the hot crew held 16 downloads at once, and the live heap reached 4.9 GB. With 8 it reaches 3.2 GB. That is a cost for each worker, and not for each device.
- A node scans a whole space for each page of an extracted collection. The checks of the vast crew took nearly two minutes, and three would have counted as a violation. At full size each of the 120 vast crews has a replica, and they are checked side by side.
  The checks now ask for pages ten times as large, which took about half a minute, and limit the time of each page instead of the whole.

## The estimate

An ordinary depot has about 90 MB live and a hot one 260 MB, so the timed phase needs about 190 GB, and the checks about 210 GB. Left alone the collector takes up to twice that, but it works harder near `GOMEMLIMIT` or 80% of the machine.
Nothing larger than a thousandth has run.
