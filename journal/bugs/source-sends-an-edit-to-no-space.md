# After a restore, the source sent an edit to no space, and stopped for good

**Found by** the law of the source at rest, in 3 of 100 stories.

**How it showed.** The source started again twice a second, and logged only "see /v1/openapi.yaml for the endpoints". Its journal had a delete for the space with the empty name.

**The cause.** A child's create was waiting for a lost parent, and its row was deleted meanwhile. The plan that retried the create held "the record is live", for the sake of the delete to come. When the create was refused in the same batch, that stood, since only an earlier batch could replace a held value. So the shadow had a live record with no parent and no space.

**The fix.** A refusal replaces what its own batch has held. A step with no space is also listed, and never put in the journal.

**The test** is `TestARowThatIsDeletedWhileItsRefusedCreateWaitsStopsNoOther`.

**The cost.** Nothing.
