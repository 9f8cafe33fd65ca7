# The laws of restores that changed

| Test | Old | New | Reason |
|---|---|---|---|
| The judge of `model/resolve/lifecycle_test.go` | A returning write gives way to a keep that was first applied after it | It stands if it came after the keep's conflict | The keep had given way to it before the restore |
| The same | An op with no first position is later than every returning one | It gives way to one whose author may have read it in the lost history | [It undid their work](returning-edits.md#one-order-for-each-pair) |
| `lab/promises/restores` | No device retried a delete that was rejected as `record_in_use`, and any order of that customer was ground for one | Devices retry it, and it must succeed in the end. The ground must be an earlier order that the retry had not seen | The check accepted the rejection too freely |
| The same | A device's own edit may show without its record only while it has no verdict, or after a retry. A contested create is excused only while it has none | Also between a restore and the next sync, if no sync has finished since it was saved | Verdicts come before the downloads. The view is the one that the check accepted while the edit was pending. This accepts more than the old rule |
| The same | An edit is on a namesake unless its job has the `initial` that its author saw | If its author saw a job that two creates had made, the `initial` of either | They are one record, and a second restore can lose the second create until its device returns (seed 22103) |
| The same | An edit that shows, and is not yet saved, counted as having a verdict in that rule | It counts as pending, as in the rule beside it | It has no verdict (seed 22107) |
| The same | A record with a pending create in a partition is not judged | Nor is one with a pending create through a filter | Either may be bound for `id_taken`, and then does not show (seed 22104) |
| The same | A view must have each item that any of its edits changes | It must have each that one of them adds | A change that returns before the addition is a stray conflict (seed 22107). This accepts more |
| The same | Each pending edit has a mark | One with no mark is left out of the list | A retry on an entity whose first write is lost now follows an edit that only creates the entity (seed 21602). The retry itself is judged as before |

The judge still requires one exact value for each field, and a conflict for each loser whom the winner had not seen.

## An excuse that was taken back

The check requires a device to show or list each of its edits at every read. It briefly excused a retry whose job the device lacked (seeds 22116 and 21604). Two more seeds then failed with no retry, and the fault was the device's:

- In 21607 the device had no copy of the job, and the verdict took the edit off the pending list before the download came. The edit now stays listed until its record has come.
- In 21606 the job was on show with the applied edit, and then went for two seconds. The trace fits a download that had ended before a colleague sent the job again. Such a download is now discarded, which costs a second one. To carry the old record into the new copy was not tried, since it would show parts of edits from the lost history.

## A second reading

The rows are in the order of the table above. The reader had not written them.

| Rule | Right, and as strict? | What was tightened |
|---|---|---|
| A returning write stands against a keep | Both. The keeper chose between two older values, and had not seen this one | Nothing |
| An op gives way to one that may have read it | Right, since the server cannot know. It was less strict: the judge excused every addition that a removal kept out, so a guess could be silent | A guess now needs a conflict, unless a remover had seen the addition |
| Retries of `record_in_use` | Right, and stricter | Nothing |
| An edit shows as if pending until the next sync | Right: the technician sees what she saw before the verdict. It was less strict, and the excuse covered that id in every space | It covers only the edit's space, unless the job is one that moves |
| The `initial` of either create | Right only after a second restore. It also excused a true namesake with no restore, since a doomed pending create counts as a second one | It needs a second or later restore, after which the edit's author had not yet synced |
| An unsaved edit is pending | Both. Saving changes nothing on her screen | Nothing |
| A create through a filter is not judged | Right only if the id has a rival. Every such create was excused, as was every one in a partition | Both need a create of that id, in that space, on the other side |
| A view needs only the items that are added | Right, but nothing checked the conflict that it relies on | Each applied change to an item that is missing at the end must be the loser of a conflict |

## What further seeds of the resolver's laws found

The first 1,500 seeds of two laws had 14 failures, and later seeds had more. Three causes were in the server:

- A retry added a member that its author had removed in a later launch, which cannot name a rejected edit. Cursors now decide, and she is told. The first guess had been that the judge was wrong.
- A held keep ranked where it was released, and so beat writes that had been held after it.
- A field remembered only the last removal of a piece, although late ops have no one order. Keeping those that ranked later still failed on seeds 6127 and 7357. It now keeps each writer's last.

The stories' server did not log a released edit as a repeat, as the real one does (seed 209). These rules of the judges changed:

| Old | New | Proof |
|---|---|---|
| The lifecycle expects a retry to add its member | Not if its author has since removed it. If she did so by a whole copy, there must be a conflict | In 1257 Bo adds a member and removes it. The other judge already had the rule. So also 644 and 665 |
| A second retry hides what arrives under it | Not once the copy holds the first | In 676 of any schema, Ana's screen has the very value that she was thought to have missed |
| A held edit that is sent again hides what arrives | Not once the copy holds a later edit of that device | The same is so in 770 and 7699 |
| A returning write can give way to its author's earlier one | It never does | In 5480 Di's last word was to delete. The server's rule had changed without the judge's |
| A keep ranks by the first position of hidden work | Work in a record below counts from its arrival | It met each delete that stood by then, so none of those is news to the keeper (4879) |
| A sum's base has all or none of its author's pending additions | It may lack her first few that were rejected or held. This accepts more | They leave her screen with their verdicts. In 4023 she saw the true figure. The total must still be exact |

### A second reading of those six

| Rule | Right, and as strict? | What was tightened |
|---|---|---|
| A retry adds no member that its author removed | Both. It still allows one value | Nothing |
| A second retry hides nothing | Right, but it took the device's rule on trust | When the judge thinks that no edit shows, the screen must equal the bare copy |
| Nor does a held edit that is sent again | The same | The same |
| A returning write stands against its author's earlier one | Both | Nothing |
| Work in a record below counts from its arrival | Right for a new keep. The server also applied it to a returning keep, which then undid a later delete (22612) | The server was fixed. The judge already forbade that |
| A sum's base may lack some additions | Less strict, and its proof is wrong. In 4023 the verdicts had not come: her screen had both -2 and +2, which cancel. The true ground is that an op does not say which verdicts had come, so such a base fits an innocent history. The difference that she meant is added exactly | Only edits that she had saved earlier may be left out. On seeds 20000 to 23999 it excused none of 384 unexplained bases |

## Eight more seeds

| Seed | Cause in the server | Fix |
|---|---|---|
| 3007 | A repair found only overwrites anew | It also asks each delete what it had not seen. A parent's delete is still missed, since a repair reads one record |
| 6665 | A moved word counted as neither added nor removed | A late move of a word that has gone gives way as an addition does. To undo the move was not enough, since the merge may see the other of two swapped words as the one that moved |
| 2523, 7032, 11333 | When any claim of an op ended, all its side effects became claims, even on colleagues' parts | Only those do that the ended value had a part in, and not if a conflict holds that whole value |
| 26041, 27073, found later | A writer's removal from a stale form displaced her earlier one, which had read further and alone kept a returning addition out | Both are remembered, as are two that rank in different epochs (40527) |
| 26864, found later | A trimmed keep lost its own rank, so a later keep gave way to its own conflict's winner | The key that stays has that rank |

These rules of the lifecycle's judge changed:

| Old | New | Proof |
|---|---|---|
| A late addition meets only the removals since the member was last added | If the member is absent, it meets every later removal | In 4969 Cy adds, removes and adds, and Bo removes. The judge wanted Cy's first addition, which had been held, to bring the member back. So also 20357. It still allows one value |
| A keeper may not have seen a value under her own pending write | She has seen it if it is the winning side of the conflict that she settles | The conflict shows her that very value (11028) |
| A base that lacks some rejected additions has only those of its own form | It may have her launch's other earlier ones. This accepts more | In 7379 a stale form shows 54,986 items, with a rejected 5. A fresh one, after the verdicts, shows 54,993. Both are 4,582 boxes, with one cursor |

### A second reading of those three, and of edits with no mark

The counts are from seeds 60000 to 63999.

| Rule | Right, and as strict? | What was tightened |
|---|---|---|
| A late addition meets every later removal | Right, and it decided a value twice. It was less strict about conflicts: an earlier removal that only a guess put after the addition needed none | If only guesses keep an addition out, and no remover had seen it, there must be a conflict. No seed breaks that, and none reached it by an earlier removal alone |
| A keeper has seen the winning side | Both. It needs that very conflict and that very value, and excused 27 of 34,221 unseen losses | Nothing |
| A base may have her launch's other additions | Right, since such a base fits an innocent history, and the total must still be exact. It excused none of 462 unexplained bases | Nothing |
| A pending edit with no mark is left out | Too loose. It hid every such edit, so an empty or invented one passed, even if it still waited at the end | The edit must only create customers, with no values, just ahead of an edit to those customers. Any other edit with no mark is a violation |
