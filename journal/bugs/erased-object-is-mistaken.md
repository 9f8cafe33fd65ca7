# An erasure of an object follows the wrong one, or loses it

**How it showed.** One version renamed the object `home` to `site`, and added a new `home`. An erasure of the first `home` then named the new object's fields, and not those that `site` gained later. If the version instead renamed a field of the object along with it, the erasure succeeded and left the later fields.

**Cause.** The command [followed an object](erased-collection-keeps-other-fields.md) by its name first, and knew a renamed one only by a field that had kept its own name.

**Fix.** It follows the object's fields, by whatever name, and goes by the object's name only if they lead nowhere else.

**Test.** `TestWhatAnErasureOfFieldsNames` in `model/schema/migration`.

**Cost.** None. If one version removes an object and adds another of the same name, the catalog cannot tell that from a change of all its fields. They count as one, so the erasure is refused while a version in use shows the second.

**Review.** The test fails if the name comes first again. An object that was moved inside another was followed. One that swapped names with another, or took a name that another had given up, was not: [that is fixed](erased-object-takes-anothers-name.md).
