# Nodes that start where nobody can tell them of their past

**Result.** Nodes can be kept from beginning a second history only by something that is not on their disks. Their flags now serve as that. With the flags of their first start, no fix is possible for old copies. Nor is one for empty seeds, as long as nodes form a cluster with no further step.

## The two cases

All the seeds are in one zone, and the cluster has since grown into two more. The fault model lets every disk of that zone go bad, and lets the zone be cut off.

- **Empty seeds** found a second cluster.
- **Founders that are put back** to copies from before the cluster grew serve old data, and acknowledge edits on top of it.

## The proof

It assumes only that a node acts on its disk, its flags, its clock and the messages that it gets. Let S be the seeds, and let D be their disks at some moment before any other node has joined. For the first case, D is empty.

- **The ordinary run.** The nodes of S start on D, with the flags F and with their clocks at t. There are no other nodes. A client that has never connected sends an edit. They must acknowledge it: otherwise no cluster could form by itself, or none could come back from a loss of power.
- **The bad run.** They start on D, the cluster grows, and edits are acknowledged. Then S is stopped, cut off and put back to D. It starts with the flags F and with its clocks at t, since clocks may be wrong by any amount. The same client sends the same edit.

From that start on, every node of S has the same disk, flags, clock and messages in both runs. So in the bad run it acknowledges the edit too, into a history that lacks the earlier ones. That breaks P1 or P2.

## What the proof leaves open

A fix must make one of those four differ.

| What differs | What we did |
|---|---|
| The messages, from other nodes | Nodes that start together listen for two seconds, and [any newer node](bugs/zone-put-back-from-before-growth.md) that they can hear stops them |
| The flags, for empty seeds | With `--found=false` they wait for their cluster. The files for systemd and Kubernetes set it, so there founding takes an operator's word, once. A bare `shapeshift serve` still founds, since it has to be told nothing on a first start |
| The flags, for old copies | If `--seeds` lists a node that the stored map does not know, no shard starts cold until that node has answered. The same holds for [a node of another zone](bugs/old-copies-that-know-their-seeds.md), if the map has yet to spread its shards. So a cluster whose seeds span its zones, as [its guide](../docs/reference/cluster.md#forming) advises, is safe from both cases |
| The messages, from devices | A device that has synced before [knows the cluster's id](cluster-id.md), and gives a second cluster nothing. Old copies have the right id. A device could report a cursor that they lack, but the client in the proof is new, and any token could then stop a shard (P17) |
| An operator's command to found, which is not kept in the flags | It would close the first case, and not the second. Every launcher would need a further step. `--found` gives the same safety to those who take that step |
| The clock | A long absence is also what a long power cut looks like |
| An operator's word at every cold start | The cluster would no longer come back from a loss of power by itself |

What is left is a cluster that has grown while its flags stayed as they were. That is a [known failure](../docs/promises.md#known-failures).

**Review.** A second reading, by a model, found the proof sound, and one input that the table leaves out: the file store, which outlasts the nodes' disks. It counts among the messages, so the proof needs the seeds to be cut off from it too, or it to be put back with them, and needs edits not to wait for it. A note in the store that the cluster has grown would stop old founders that can still reach it. So no fix is complete, but that one would narrow the case. It has not been tried.
