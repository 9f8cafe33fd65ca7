# Every removal of a hidden value is a conflict

## The problem

Ana's version shows no photos. She cuts a check in one save, and pastes it into another job in the next. The copy has no photo, and Bo, who took it, was not told.
Release 0.3 doubted a removal only if its words turned up again nearby, which the device worked out from its history. That missed a paste into another record, field or key, a copy that was wholly reworded, and anything done over HTTP.
With the programs of 0.3, 52 of 100 stories of [the law of removals](../lab/checks/removals) lose a photo.

## The options

| Option | Outcome |
|---|---|
| Match more widely, by words | Each of the last three fixes did that. A copy that is wholly reworded has no words left to match, and a program has no history |
| Ids that travel with copies | A retyped item has none, and its hidden values still have no place in another field. Reasoned |
| Doubt the cut when the paste comes, in an edit of its own | It adds a case, and leaves maps, HTTP and rewording. Reasoned |
| **Let the leader make a conflict of every removal that takes a value which the remover's version cannot show** | Chosen. It needs no guess and no memory, so it also covers HTTP and the SDKs that have shipped |

[The specification](../spec/server.md#81-removals-of-hidden-values) has the rule. Matching by words has gone from both clients, and so has the server's search for an item's former selves.

## What the first version got wrong

The first version, `5b21de8b`, asked which claims the remover had seen, and pretended that she had seen none on a hidden slot. It passed 100 stories with five kinds of holder. We found these faults by reading it. It fails some cases of each of the eight tests that we then wrote.

- A claim is no record of who owns a hidden value. A write that keeps the value can end the claim, and the claims on an array's items all name the array's oldest slot. The rule now compares values: what each form holds, and what it would hold if only the remover's slots had been written. Claims only say whom to tell.
- For a map it treated the whole write as having seen nothing, and took any member that the saved value lacked for removed, even a colleague's new one. It now compares the field before and after the merge.
- It did not look at a map inside an item, a map of maps or an array of arrays, although a migration can add a field to each. [The test](../model/resolve/unshown_test.go) has 14 kinds of holder.
- It counted a field that only retired versions show. Without that exception, a `remove` step would make conflicts for ever. The test goes by the op's own revision, so that a later repair decides the same.
- If the removal returned from a restore before the photo did, the remover counted as having seen the photo.

Our own wrong guesses:

- We let the remover stand in as the loser if no claim was left. In 4 of 1,000 stories an old app first changed a map inside the item, and Bo was then not told. The array's last writer in another version now stands in.
- We counted a value that a list's filter implies, such as `current: true`, as hidden. An existing test of `unwrap` caught that.
- After a restore, a late write of a map inside an item gave way in silence to an old app's later write of that map, and took its photo with it. That is now a conflict too.

## What it costs

| Measured | |
|---|---|
| The check of ordinary use, seed 91001 with no restores, 10,048 saves | 2 conflicts that only this rule explains, and 5 other needless ones |
| Seed 91002, with restores | 2 and 5 |

The judge counts a conflict once for each version in which somebody lists it. That workload has few such removals. A fleet whose old apps remove many items with newer fields will have one conflict for each, and so will an upsert that drops such items.

A delete of an entry leaves the leader's shortcut if the deleter's version lacks a field of that list. So does a write of a map of objects that has a lens. Neither was timed.

## What remains

- An item that a leader of release 0.3 removed without a conflict gets none if it is pasted after the upgrade. That leader would have opened one.
- To put back a nested item does not close the conflict over its removal, as it does for an outermost one. To keep either side then changes nothing.
- If later writes have replaced all the cells of a hidden value's author, the conflict is the remover's with herself. It still brings the value back. That follows from the code.
- A repair decides old removals of entries and members by this rule too, so an amendment can open a conflict over one. That follows from the code.
