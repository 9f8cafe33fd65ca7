# After a restore, entries of a list stand in the order in which they came back

**Found by** an independent test of restores.

**How it showed.** Ana added a visit, and Bo a second. After a restore Bo reconnected first, and his visit came first. Nobody was told.

**Cause.** An entry that nobody has placed stands by the position of its create, and a returning create gets a new one.

**Fix.** A late create gives its entry the position that it first had. So does a held one. A restored log uses positions again, which would put newer entries first, so it now skips past those that a returning edit has used.

An entry that is added after the restore, before any has returned, can stand before those. Neither author had seen the other's.

**Test.** `lab/bugs/returning-edits.test.js`, and the twin stories, which now compare the order of lists.

**Cost.** One more cell for each such entry, and a few empty entries in the log.
