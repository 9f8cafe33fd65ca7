# How a part proves its right to a file

Two bugs were open. A writer with a part could [name a file in a record of her own, and so fetch it](bugs/part-fetches-any-file-by-its-hash.md), after its job has left her. And a reference that she copied offline to another space never got its file there, if the job has left her meanwhile.
The options were reasoned, and only the last design was built.

## The two pull against each other

In both, she has held the job, the job has left, and she then asks for a file that she never opened. In the second she copied the reference before she heard of that, and in the first after.
Only her edit's cursor tells them apart. It is her own word, and an edit to another space has none for the job's space. So to deliver the honest copy also delivers a dishonest one, to a space that she can read.
For the same reason, no check can stop a changed app whose user once held the job. It could claim an older cursor, or have fetched the file while it might.

What can be closed is the case of somebody who never held a record with the file, and has its reference from elsewhere.

## Options

| Option | Why not |
|---|---|
| At a fetch, ignore her own cells unless she uploaded the file | To add a photo to an array makes the whole cell hers, so she would lose the office's photos in it. So would she lose the drawing of a follow-up job, once the first job was reassigned |
| Also accept any subject that has begun an upload | An upload of bytes that the space has sends none, and the SDK begins one for any reference that it lacks. So that proves nothing |
| Refuse only if another's record names the file, and she never held it | Two technicians who attach the same data sheet would each have uploaded it, and the second would lose it with her cache |
| Let former holders fetch for as long as they may write | It mends the copy, and reopens the bug that the check of files closed |

## The design

1. **A doubt.** If a guarded edit brings a record the hash of a file that the space has, the leader notes that, with the subject and the edit's cursor. The search for a part's file passes over such a record, whoever asks, so two users cannot pass a reference between them.
2. **A proof** ends all of a subject's doubts about a file. Both clients already make an upload for each reference that they write, so that step gives it. A device with the bytes sends them, and they are only hashed. One without asks for the file.
3. **A cursor.** That request is allowed if one of her records named the file when she wrote the reference. In the same space the doubt has that cursor, so the apps of 0.4 need nothing. For another space, the device keeps its cursors with the upload, and sends one.

The first plan had the guard search her part at each such edit. That would hold the space while it read, so the search waits until she asks, runs on a view, and is charged to her.
The second kept her claims with the doubt, so that a colleague's fetch could settle it. That seemed needless, since her own device always comes first. It [does not after a hold or a restore](bugs/doubt-that-nobody-could-end.md), so it has been built after all.
We first meant to ask for bytes only from a subject with a doubt. But an edit that is held is applied long after its upload, and its doubt could then never end.

A new photo is not doubted, since its edit comes before the space has a row for it. So a reference that is written before anybody has offered the file is believed.

## What it costs

A row for each file that a part uploads, in the commit that it had already. A duplicate that she may not fetch is sent again. A fetch that rests on a cursor scans the space's pages for the hash, once if it succeeds.
In a space with scopes, each reference that an edit adds costs one or two reads of rows. None of this was measured.

## What is left

- A changed app can claim an older cursor, and so fetch what its user could have fetched then. No server can tell that from the honest copy.
- Doubts did not follow a record to another space, since her device proves the file in the space to which it sent the edit. That has [since been mended](bugs/kept-reference-fetches-its-file-through-a-move.md).
- The SDK of 0.4 gives no cursor, so its copy to another space still fails, and says so.

**Review.** A model that had not written this tried it on real nodes, with the SDKs of 0.4 and 0.5. Photos and copied references arrived after a reassignment, a move, a rolling upgrade of three nodes and a change of user on a shared tablet, as did a duplicate of 9 MB and photos after a restore.
A bare hash, an item, a conflict, a handover, a colleague's copy, a child below a delete and made-up cursors gave no file of another's. It found [doubts that never ended](bugs/doubt-that-nobody-could-end.md), and [one that ended too easily](bugs/saving-back-ends-a-doubt.md).
One find is open. In a space that has ever been restored, a cursor of any other epoch is taken for one of the lost history, so a newcomer to a crew can fetch the files of its former jobs. To pass over the steps since the restore would refuse honest copies, since an office repeats its lost assignments as new steps. It would also leave the older jobs open.
