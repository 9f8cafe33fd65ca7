# A rule on deleting a part guards nothing

**How it showed.** A job's cost was extracted into `bills`, and a rule refused every delete of `bills`. It was published without a warning. A delete of a bill was then applied, and cleared the cost. A rule on creates did not stop a create either. A `valid` rule did apply.

**Cause.** A part has no record of its own. Its create and its delete are sent as updates of the whole, and the rules saw only that.

**Fix.** For a rule on a part that is not on updates, an update that fills in a blank part is its create, and one that leaves it blank is its delete. That goes by the values, so it holds too for an old app, which has no part and clears the fields.

**Test.** "a part is created when it is filled in, and deleted when it is cleared" in `spec/vectors/rules.yaml`, for Go and for the SDK.

**Cost.** The rules keep all the fields of such a part in their excerpt.

**Review.** The story fails without the fix. I tried a part with a required field, a sum and an array, after a rename, cleared by each of three versions and in two ops, and filled in again after a delete. All were judged rightly, and that is now a story. A rule that is also on `update` takes the first filling for an update, which the guide now says.
