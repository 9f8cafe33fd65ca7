# An item's unchanged row is bad on every night once its former holder has moved

**Who found it.** Random stories of imported items showed it while imports were being fixed (seeds 1627, 1425 and 1226). An independent test, by a model, wrote its script. Release 0.4 has it too.

**How it showed.** Ana gave an imported part to another job, and its first job then moved to another space. The part's unchanged row was bad in every later upsert. The script is `lab/open/office/unchanged-row-is-bad-once-its-parts-former-job-has-moved.mjs`.

**The cause.** The proposed fix implies that `addRows` in `internal/shard/reads/imported.go` does not read the bases of holders that have left the space. That is not proved. The script passes without the move.

**It is open.** The proposed next step is to let `addRows` read the departed holders' bases. It has not been built. See [the design of those bases](../what-a-row-said.md).
