# `first()` was thought to take the wrong child once the retention has passed

**Who found it.** The model that designed [the order of births](../order-of-births.md), by reasoning. It was listed as a known issue, and never seen.

**The reasoning.** A child that returns after a restore passes a sibling only if that sibling's history has its create. Histories expire with the retention, so a child that returns later than that would stay behind.

**Why it cannot happen.** Expiry does not drop a record's first create. That is an entry of its own kind, `birthEntry`, and `dropHistory` in `model/resolve/forget.go` keeps it. `CreationOf` reads just that entry.

**What was played.** On a real node with a retention of 3 s, a restore lost Ana's photo and Bo's later one. Bo returned, and his photo was edited for 20 s. A rejected edit from after his return expired meanwhile, so the sweep had passed that position. Ana then returned, and hers became the job's first photo. An earlier story with a retention of 2 s had ended alike. So the line was deleted from the known issues.

**Review.** A second model read this, and agrees. `dropHistory` changes only entries of steps, `rewrite` keeps the birth entry in front, and `claimsOn` reads it there. It played no story.
