# A cascade that had been rolled back made an erasure destroy other records

**How it showed.** Version 2 made a reference cascade by mistake, and was rolled back. Erasing a customer later erased her five
inspections too. Moving her took them out of their crew's space. The same held for a cascade that only a retired version had.

**Cause.** Erasures and moves followed the links of every version that had ever been published.

**Fix.** `Catalog.BindingLinks` takes a collection's links from the versions in use. Retired versions, and then rolled-back ones,
decide only for a collection that no better version shows, so that data which no app shows is still erased with its parent. Each
replica goes by its catalog at that place in the log. A move still freezes whatever any version links, since its cargo may have
been read before a rollback.

**Test.** `TestOnlyTheVersionsInUseBindARecordToItsParent` and `TestARollbackThawsNothingThatIsMoving` in
`internal/shard/space/links_test.go`.

**Cost.** None.

**Review.** A job was erased after its list had been removed, and after it had been extracted, with the first version retired; and after the extraction had been
rolled back. Each time the items went with it. A migration that removes an extracted collection's link is refused.
