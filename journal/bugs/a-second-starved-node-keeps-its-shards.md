# A second starved node kept its shards

**Found by** [the fault suite](../what-the-faults-reach.md#a-second-starved-node-keeps-its-shards).

**How it showed.** Of three nodes, one that was starved of CPU went on leading if another had been starved shortly before. That lasted for 15 s, or up to 8 minutes after relapses, and a writer got no verdict within a second for up to 24 s.

**Cause.** A node steps back only if most of its peers are fed. The earlier victim said that it was hungry for as long as it held back, although it was no longer behind.

**Fix.** A node says that it is hungry only while it is behind. That alone had been rejected, because two nodes under a quota would each find the other fed, and pass their shards to and fro.
So a node that has stepped back no longer needs a majority, and stays back while any peer that leads is fed. If none is, it leads again, and cannot step back until one is.

**Test.** `TestAStarvedNodeStepsBackOnlyWhileItsPeersCanCarryItsShards`. The rule has not been tried under real quotas.

**Cost.** One node of three may lead everything until the first victim's hold ends.
