# The PostgreSQL source took a lost addition out of a sum twice

**How it showed.** A device added 5 to 10, and the row got 15. A restore lost that for good. The office set the row to 10, and the record became 5. The row's line still said only that a restore had lost edits.

**The cause.** A change to a sum is sent as a difference. The office may be taking out what is lost, or withdrawing 5 while the addition is still to return, and the two make the same bytes.

| Option | Why it lost |
|---|---|
| Send nothing if the row's new figure is the record's | A real withdrawal of the same amount would go, and 1 is a common amount. So would an addition that equals one which is still being written back |
| Hold the change until the device returns | Write-back of that field would wait too, perhaps for ever |
| Have the server doubt it | A program's write to a sum is an increment, and is never doubted for its base |

**The fix.** The difference is still sent. If the row is listed as `restored` and the record's figure is not the row's, the source logs both changes, with their figures and the remedy, and puts that in the row's line.
The line now ends once the record has the row's new figure, whether the device returns or somebody corrects the record. It costs one indexed query for each batch that changes a sum.

**The test** is `TestAChangeToASumThatARestoreHasLeftShortIsTold`.

[A script](../../lab/open/admitted/taking-a-lost-addition-out-of-a-row-takes-it-out-of-the-record.mjs) shows what is left: the record still goes down to 5, since none of those options could tell the two cases apart.
