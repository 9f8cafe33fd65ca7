# A lost address came back with other parts than it had

**Found by** `shapeshift fleet faults`, after the fix for [shifted pieces](removed-inspector-comes-back-untold.md).

**How it showed.** The judge said that no conflict brought a piece back to the postcode, which had held separators.

**Cause.** The lost side was the whole text, which the lens cuts in its own way.

**Fix.** It is the parts in that case (`loseWhole` in `model/resolve/field/parts.go`).

**Test.** The story "A lost whole comes back with the parts that it had" in `spec/vectors/lenses/recut.yaml`.

**Cost.** None was measured.
