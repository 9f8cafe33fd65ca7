# A device shows a pending whole cut otherwise than the server will store it

**How it showed.** `make test-audit` failed once. A record had an empty `studio` and a `town`, which are parts of `maker`. A tablet had pending edits to other fields of it, and then wrote a `maker` with three separators.
After an upgrade it showed three of the four pieces as the studio, where the audit's model had one. The edit had no `follows`, so by section 8.9 it was not rebased, and the model was right.
A real node stores what the model wanted, so the parts changed on the screen once the edit had its verdict. Nothing stored was wrong, but a further edit would have begun from the wrong parts.

**Cause.** An op names the edits that it follows only once it is saved, so the SDK's view works that out for itself. It took an op to be on top of any pending edit to the same record, where the saved op follows only those whose writes it replaces.
A write that is on top is rebased, and is then cut like the present parts if those are odd.

**Fix.** The view asks what the saved op will: whether one of its writes has a base, and marks the slot of a pending one. The Go client shows its ops with their real `follows`, and did not have the mistake.

**Test.** "a whole shows as it will be stored" in `js/client/test/merging.test.ts`. The recording that showed the bug still fails the audit, as it should.

**Cost.** None. The search for the cause also found [three gaps in the audit's model](../test-changes.md#three-gaps-in-the-first-audits-model), each of which could fail a correct run.

**Review.** We compared the view's test with the one by which a saved op gets its `follows`. On a real node, 200 records then had random pending edits to a whole, its parts and two other fields, over three launches in two versions. Each showed before the sync just as it did after it.
