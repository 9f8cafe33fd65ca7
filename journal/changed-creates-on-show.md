# A run with moves that did not drain, and the rule that changed

`fleet faults --seed 51041 --moves --nodes 3 --faults 33 --rate 600` failed at `de844d28`, on four cores that it shared with another check and with builds. It had two causes.

**The backlog did not drain in time.** The slowest device got about three verdicts a second from each space, since most of its edits were forwarded. That is a known issue, and is not fixed.
The final audit then read a cluster that was still taking edits. Its failures of P1 that were read are verdicts and reads from after the log was copied.
Its 274 failures of P12 add up too: 128 conflicts were opened after that, and 73 each count twice, as one missing and one extra. The four that were read had only a newer value.

**The judge laid creates that no device shows.** That gave 37 failures each of P2, P4 and P6, and the same history has none with the new rule.

| Old | New | Why |
|---|---|---|
| A pending create of a record that has moved must be on show, unless it is later rejected | It must not be on show | The server can only reject it, as `id_taken`. The two that were read were lost first, when their device was put back to a backup, so the judge knew of no rejection. |

`TestACreateOfARecordThatHasMovedIsNeverOnShow` fails both ways with the old rule.

## Second reading

A model that did not write the change found the new rule as strict: it demands one view, as the old did, and that view follows from [the promise about ids](../docs/reference/moves.md#ids-that-clash).
It saw the test fail both ways with the old rule, and did not judge the history of seed 51041 again.
