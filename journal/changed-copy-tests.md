# The tests of copies and notices that changed

[Which copy shows](which-copy-shows.md) has the reasons in full.

| Test | Before | Now | Why |
|---|---|---|---|
| The scripted restores in `restores`, `figures` and `full.test.ts` | The server sent a download at once | It first makes the queue wait. The assertions are the same, and a new test covers the other order | A download now waits for the backlog's verdicts, unless the queue is held up |
| `figures.test.ts`, a retry after an admin has applied the edit | The retry added nothing | The edit is no longer listed, and the figure is the same | The log is its verdict |
| `sync.test.ts`, a held edit that is released | The device asked again, and was answered | The same end, with no answer | The same |
| `untold.test.ts`, a loss after a move. It was expected to fail | A conflict once she had synced | It waits for the conflict, and then keeps her side | The notice is carried after the winner's verdict, within a poll of 250 ms |
| `untold.test.ts`, a program that lost. It was expected to fail | `/conflicts` lists it | `/conflicts?writer=` does | A notice is for one writer, and the plain list must stay that of the open conflicts |
| `lab/promises/restores/check.mjs` | `record_in_use` had no ground | It has one for the delete of a customer to whom an order has referred. An edit on top of such a delete may be `record_missing`, as after `id_taken` | The code is new, and the promises list it. The check does not verify that the order was unseen |
| `lab/checks/ordinary` | A program need not be told if the winner was kept first | It must be, as a device must | Programs can now read notices |
| `lab/promises/check.mjs` | A notice was a false conflict, since it has no values | It is judged as the server's conflict with the same record, loser and positions. With none it is still false | A loser now gets a notice from a space that she does not follow |

## A second reading

A tester who had not made these changes compared the three checkers' old and new rules, and sampled the changes to the SDK's tests.
The judging of notices is as strict as before, and the check of ordinary use is stricter. **The checker of restores, as of `50a59411`, is weaker in two ways.**

- Its rule that a retry must succeed (D24) leaves out `record_in_use`, which the table does not say. That rule had found that [such a retry is always rejected again](../js/client/test/entity-retry.test.ts). The rule is strict again.
- It accepts `record_in_use` if any order ever named the customer, so it would pass a server that rejected nearly every such delete.
