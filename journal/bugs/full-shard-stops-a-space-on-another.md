# A shard with nearly full disks stops a space on another shard

**Who found it.** An independent test of the fixes to waits and disks, by a model. Release 0.4 has it too.

**How it showed.** Three nodes of five had 5% of their disks free, so one shard took no writes, while another had a quorum with room. Tablets returned whose edits went to and fro between the two. Edits to their space on the shard with room then stopped, which breaks P14. The control, with the same edits made one space after the other, passes. The script is `lab/open/core/full-shard-stops-a-space-on-another.mjs`.

**The cause** was read in the code. `readIsSlow`, in `internal/shard/routing/span.go`, ignores whether a shard has room. So a push across shards does not notice that its arbiter's disks are all full.

**It is open.** It remains from the fixes for a lost shard and [a splitting one](split-stops-a-space-on-another-shard.md). The proposal is to have that read answer "slow" if the leader has no room. Nobody has tried it. `isDelay` also does not know `errNoRoom`, which has no script.
