# The first core's stories, told to the second

The first core's shard had 12,700 lines of tests, which went with its code. Were any of them the only guard of something that users see?

We went through their names. Most are about machinery that no longer exists, such as forwarding, incarnations and chains of conflicts. Others had been ported with the store, the HTTP API or the laws of the resolver. We judged that by name, and did not compare their bodies.
Of the rest we retold those about parents, quotas, held edits, old files and hostile ops. They are in `routing/parents_test.go`, `routing/hostile_test.go`, `decide/quota_test.go` and `api/stories_test.go`.

| What they found | Cause | Now |
|---|---|---|
| A late edit put a reading below a job that had left, or below a stranger with that job's id, in silence | Only a list's link and a create's first reference counted as parents | Every cascading reference that an op writes is checked |
| A record could come below a frozen one, and was left behind | The same | The edit waits |
| Overwriting one field filled a space | Histories counted against its quota | They have their own bound, and do not count |
| A held HTTP edit was rejected if its record had been deleted, and nobody heard | A program "is there to be told", which is untrue days later | It is applied out of sight, with a conflict |
| An erasure missed a photo that had been replaced more than the retention ago | A file outlives the history that names it | Expiry notes such files |

Each came from a rule that was simplified for the new core, and whose old exception had a test but no sentence in the design.
