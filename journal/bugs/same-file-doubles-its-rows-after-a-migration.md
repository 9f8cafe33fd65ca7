# A file with no ids was imported again after a migration

**Found by** an independent test of the back office.

**How it showed.** A migration made a whole number a decimal. The same file, run at the new version, made every row again, even the deleted and the erased ones.

**Cause.** A made id hashes each value as its field holds it, so `10` and `"10"` gave different ids. Renaming or removing a field changed the ids of a file with ignored columns too.

**Fix.** The row is also read at each version in which its columns fill other fields or kinds, and is there already if any of those ids is taken. An id that ignores types was rejected, since it would not find what has been stored. A file whose own `--map` had to change between the runs is not covered.

**Test.** `TestAFileWithNoIDsIsNotDoubledAfterAMigration` fails without the fix.

**Cost.** A file with no ids is read and checked once more for each such version.
