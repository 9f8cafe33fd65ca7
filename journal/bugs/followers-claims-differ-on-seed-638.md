# A later key joined two items in a repair, and gave a follower other claims than its leader

**Found by** a longer run of random histories.

**How it showed.** Seed 638 broke the law that a follower has the leader's claims. The claims first differed when a version named a key for the items. A story then showed the worse effect. Ana and Bo had each added a "seal" before there was a key, and the amendment of another field made one item of the two.

**Cause.** A step of the history was taken again with the merge settings of its own time, but with the keys of the present catalog.

**Fix.** A compiled field has the keys of its own era.

**Test.** `TestRareHistoriesLeaveAFollowerTheLeadersClaims`, and the story "A later version names a key for the items of an array" in `spec/vectors/lenses/disputes.yaml`.

**Cost.** None.
