# A publication was confirmed although only half of the nodes had stored it

**Found by** an independent test of machines' faults, by a model.

**How it showed.** Two of four nodes were down. `token revoke` failed, and `migrate publish` said "already published" after 30 s.

**Cause.** The first request failed for want of a majority of the mirrors. Its repeat found nothing to append, and so did not wait for them.

**Fix.** A command that finds its entry in the catalog already waits for the mirrors too. A revocation that is in the directory but is not confirmed is now noted in the file store all the same, so that a restore keeps it.

Both commands therefore fail while half of the nodes are down, although the change is in force on those that are up. To confirm with half would need every one of four nodes to answer after a power cut, where three do now. That trade was not made.

**Test.** `TestARepeatedPublicationIsNotConfirmedUntilMostNodesHaveStoredIt` in `internal/edge/api`.

**Cost.** A publication that changes nothing takes one more round trip, and fails unless most nodes are up.
