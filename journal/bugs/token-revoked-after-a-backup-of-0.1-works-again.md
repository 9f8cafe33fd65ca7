# A token that was revoked after a backup of 0.1 worked again

**Found by** a review of the defaults.

**How it showed.** A restore of a backup of release 0.1 kept every token, although nothing said which had been revoked since.

**Cause.** That was on purpose, so that an upgrade by a restore would sign nobody out. [An earlier fix](../defaults-read-again.md) had been taken back for that reason.

**Fix.** Such a restore revokes every other token, as any does that has only backups. It cannot tell a planned upgrade from a disaster, and only one of the two mistakes can be put right by signing in again.

**Test.** "a restore of an old backup revokes every token unless it is told not to" in [server.test.mjs](../../lab/released/server.test.mjs).

**Cost.** A script that restores a backup of 0.1, and goes on with other tokens that it has, must add `--keep-tokens`.
