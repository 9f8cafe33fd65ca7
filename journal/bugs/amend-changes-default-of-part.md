# An amendment changed the default unit of a record that a new app had created

**How it showed.** Version 2 took a depth apart into an amount and a unit, whose default was "m". A record that was created with neither read "ft" once the lens was amended to read an empty depth as feet. So did one that was created with an amount alone.

**Cause.** The create did not write the default of a part, since that would have given the empty old field a value.

**Fix.** It writes that default too, in a cell that keeps its base. The fold passes over that cell for as long as the lens gives the same default. So nothing changes until an amendment, and after one the record reads as if it had been created under the amended lens.

**Test.** The stories "the default of a part that a create took" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** One more cell for each such part that a create leaves out. Nodes and devices must upgrade together.

**Review.** Without the fill, the story of the amendment fails. A second create, a racing write by an old app, and an amendment that is taken back did no harm. A later version that converts the part [did](converted-part-fills-an-empty-field.md), and that is fixed.
