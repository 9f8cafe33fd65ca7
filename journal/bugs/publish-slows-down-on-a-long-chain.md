# `migrate publish` slows down on a long chain of versions

**Found by** a probe of long chains on a real node.

**How it showed.** Each version added an enum value, and a field to an array's items. Version 35 took about 2 s on busy cores, and the probe had not reached version 100 after 600 s.

**Cause.** The check of one new version makes about 260,000 allocations at version 16, and 1,020,000 at version 32. Planning it makes under 4,000. Each field of the items was looked up anew for every older version, and each lookup searched all lenses for each of that field's forms. Each lens over items was also tried on 200 sets of values, and once more for every field.

**Fix.** A field is looked up once for a whole report, through an index. A lens that reads no field of wide items is tried on two sets of values. Of several versions that are checked at once, only the last is compared with every version in use. All 500 versions of that chain are now planned and checked in 25 s on busy cores. A version is refused if it would give one field more than 2,097,152 slots times lenses, since every slot holds a route through them all.

**Test.** [long_chain_test.go](../../internal/services/check/long_chain_test.go) counts the work, and [chain_test.go](../../model/schema/migration/chain_test.go) has the refusal.

**Cost.** A node still compiles the whole catalog for each version that it publishes. So one command that published 499 of these timed out after 330, in two minutes on busy cores. [The command now goes on by itself](long-publish-times-out.md).
