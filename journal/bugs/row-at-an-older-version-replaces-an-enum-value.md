# A row at an older version replaces somebody's enum value with no conflict

**Who found it.** Random stories of upserts showed it while imports were being fixed (seeds 65 and 1126, of which 65 fails on release 0.4 too). An independent test, by a model, wrote its script.

**How it showed.** An import set a status that only version 2 has, and Ana set another. A changed row at version 1 then replaced hers with no conflict. The script is `lab/open/office/row-at-an-older-version-replaces-a-status-with-no-conflict.mjs`.

**The cause.** The row's version shows her value as equal to the base. The independent test confirmed that for both seeds, and the script passes if version 1 can tell her status apart. That the fault is in `baseShows` (`model/resolve/field/claims.go`) is only a guess.

**It is open.** No fix was tried or designed. One of 120 further random stories failed in a way that looks the same.
