# A Go download starts again from its first byte if its link is down for over a minute

**Who found it.** The model that fixed [downloads on brief connections](go-download-never-finishes-on-brief-connections.md) listed what that fix leaves. Another model wrote the scripts.

**How it showed.** After over a minute with no link, the download loses the bytes that had come: `lab/open/native/go-download-starts-again-after-a-minute-without-a-link.mjs`. After 70 s with no link, the copy of a file to another space waits for five minutes, or for the next `Connect`: `lab/open/native/go-copy-of-a-file-waits-five-minutes-after-a-break.mjs`. Short breaks are resumed.

**The cause** is the fix's own limit. A download, in `client/downloads.go`, goes on for a minute after its last bytes. What had come is not kept once it gives up.

**It is open.** The test that found the first bug proposed to keep the chunks that have come under the file's hash, and to back off until the context ends. Nothing beyond the minute has been tried.
