# How the server knows who has held a record

**The problem.** A token with a part could change any record of its space. It should change only what its user holds, has made or has held, and her offline work must still be applied after a change of crew.

A record's history gives the labels that it has had, so a reassignment is easy. A change of crew is not: the job is as it was, and the edit arrives under a token that never had its label.

## The options

These were reasoned, and not measured.

| Design | Verdict |
|---|---|
| Go by the history and the present token alone | Refuses all offline work after a change of crew |
| Send the old token with the edit | It has expired, may be revoked, and the apps of 0.4 do not keep it |
| Sign each record that is sent, and have the edit return that | Exact, but it changes the protocol and both stores, and the apps of 0.4 would have all such work refused |
| Note each label of each subject once | Somebody who left a crew a year ago could change the jobs that it gets today |
| Note when a token is first seen without a label | Whoever stays away is never seen without it |
| **Leases: a download notes its labels until a day ahead** | Chosen |

A record reaches a device with a part only in a download, so a record that got a label after the lease ended was never sent to her. The lease's key is a hash of the claim's expression and its value, so it outlasts new rules.
The row is among the standings, under a key that no subject can have. A node of 0.4 stores and backs it up unread, so it needs no gate and no new format.

## Wrong guesses

The first version read histories only through the present scopes. The law of scopes then had 3 of 631 honest additions refused, in 48 histories with 15 new rules files. Former scopes now count too.

An independent test of that version, on real nodes, found it both too wide and too narrow.

| Found | Now |
|---|---|
| A lease had no start, so whoever joined a crew could change all that it had ever had, and a new hire what only former scopes gave | A lease has the position and the catalog's revision of its first download |
| To adopt scopes refused the work that was pending on whole copies | A space notes a whole download as it meets its subject, in the same commit. For a subject of 0.4, the log shows that she came before the scopes |
| With no leases, as after the upgrade or a move, narrowed scopes refused work under an unchanged token | The present token stands for the time before the first lease |
| A restore forgot that it had met her, and held her confirmed edit | An edit from a lost history is judged by her token and the record's history alone |
| A restore lost her lease or her assignment, or release 0.4 never gave a lease, and she has changed crew | Such work was taken on trust for seven days. It is now held or refused: see [the last section](#the-week-of-trust-is-gone) |

That last is a real trade. Nothing that the server has can tell such an edit from one that a changed app has made up, so it must either hold confirmed work or believe both. To hold it was tried first, and was judged the worse: it takes no ill will.
For that week a changed app can do what it always could under 0.4, in the log and under its user's name. A space gives every new subject with a part a row as it meets her, so that no newcomer passes for one from 0.4.

## What it costs

One commit a day for each subject in each space with scopes, for which the download waits up to a second, and one row read in each pull of a part. A guarded edit now reads its record and those above it. Only late work reads histories.

## Where the server cannot tell

The edit is then refused and kept, and an admin can apply it.

- The proof was lost in a restore or never made by release 0.4.
- The scopes, or the lenses that they read, have changed more than eight times since.
- The record has moved to another space, and its former parent has not.
- The record has moved to another space, and her token has changed too. Leases are not carried with a move.
- The record's history has expired.

**Review.** A model that had not written the week of trust tried it on real nodes. It takes no changed app to use it: the SDK's `create` with the id of a job that she has never held overwrites that job, after a restore and after the upgrade.
After the upgrade that includes jobs which were made between the upgrade and her first return, since a space does not know when it was upgraded. A user whom the space first met after the upgrade was refused.
To refuse only such creates would stop no changed app, and any shorter trust holds confirmed work again, so neither was changed.

## The week of trust is gone

The review showed that the trust needed no ill will either: an unchanged app overwrote another crew's job. A refusal keeps the work and says so, and an overwrite by a stranger does neither. So the guard now needs a trace in every case. These were weighed, by reasoning.

| Option | Verdict |
|---|---|
| Trust only updates, and not creates | Stops the unchanged SDK, and no changed app |
| Take a base that equals the record's value as proof that she had it | A status is easily guessed, and the verdict would confirm guesses, against P20 |
| Trust only up to the position of the upgrade | Still gives her every older record |
| Infer her former crew from the other records that she has changed | One stray write under 0.4 would give her a whole crew's jobs, and it reads the log for each refusal |
| **Count her own earlier change to that record, from before she had leases** | Chosen. It covers a job that she had begun, and gives her only records that she has changed already |
| **After a restore, hold the edit until the assignment is back** | Chosen. A refusal by a rule was held so already. A write to a matched field now wakes it too, since an office that repeats an assignment over HTTP does not say that it has returned |

**What it costs.** Two kinds of honest work now need an admin. One is pending across both the upgrade and a change of crew, on a job that she had not begun. The other rests on a lease that a restore has lost, if she has changed crew since, or on an assignment that nobody repeats. Both are listed on her device and on the server, with all their values.
While a space holds edits that await a return, each write to a matched field reads those edits.
