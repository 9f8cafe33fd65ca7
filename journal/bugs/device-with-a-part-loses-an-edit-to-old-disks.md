# A device with a part of a space loses an edit untold when every disk is put back

**Who found it.** The model that wrote [the fix for other devices](cluster-on-old-disks-leaves-a-tablet-wrong.md) admitted the gap, and another wrote the script.

**How it showed.** All three nodes are put back to a snapshot of their disks, and nobody runs `cluster abandon`. Ana holds a part of the space, and had an edit acknowledged after the snapshot. The office's new edits pass her cursor before she returns. Her edit is gone, and nobody is told, although her copy ends equal to the server's.
`lab/open/admitted/scoped-tablet-loses-an-edit-untold-after-every-disk-is-put-back.mjs` failed in two runs, and its control passed in one.

**The cause,** by the account of the fix's author, is that the mark of such a device has no time. So the check of cursors in `internal/edge/gateway/cursors.go` notices it only while its cursor is past the end of the log.

**It is open.** To treat every cluster as a single node was rejected, partly because every device with a scope would then download again after the upgrade. No other fix has been designed.
