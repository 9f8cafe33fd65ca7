# How many backlogs a shard takes at once

## The problem

On nine real nodes, one that used 3 of its 8 cores, and lost none to its host, kept devices for 20 to 54 s. Seven of its depots had all of that wait, and its others had none. A dump showed 90 pushes queued in the gateway, and five at the leader.

Each lane of a gateway had two places for each shard. That was chosen when a returning device came by any node, so that 18 nodes gave a shard 36.
Since [devices dial their leader](homing.md), it had two in all. A shard of the national fleet gets five backlogs a second, so any that took 0.4 s with their commits filled it.
A hot crew's take longer, since they wait for each other. [Turns](fairness.md) gave that crew no more than its share of the *starts*, but it soon held both places.

We had blamed full nodes and the planner for that tail. Nobody had asked why the fullest used only 5 cores of 8.

## Options

| | |
|---|---|
| No limit, since [the leader orders backlogs](shortest-first.md) anyway | Reasoned. A push that has left its lane has a deadline, so in an overload the work would be done for nobody |
| More places | Reasoned. A crew of 200 would take them all, only later |
| **Two places for each core, at least six, and two for each space** | Built. The wait at the leader is bounded for each core as before. Six is what three nodes used to allow |

## What it gained

We have no figure for this change by itself. [A comparison on real machines](where-the-time-goes.md#tracing-the-tail) was drowned by their hosts' steal.
With the other changes of that day, the slice's p99 fell from 1.2 to 1.7 s to [0.8 s in two runs of three](fourth-speed-results.md), for a twentieth less CPU, which suggests that it was queueing that went.
