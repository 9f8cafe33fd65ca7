# A Go download starts again from its first byte if its link is down for over a minute

**Who found it.** The model that fixed [downloads on brief connections](go-download-never-finishes-on-brief-connections.md) listed what that fix leaves. Another model wrote the scripts.

**How it showed.** After over a minute with no link, the download loses the bytes that had come. After 70 s with no link, the copy of a file to another space waits for five minutes, or for the next `Connect`. Short breaks are resumed.

**The cause** is the fix's own limit. A download, in `client/downloads.go`, goes on for a minute after its last bytes. What had come is not kept once it gives up.

**Fix.** A download that is cut off, by its link or its context, stores what had come as a cached file of its own, which names the whole. The next one asks for the rest, and checks the hash of all. A copy that is cut off is tried again after a second, as one is that no node answers.

**Options.** To go on trying until the context ends would hang a caller that has given none. To keep the unfinished chunks would have needed its own rules for a full disk, a relaunch and a space that is left, all of which the cache has.

**Test.** [download_starts_test.go](../../client/download_starts_test.go), which also checks that an erasure takes those bytes.

**Cost.** Each try that goes on copies the first bytes once more on the device. An app that goes back to release 0.4 takes them for any cached file, so an erasure then leaves them until the cache gives way. A file of a space that is not followed is not kept, and still starts again.
