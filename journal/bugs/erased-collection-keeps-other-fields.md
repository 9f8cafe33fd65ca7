# An erased collection keeps the fields that the named version lacks

**How it showed.** Version 2 removed `customers.birthday`, and version 3 dropped `customers`. With the first two retired, `shapeshift erase field customers --version 2` said that `customers` was erased. The names went, but the birthdays stayed in the log and in an export at version 1. The same happened to a field that was added after the named version, and to a field of an object. If fields have been both added and removed, no one version names them all.

**Cause.** The command turned the path into slots by the fields of the named version alone.

**Fix.** It now follows the collection, the list or the object from that version to its parents and children, through renames, and takes the fields and lists that it has in each. It stops where the thing is removed, so a later one of the same name is safe. A field that the named version shows somewhere else is left alone. If a version in use shows any of the rest, the erasure is refused as usual.

**Test.** `TestWhatAnErasureOfFieldsNames` in `model/schema/migration`.

**Cost.** An object or a collection cannot be erased as a whole while a version in use shows a field that once belonged to it. Its other fields can be named one by one.

**Review.** The test fails without the fix. It erases no field that a version in use needs, since every slot that it adds passes the catalog's check as before. We tried objects and lists that were renamed, replaced, turned into a text or given all new fields, and it [followed the wrong object](erased-object-is-mistaken.md) in two cases.
