# An erased collection keeps the fields that the named version lacks

**How it showed.** Version 2 removed `customers.birthday`, and version 3 dropped `customers`. With the first two retired, `shapeshift erase field customers --version 2` said that `customers` was erased. The names went, but the birthdays stayed in the log and in an export at version 1. The same happened to a field that was added after the named version, and to a field of an object. If fields have been both added and removed, no one version names them all.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/erased-collection-keeps-other-fields.test.js`, which is expected to fail.

**Cost.** None.
