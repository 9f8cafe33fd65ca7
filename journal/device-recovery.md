# A tablet that is shared, damaged, or ahead of a backup

> **Partly replaced** in the second core. Edits that a restore lost now return by themselves: see [edits that return](returning-edits.md).

Three decisions about what a device keeps. All were reasoned and then tested against a real node; none was a matter of speed.

## Who sees a copy

A second user could read spaces that the server denied them, because the device's copy had no owner.

A storage for each user would settle it, but a crew that shares a tablet would download its space once for each member, and one user could not be
told that the tablet holds another's unsent work. Reading the token's claims would work offline, but the device cannot check a signature, and would
have to copy the server's rules. So the device records **to whom the server has sent each space**, and shows a copy only to them. The price is that a
user's first sign-in needs a connection.

## Which edits a restore lost

A device dropped an edit once it was acknowledged, so after a restore the new download erased what might be the last copy.

Its own cells in the old records looked like a free log of its edits. But they lack deletes, overwritten values and the boundaries between edits.
Sending every old edit again would need no bookkeeping, since the server skips what it has. But an operator may have restored the backup in order to
be rid of those edits. So the device keeps its last 4 MiB of edits for each space, and **sets aside** those that the cluster lacks.

The marks at the end of a download say which those are, but they are not enough. A pending edit meets a gap and skips it, often before the download
ends, and the marks then count the skipped numbers as decided. So the gap's own `next` is checked first. Marks are also for one user only, so a user
who was away when the restore was found downloads the space once more.

## Edits in a file that SQLite cannot open

SQLite has no checksums, so a flipped bit in a pending edit would have been sent as the user's word. And reading row by row recovers nothing from a
file whose header or root page is gone, though the edits are still in it.

So each object is stored as one line of text with its own checksum, bucket and key. Recovery reads SQLite's leaf pages itself, which needs no header, root or index,
and also searches the raw file for such lines. In the tests, that recovers 20 of 20 edits from a file with no header or no root page. An edit larger than
one SQLite page is split in the file, and is recovered if its own pages are whole. The search can also find an edit that had left the queue, in the
write-ahead log; it has its old number, so the server answers it as a repeat.
