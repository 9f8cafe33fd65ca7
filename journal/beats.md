# Beats: thin batches on many nodes

On a crowded node, live edits wait for the next multiple of 30 ms by the wall clock, so that all shards of all nodes propose together.
