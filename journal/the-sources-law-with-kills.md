# The source's law, with real kills

**The problem.** `TestAtRestEachRowAgreesWithItsRecordOrIsListed` stopped the source by ending its context, in the test's own process. Only the other law killed a process, and that has one fixed set of tables.

**The change.** The law at rest now runs the command, and kills it. It held on 500 new stories, seeds 11000 to 11499.

**What it missed.** It passed 250 stories on a build that [stopped for good after a restore](bugs/source-default-replaces-what-was-just-typed.md), which ten of twelve long days showed at once. Its tables have no default that a record leaves to them. It has no filter either, and its tables' shapes are fixed: only their types, partitions, replica identity and triggers are random.

**PostgreSQL 14.23.** The package's tests were run there once, without the other law, and 104 of 111 passed. Six of the rest use or expect what later releases added. The seventh expects a copy to give way before its last check, and there it ended without having to. That was not traced further.
