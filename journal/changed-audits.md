# The audits' expectations that changed

The audits in [`lab/audit`](../lab/audit) and the stories in [`lab/bugs`](../lab/bugs) were written for release 0.1. A model that did not write the second core moved them onto it.
This page lists every expectation that changed, and what the audits found.

## A judge in place of the old specification

`oracle/family.js` and `oracle/sight.js` were 565 lines that repeated the old core's merging, step by step, and so shared its mistakes. There were three ways on.

| Option | Outcome |
|---|---|
| Repeat the new specification | Not built. It would share the new mistakes |
| Retire the run, since the check of ordinary use judges by meaning | Rejected. That check has neither six versions with every kind of step, nor a test of every read under faults |
| Ask the change feed what each edit did, and judge that | Built |

A write to a value with no parts still has exactly one right result, which the model predicts. For a whole with parts, an array or JSON, the model takes the feed's result. Then `intent.js` requires that it
changes the parts which the author changed, and no others. Every read must still equal the model.

The new judge is looser in one place. If a text can be cut in several ways, or an array has raced, it accepts any reading, or the write staying whole, where the old one demanded one.
It is stricter in three:

- It checks P12, which the run never did. Each value that is replaced unseen must be in a conflict between those two edits. A full run has about 12,000 of those.
- It checks the values in the change feed, at two versions.
- An HTTP writer's value is left out exactly when the record shows it. The old checker accepted any moment while the edit was on its way.

The workload changed in two ways. No edit is now rejected for a deleted record, so a rule refuses 4% of them, and others are still made on top of rejected ones.
And the one work of six that is deleted and restored gets no writes of wholes, since no feed says how a write out of sight has merged.

The tests of `sight.js` went with it. They covered its excuses for cursors and bases that the old log altered. A short run now spoils its record in 14 ways, up from 12.

## Changed by the design

| Where | Before | Now | Why |
|---|---|---|---|
| Both runs | A device's write to a deleted record is `record_deleted` | It must be applied | A change to a deleted record is applied out of sight |
| `stories`, `positions`, `busy`, `combinations`, and three stories in `lab/bugs` | A delete gets an edit rejected | A rule does. The case of the delete is kept beside it, except in the two stories about corrections and items | The same |
| `positions` | A position for a deleted item is dropped, and left out of the log | The item comes back with it, and the log has the edit as written | The same |
| `positions` | A delete and a position below it, in one edit, are `record_deleted` | The record is deleted first | An HTTP edit is rejected if all its records are deleted |
| The second run's feed | Each applied edit has its values | One to a deleted ticket has a line with its subject and no values | The same |
| `past` | A lost edit is `overtaken`, or stays lost on an old disk | It returns once and in order, from the device or its copy | Lost edits return unasked |
| `combinations` | After a restore, an edit waits for `resend()` | Nothing is set aside | The same |
| `chase`, and two stories in `lab/bugs` | An edit to jobs in two spaces is applied | It is `parted` and in neither job, and is once in each after a retry | An edit is atomic |
| The second run, `chase` | A device shows a merged text or whole at once | It may instead show exactly what it typed, until it has the result | A merge of text or parts may wait for the verdict |
| `lab/bugs`, a repeated value | A value that repeats a rejected edit's should be written | It is in the rejected edit, and a retry applies it | A device writes only what differs from what was shown |

## Changed by details of the design

The design's summary of what users see does not have these, but its rules do.

| Where | Before | Now | Why |
|---|---|---|---|
| `combinations` | Somebody who had never used the old space could not edit a moved record | The same, but the edit is `forbidden`, and is kept in the new space. `cutOff` is checked too | For a time only `cutOff` stopped that writer. [That was undone](seats.md#cutting-off-writers) |
| `limits` | An edit that follows a move after the retention is kept in the old space | It is `forbidden`, and kept in the new one | A pointer is for ever |
| `churn` | A write to an expired box is `record_deleted`. For an item, either code was excused | It is `record_missing` only if the delete is older than the retention | An expired id leaves no trace |
| The second run, `chase` | A device's sum or set always has every change that its copy has | While it awaits the result of its own change, it may lack colleagues' newest ones. It may never lose one that it showed, or show one twice | A record that comes whole may or may not hold an edit that has no verdict |

## Excuses that were removed

- The second run looked for needless conflicts only on tickets that were never deleted and broke no rule. It now looks on all. There it allows a conflict between a delete and an undelete, and a doubt about a sum whose writer has had an addition to it rejected.
- It excused any conflict between two edits of one user. It now excuses one only if that device was put back to an old copy between the two.
- It excused a conflict that named a bystander, whose old app had written the whole place.

## Changed only in how they look

`damage` reads an abandoned log with `cluster salvage`, where it searched the bytes. `tickets` builds the Hello of protocol 8.

## What they found

| Bug | Found by |
|---|---|
| A late edit could hang a moved record under any record of the new space, by a reference that cascades | `permissions` |
| To save null or `[]` in a wrapped array could give the other | The new judge |
| A conflict over an item whose id two records shared named an id that its collection did not have | `lab/bugs` |
| After a download, a device's edit with no verdict covered its later edits that had theirs, so a field went back | The second run, with `--trim` |
| A backlog to moved records never got a verdict over short connections | `combinations` |
| A device's new child vanished from a stale copy of its parent, once its verdict came from the parent's new space | `chase` |
| One edit of 4,096 small merges into a large text took 3.8 GiB. It is now `too_large` | `hostile` |
| Each of an edit's 2,000 deletes of one record walked its 100,000 children | `hostile` |

Three more are [still open](../docs/known-issues.md): a moving record whose view goes back, needless doubts about sums when the log is tiny, and strangers' forbidden edits among a space's rejections.
To list only the subjects who had written to the space was tried, and withdrawn: it also hid the edits of a colleague who may only read.

One wrong guess is worth keeping. When 411 edits of one launch were rejected as `record_missing`, it looked like a lost record. But the rule had refused the create of the launch's mark, and each later edit created that mark again.
A create on top of a pending create needs that one, although it has every field. Each edit was kept, and its device told, so the workload now spares a launch's first edit.

## A second reading

A model that wrote neither the core nor these changes read each row, the new judge in `intent.js`, and the differences in the second run's checker, `chase` and `lab/bugs`. It did not run the audits.

The rows follow from the design, and the stories in `lab/bugs` now assert more than they did. These are the looser ones:

| Looser | Verdict |
|---|---|
| Any reading of a text that can be cut in several ways | Sound. Only a part that holds the separator opens the choice, and whoever loses a part must still be told |
| A raced array may stay as written | Sound for values. But `makesChange` only counts items, so it would miss a wrong order after a race or a rejection. The laws of arrays check that |
| A sum with a pending change may lack colleagues' newest additions | Sound. It is a figure that was true, it never falls, and the final one is exact |
| A conflict between a delete and an undelete | Sound, since one of two wishes has lost. The excuse is wider than that: it passes any conflict with no field on such a ticket, and does not ask whether the two ops raced |
| A doubt about a sum after a rejected addition | Sound, and again wider than it must be: any earlier rejection of that writer's on that ticket excuses it. Both excuses can hide only a needless conflict, and never a loss |
| A value that repeats a rejected edit's is not written | Sound. Its author has the rejection, and a retry applies it |

Strangers' forbidden edits have since been left out of the list, in the way that is withdrawn above. [That has its cost](changed-verdict-tests.md#a-second-reading). Who may follow a moved record was not part of this reading.
