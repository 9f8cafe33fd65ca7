# A `merge` setting on one side of a partition applied to the other side too

**How it showed.** `stock.count` had `merge: sum`, and `readings.bar`, from the same old column, had no setting. Two corrections of a reading from 10 to 12 gave 14.

**Cause.** A version kept one rule for all the fields that come from one old field. A write also merged by every field of the newest version that it reaches, whichever side its record was on.

**Fix.** The nearest form of the field gives the rule. A rule that only some sides have is used only if one of the racing writes was made on such a side. An `alter` that changes the rule on one side gives the field a slot of its own there.

**Test.** The stories "the sides of a partition have rules of their own" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Two apps from before the partition that both change such a field have a conflict, since only a lens could tell which side the record is on. A file that gives one side a rule compiles to one more slot.

**Review.** The stories fail if the nearest form does not give the rule, and also if a one-sided rule counts for every record. A reading was not added after a rollback, in a backlog, or once its record had left the stock. But stock in boxes [lost its loose items](one-sided-sum-loses-its-remainder.md), which is now fixed.
