# A recount overwrites a hidden sum with no conflict

**Who found it.** An independent test of the fixes to merging, by a model. Release 0.4 has it too.

**How it showed.** The rules hid a sum of 900 from Ana. Offline, she recounted it to 5, and then got a token that may see it. Her recount replaced the 900, and nobody was told. The script is `lab/open/merging/a-recount-overwrites-a-hidden-sum-with-no-conflict.mjs`.

**The cause.** `mayHaveBeenHidden` in `internal/shard/decide/sight.go` passes a write with no base. A recount has none, so the server cannot tell whether the sum was hidden. No fix has tested that reading.

**It is open.** No fix was attempted. The finder proposed to treat the sum as possibly hidden if the writer holds only a part of the space. But to assume that it was hidden would give every supervisor's recount a conflict, and a base would make the recount a difference. The proposed design is a new flag on the write that carries the figure on show, in both clients and behind a gate.
