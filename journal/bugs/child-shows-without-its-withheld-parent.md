# A child that is added while a download is being stored shows without its parent

**How it showed.** In the promise check's run of restores, with seed 9050, as D1. For two seconds after a restore, a device showed the mark of its own edit without the job. An earlier run with seed 9051 had reported the same, and its record was not kept.

**Cause.** A download withholds a record that has moved in, along with the children that queued edits give it. An edit that was made while the download was being stored was not in the queue yet, so its child stayed on show.

**Fix.** The view hides a pending child if its parent is withheld and its author had seen that parent.

**Test.** "a child that is added while a download is being stored is withheld with its parent" in `js/client/test/restores.test.ts`.

**Cost.** None.

**Review.** A second reader made other edits while the download was being stored: a child and a grandchild in one edit and in two, a child of a queued child, a change to a queued child, and a record that is given the withheld parent.
All were hidden with the parent. With no earlier edit in the queue, the parent showed, and so did its children. No bug was found.
