# Dating a form

A save must claim to have seen only what its form had when it was opened, and that form's own saves. Records are plain data, so the device has to work out when that was.

## The problem

The device looked for hidden changes at each sync, and moved a form's whole cursor back across them. That took a rule for saves, one for restores, one for moves and one for changes that were taken back.
Four stories still lost a photo in silence: [a second save](bugs/second-save-of-a-form-removes-an-unseen-photo.md), [a list that the version lacks](bugs/form-removes-an-unseen-list-of-photos.md), [a restore](bugs/form-across-a-restore-removes-an-unseen-photo.md) and [a relaunch](bugs/restored-form-removes-an-unseen-photo.md).

## The design

A form has two dates. What its values show was seen up to the last time that the device showed those values. What they cannot show was seen only up to the first.
A copy that may be older than all that the device remembers is as old as its record.

Nothing is decided at a sync. A save asks whether it destroys a value that does not follow from those on show, and only then sends the earlier date.
So a wrong date can cost a conflict only where a hidden value really goes. Both clients do this, in [`unseen.ts`](../js/client/src/edit/unseen.ts) and [`opening.go`](../model/lower/opening.go). No format or protocol changes.

| Option | Why it lost |
|---|---|
| Send the earlier date for everything | It was tried before, and gave [conflicts with changes that had been taken back](bugs/fresh-form-conflicts-with-a-value-sent-back.md) |
| Put a token in each record | By reasoning: it would show in apps' comparisons and in what they store, and a form that picks its fields would drop it |
| Give out a new object after a hidden change | By reasoning: it helps no copy, and draws lists again for nothing |
| Date a copy by the newest cell that it shows | By reasoning: a program that sends a record back unchanged would make an old copy look new |

A copy from an earlier launch was at first [taken for a new one if its values had come back](bugs/restored-form-whose-values-came-back-removes-a-photo.md).
By reasoning, a hidden value that a record was created with counts as seen by every form, until a colleague writes its field again. A device cannot tell which item of an array that write changed, so an undated copy then doubts them all.

## What it costs

An app that passes deep copies has a conflict whenever it destroys a colleague's hidden value in a record that has not visibly changed since the launch first read it.
A form's removal of an entry may read, once for each launch, the tables of the lists that its version lacks.

`make ordinary SEED=91001 SAVES=60000` had 29 needless conflicts before, which is 4.8 in 10,000 saves. The first version had 45, [by a mistake](bugs/undated-copy-doubts-an-item-that-it-leaves-alone.md), and the present one has 28.
That is one run each, and the later two had other fixes too. All three had the same silent loss of an order after a restore, in season 91001.6, which is not traced.

## What the random test found

[The properties of saves](../js/client/test/meaning.test.ts) ran on 510 schemas of 12 stories, with the seeds 1000 to 1049 and 2000 to 2034. Three failures were the judge's, which demanded one order of two appends, or a conflict for a removal that stood.
Two were bugs in merging: [a rejected first item](../lab/bugs/rejected-first-item-leaves-a-gap.test.js) on seed 1016, and [a withdrawn split](../lab/bugs/withdrawn-split-cuts-a-text.test.js) on seed 2006.
