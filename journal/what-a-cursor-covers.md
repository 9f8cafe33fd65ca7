# What a cursor covers

**The problem.** An op says what its author had seen by a position in the log. That is true only of a writer who is sent everything up to it. A tablet with a part, a program whose record has changed space, and an import are not, and each overwrote work with no conflict.

**The rule.** A cursor covers only what its writer could read there. The leader works that out, and adds exceptions to the op before it is resolved. They are logged with it, so a repair and a node of release 0.4 follow the same op, and no gate is needed. The records below a delete are asked about one by one instead, since an exception would put their ids in an edit that its author may read.

| Option | Why not |
|---|---|
| Have devices say that they hold a part | It is exact even if the token has changed since. But apps that have shipped would go on losing work, and both clients would need the rule |
| Report every write whose base is not the present value, unless a rejection explains it | It needs no knowledge of scopes. But it misses deletes, and the leader's shortcut would have to compare every base, which it now skips |
| Go by the part as it is now | A job that was reassigned while Ana was offline is the usual case. All that she had seen of it would count as unseen |

These were weighed by reasoning, and not built.

**A wrong step.** We first had every write go by its base if the record had arrived since the cursor. A test of a job that moves back then lost two conflicts. A program that gives no base gets the present value as one, and to go by that counted everything as seen. So only a base that is not the present value overrides the cursor.

**What is left.** The part was at first that of the token which sends the edit, and [now goes by her leases too](bugs/delete-hides-records-that-its-device-was-never-sent.md). Hidden fields do not depend on the token, since they go by the base.
A program that gives no base, and a cursor from before its record arrived, is taken to have seen what the record had at that position.
