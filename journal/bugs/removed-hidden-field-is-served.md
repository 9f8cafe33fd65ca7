# A removed hidden field was served once the rules were published again, and its replacement after a rollback

**Found by** an independent test of scopes, by a model.

**How it showed.** Version 2 removed the hidden `price` and added `cost`. Rules for version 2 cannot name `price`, so to publish them, as our own warning asked, sent every old price to every technician. A rollback of version 2 sent every cost. A dropped collection with a narrow scope went with its parent in the same way.

**Cause.** What is hidden was worked out from the last rules file and the newest version alone.

**Fix.** It now follows from every rules file in the catalog. A field stays hidden, from the same users, until a file that can name it leaves it out. Any newer version that lacks the hidden field counts, rolled back or not. A table that the rules' version lacks is judged by the last rules whose version had it. [The design](../hidden-stays-hidden.md) has the options.

**Test.** `TestWhatHasBeenHiddenStaysHidden` in `model/rules`. `TestWhichParentAChildGoesWith` there has the collection.

**Cost.** To compile the scopes takes time in proportion to the number of rules files. Fields that 0.4 had begun to serve are hidden again.
