# Old apps read null from a wrapped field that one had cleared while a newer app appended

**Found by** an independent test of merging.

**How it showed.** The crew was [Al]. Bo's old app cleared the lead, and then Ana's offline [Al, Cy] arrived. The crew read [Cy], and old apps read no lead. Had she seen his edit, they would have read Cy.

**Cause.** Her write was cut into the first item and the rest, and only the rest had changed.

**Fix.** Such a write now replaces the array with the merged one, so its first item is the lead. The cleared item stays out, and so nobody has a conflict.

If the clearing arrives last, old apps still read null beside [Cy]. So they do with no race, since whoever clears a field must read back what he saved.

**Test.** "An old app clears the first item" in [wrap.yaml](../../spec/vectors/lenses/wrap.yaml).

**Cost.** An independent test found two needless conflicts that the first form of this fix had caused. One was with a newer app that had emptied the array. The other was with an old app that went on to name a lead without having seen Cy, and so replaced her. That lead now goes before her, and the same story tests both.
