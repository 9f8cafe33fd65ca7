# An amendment silently parted records from their entity's values

**Found by** an independent test of the operator's tools.

**How it showed.** A split had "," for ", ", and its part was the key of the towns. Ana gave " Leeds" a manager. After the amendment her job referred to a blank "Leeds". `migrate amend` succeeded, and `migrate review` listed nothing.

**Cause.** An entity's id is made from its key, and its ops are stored under that id. The repair and both reports looked only at the lens's own table.

**Fix.** `migrate amend` reads each reference through the former and the present lenses. It fails, and lists each entity that has lost a record in this way, if anybody has written to it. `migrate review` lists the edits of such entities, and those that wrote a reference to one.

**The values are still not carried over.** We reasoned about that, and did not build it. An amendment can split one entity into several or join several into one, and offline devices go on writing to the former id. So a copy would not do, and ops would have to follow an alias.

**Test.** "an entity from which an amendment parts its records is listed" in `lab/bugs/amendments.test.js`, which failed without the fix. The test after it checks that since 0.4 [such an amendment is refused](../refusing-amendments.md) unless it is forced.

**Cost.** The list translates each such reference twice for each amendment of the version.
