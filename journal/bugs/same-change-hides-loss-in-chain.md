# On a busy record, a part was replaced unseen and nobody was told

**How it showed.** A full-length fault run broke P12. A new app cleared a city. An old app that had not seen this cleared it too, through the address, and
then gave it a value. On a record with few cells that is a conflict. On one whose conflicts were chained there was none.

**Cause.** The old app's second write seems to keep the city, since its base has just what the new app wrote. A chain therefore also asked about the last
cell with a claim on the city, if that cell was a write to the city itself. Here the last claim was the old app's first write, which hid the new app's.

**Fix.** A slot's claims remember the last write to that very slot, and it is asked about whatever claims have come since. Go, TypeScript and section 7.3 of the spec agree.

**Test.** "a write that makes the same change does not hide that the next one replaces it" in `spec/vectors/lenses/chains.yaml`.
`TestTheReferenceAgreesOnRacesForOneRecord` in `lab/faults/races_test.go` finds it too, with `-first-race 24`.

**Cost.** None.

**Review.** With Go asking only about the latest claim, the vector fails. We tried nothing more.
