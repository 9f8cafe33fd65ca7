# A staged space is always released promptly

## The problem

[A push across shards](across-shards.md) stages some spaces, and their users wait until the last shard has ruled. Three finds showed that wait lasting far beyond two commits:

| Find | What the stage waited for |
|---|---|
| [A full shard](bugs/full-shard-stops-a-space-on-another.md) | An arbiter that answered reads, but had no room to write a ruling |
| [A split that begins during a push](bugs/split-stops-a-space-on-another-shard.md) | An arbiter that was frozen after it had been asked |
| [Late edits to another group](bugs/late-edits-hold-another-groups-space.md) | The sender's own costly merges |

The earlier fixes had each taught the sender's first question one more reason to say no. That list was never going to be complete, and no question covers what happens just after its answer.

## The rule

[`lead/prompt.go`](../internal/shard/lead/prompt.go) states it in three parts.

1. **Nothing is staged unless every shard has just committed something.** A leader whose last proposal succeeded in the last 62 ms says so at once. Any other commits an empty transaction first.
2. **Nothing refuses the end of a stage.** Rulings and releases may use the first half of the disk's reserve. A frozen arbiter cannot write, but it cannot affirm either, so for it to have no ruling is a ruling against.
3. **A guest's stage is short.** If a share has late edits that were sent to another group, work that waits for its space asks the arbiter after 62 ms and four times that stage's own commit. It used to wait for a second.

The second part needs an argument. After the split the new shard can affirm, so could the parent say no to a part that the child then takes? A sender chooses its shards before it stages anything, and the parent closes the range before any map names the child.
So while a current replica of the parent is frozen and not yet closed, every existing stage has a sender who will go to the parent. `frozenRuling` commits an empty transaction to show that it is current, and refuses once it is closed.

## What was not built

| Option | Why not |
|---|---|
| Count a leader with no room as slow | A leader with room cannot commit either if both its followers are full, or if their disks hang |
| Have the freeze wait for open spans | The arbiter's shard does not know of a span until its last share arrives |
| Let a frozen range store rulings, and pass them on | The copy has begun by then, so it would need a second pass |
| Put no late edit to another group in a span | A tablet whose jobs went to another region would again need a commit for each edit |
| A short patience for every stage | In an overload all spans would be ruled out, and their work lost. Between distant zones they need more than that anyway |

## What it costs

- The question was a linearizable read. At a busy shard it is now one call to the leader, and at an idle one it is a commit.
- A pass with late edits to another group ends after 20 ms, where others have 250. It cannot end within a run, so it takes no run of over 4 KB to the writer's own group. Without that, single merges held the other space for up to 734 ms in the case `guest` of `make bench-contain`.
- A guest's span that is ruled out has lost its work, and its space takes part in no span for five seconds.

These are milliseconds to synced in `make bench-returns`, played in turn on a busy machine. The last two columns are for the commit that has [large moves yield](bugs/large-moves-and-long-tails-slow-the-neighbours.md) and shortens a guest's pass. No change shows above the noise, and in the last run the plain return was slower by as much. The limit of 4 KB came later, and was not measured here.

| Shape | Before this rule | With it | Before moves yield | After |
|---|---|---|---|---|
| `spaces-2-two-shards` | 562, 528, 566 | 519, 522, 491 | 536, 527, 532 | 503, 487, 706 |
| `spaces-50` | 710, 624, 665 | 649, 655, 650 | 684, 644, 644 | 603, 641, 820 |
| `moved-tenth` | 735, 715, 690 | 755, 746, 707 | 753, 715, 717 | 685, 688, 815 |
| `moved-twice` | 360, 358, 362 | 342, 368, 359 | 357, 372, 343 | 339, 365, 390 |
| `mix-moved-apart` | 841, 775, 746 | 757, 728, 754 | 714, 806, 746 | 741, 715, 747 |

## What remains

- A disk that goes from having room to being full, past half of the reserve, within the moments of a span can still hold its stages. So can an arbiter that loses its quorum, as in any two-phase commit.
- A space that is frozen while it is itself staged cannot be read until its split ends. Its edits wait for that anyway.
- Beside release 0.4 the sender asks the old question.
