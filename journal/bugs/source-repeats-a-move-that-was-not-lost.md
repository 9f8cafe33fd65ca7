# After a restore, the source repeated a move that had not been lost

**Found by** two of 16 random days of a utility, which a model had written. Release 0.4 has the same code.

**How it showed.** A dispatcher moved a job, and the office later moved it back. After a restore from a backup that had both, the job and its row went to the dispatcher's crew again. Nobody was told.

**The cause.** The journal keeps a move that was written back, to make it again if it is lost. A batch whose edit has followed its record is sent again after every restore, however old. The source's own moves have keys, so a repeat does nothing, but this move had never been made under one.

**The fix.** Such a move is repeated only if the restore has lost all of the batch's edits to the space that it left. Any of those came after the move.

**The test** is `TestARestoreRepeatsNoMoveThatItsBackupHas`.

**The cost.** Nothing.
