# Why a kept reference still fetches its file

Two bugs are open. A writer with a part can [name a file in a record of her own, and so fetch it](bugs/part-fetches-any-file-by-its-hash.md), after its job has left her. And a reference that she copied offline to another space never gets its file there, if the job has left her meanwhile.
This page is from reading the code. Nothing was built or measured.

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

## The design that we would build

1. An upload by a token with a part always sends its bytes, and the space notes that this subject has proved them. The SDK's question whether a space has a file then needs a request of its own.
2. The guard looks at each reference that an edit brings into a record. If no record that she held at her cursor names it, the space notes it as unproved, for that record.
3. The search for a part's file passes over an unproved reference, whoever asks, until its writer has proved the bytes.

It needs a gate, a new kind of row that moves with its record, and a search in each guarded edit that brings a file. What was stored before would count as proved.
