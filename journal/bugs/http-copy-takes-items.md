# To copy a record over HTTP empties the original's lists

**How it showed.** A program read a record over HTTP, and created another with the same values. The items of its list had their ids, as every read gives them. The create was applied, and the original's list was then empty, with no conflict. The SDK copies such an item under a new id, and the guide to imports warns of it, but the HTTP guide says nothing.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/http-copy-takes-items.test.js`, which is expected to fail.

**Cost.** None.
