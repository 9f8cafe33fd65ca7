# A scope on an entity gave none of the records that refer to it

**Found by** an independent test of scopes, by a model.

**How it showed.** A subcontractor was given her customers by id. She got no orders until somebody wrote a field of the customer.

**Cause.** A child takes its labels from its parent's stored record, and an entity has none until it is written.

**Fix.** `rules publish` refuses a file in which a collection would go with an entity, and says to give that collection a scope on its reference, which does what the operator meant. To label missing records would have put rows with no record in the index, for no gain over that.

**Test.** `TestAFileThatIsUnclearOrGivesAwayWhatItHidesIsRefusedWithItsLine` in `model/schema/migration`.

**Cost.** Nothing.
