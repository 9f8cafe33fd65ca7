# After a restore, a refused edit no longer named its rule

**Who found it.** The check of what release 0.1 stored, in `lab/released`, when all the packages were first run together after the fixes to restores.

**How it showed.** A device returned to a restored cluster with a pending edit that a rule refuses. The list of rejections had no `rule` for it, where release 0.1 had `approval`.

**The cause.** Such an edit is now held, in case what it rested on returns, and a hold is marked by the start of its reason. The rule's name is read from the start of the reason too. Release 0.4 had the same fault for the acknowledged edits that it held.

**The fix.** The name is read behind that mark. [`named_test.go`](../../model/rules/named_test.go) has both forms. The deeper cause stands: a verdict's meaning is still in its English.
