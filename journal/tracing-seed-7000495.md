# Seed 7000495 of the law of a record's life

The law failed on this seed in release 0.4 and since, with a street that the judge did not expect. We read the history, and printed the record's steps and conflicts. **The server is right, and the judge is wrong.** That is a reading by one model, and the judge has not been replaced.

## What happens

Three ops write the street, across five restores.

| Op | It writes | Its cursor | Its first position |
|---|---|---|---|
| Di's first | 10745 | Epoch 2 | 41 in epoch 3, which survives |
| Di's second | 10895 | Epoch 5, after her first | 73 in epoch 5, which is lost |
| Bo's | 10555 | Epoch 1 | 80 in epoch 5, which is lost |

After the last restore, Bo's returns first. He gives way to Di's first op, since she may have read his in a lost history. Di's second op then returns. Bo has later claims on other parts of the address, so the field is replayed in turn: her second op, and then his.
That gives 10555, with a conflict in which she loses 10895 to him. This is the order of their first positions, and nothing is lost in silence.

The judge knows no replay. It has Bo's street give way once and for all, and so expects 10895. Seed 9500281 seems to fail in the same way.

One fault of the server is left. Bo's conflict with Di's first op stays open, although his street is on show.

## Three thousand new histories

We then played seeds 9700000 to 9702999. The judge of this law uses no cell, claim, cursor or lens, and `make test` runs it on its usual seeds. It has one schema, and not the cookbook's.

| The law that failed | Seeds |
|---|---|
| Every version shows each change that stands | 9700417, 9702425, 9702899 |
| A late write that gives way is told | 9700802 |
| No conflict is needless | 9700065, 9700102, 9700285, 9700516, 9700992, 9701308, 9701592, 9702254, 9702377, 9702518 |

Each of the 14 breaks the same law before and after [the change to a backlog's figures](bugs/a-backlogs-conflict-offers-its-first-figure.md). So the law does not hold on 3,000 new histories.

### A reading of the four, and of a fifth

A second model read these histories. Only the first was played on a real node. Nothing was changed for them then. [They have since been traced](tracing-five-seeds.md).

| Seed | What happens | Verdict |
|---|---|---|
| 9700417 | Bo and Ana each create the record, with a word each, and she then replaces both words. After a restore her two ops return before his create | His word comes back. On a real node she gets a conflict that offers her own text, so it is wrong, but told |
| 9702899 | Cy adds a word in an edit that is held, writes it again in a whole copy, and then cuts it. The held edits are released | The word stands again. Which of two releases brings it back was not found |
| 9702425 | Cy cuts Di's word, which a restore has lost. It returns, and Di then edits around it on top of a rejected edit | The word stands. Which of those ops brings it back was not found |
| 9700802 | Di and Ana each put back one old word with a whole copy, and Ana replaces it. Di's copy returns last, after a restore | Her word gives way to the removal of Ana's, and she is not told |
| 9701034 | An increment returns after a keep whose author had seen it | It has failed since [such an increment gives way](bugs/restore-adds-an-earlier-increment-to-a-figure-that-was-kept.md). The total is that of the first order, so the judge seems to be out of date |
