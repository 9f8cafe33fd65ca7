# An old app's correction moved the city into the postcode

**Found by** an independent test of migrations and rollbacks.

**How it showed.** Bo saved the street "Flat 2, 5 High St" and the city York, with no postcode. Ana, whose version has one address, changed "Flat 2" to "Flat 3". The city became "5 High St", and the postcode York.

**Cause.** A text was cut like the record's parts only if it had a separator after every part but the last. The lens leaves out empty parts at the end.

**Fix.** `cutLike` in `model/resolve/field/put.go` accepts empty last parts, and a part that has gained or lost pieces. It takes the cut that leaves the most pieces where they were, and the lens's own if none is better. Where no part holds a separator, the lens cuts as its `rest` says.

**Test.** The story "Parts that hold the separator stay as they are" in `spec/vectors/lenses/recut.yaml`.

**Cost.** A write to such a text tries one cut for each part.
