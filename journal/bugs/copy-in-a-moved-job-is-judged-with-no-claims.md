# A file that was copied into a moved job was judged as if its writer had no claims

**Who found it.** An independent test of the fix to [kept references in records that move](kept-reference-fetches-its-file-through-a-move.md), by a model. In release 0.4 a part could fetch any file.

**How it showed.** Quotes were hidden from all but leads. Offline, a lead attached one to a job, which meanwhile moved. Her edit was applied, but the job's crew never got the file. It took the SDK of 0.4, or a restore, since her device otherwise proves the file itself.
It was wrong the other way too. Under a rule such as `unless: '!has(auth.temp)'`, a kept reference gave away a file that was hidden from its writer.

**The cause.** The space to which she sent the edit is asked whether she could have fetched the file. It has her leases, but no claims of hers, so it hid the fields that the rules hide from a token with none.

**The fix.** Such a doubt has the slots that were hidden from the edit's token, and they travel with it. Her claims could have travelled instead. But they are larger, they are personal, and they would let a made-up later cursor stand on labels that she no longer has.

**The test** is `TestACopyInAMovedJobIsJudgedByTheFieldsThatItsWriterWasSent`.

**What it costs.** Two bytes in each such doubt, and one or two more for each hidden slot.

**Review.** Another model had a lead, and a user from whom quotes are hidden, each copy one into a moved job, on a real node, under a positive and a negative `unless`. Ten stories of each went on with a rename, a copied field, further moves, a move home, a delete or a kill. The colleague got the lead's file all 20 times, and the other's never.
