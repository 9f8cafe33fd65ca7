# A record's history does not name the admin who applied an edit again

**Who found it.** The finder is not recorded. It was among the known issues of release 0.4, and a model wrote its script later.

**How it shows.** A rule refuses Ana's edit, and an admin applies it once the rule is gone. The record's history names only Ana, and only the node's log names the admin. See [the script](../../lab/open/admitted/history-does-not-name-the-admin-who-applied-an-edit.mjs).

**The cause** has not been traced in the code.

**Why it is open.** No value is lost or wrong, and no attempt at a fix is recorded.
