# A whole copy dropped a colleague's item from a wrapped array

**Found by** an independent test of the fix for [shifted pieces](removed-inspector-comes-back-untold.md), which had caused it.

**How it showed.** Bo changed [Ana] to [Bo, Ana]. Ana synced behind her open form, and saved it by id with [Ana, Cy]. Bo was gone, with no conflict.

**Cause.** The write now stayed whole, so nothing saw that its first item went back to an earlier value.

**Fix.** A whole copy that has shifted pieces counts as a return if any of its parts is one (`model/resolve/field/copy.go`).

**Test.** The story "A whole copy shifts the items of a wrapped array back" in `spec/vectors/lenses/recut.yaml`.

**Cost.** None was measured.
