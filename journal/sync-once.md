# Syncing in a background task

## The problem

A system gives a background task about half a minute. An app could race `synced()` and `files.uploaded()` against a timer, but it had to disconnect by itself, it waited out
a refused token, photos competed with the download, and nothing said what was left.

## The choices

**Edits and the download overlap.** The order that matters is edits, then records, then photos. We first meant to follow no space until every edit had its verdict. That leaves the
downlink idle, adds a round trip, and lets one held edit stop the device from receiving anything. It would gain little, since pushes leave in the first flight and a verdict passes between the parts of a download.
So that was not built. A test checks that an edit's verdict arrives before a download of 800 KB ends, and that no connection for files is opened until then.

**Photos wait for both.** They would otherwise fill the uplink, which carries the acknowledgements that open the download's window. An upload that is already under way, in an app on the screen, is not interrupted.

**Stopping is disconnecting.** Verdicts, pages and parts of files are stored as they arrive, here or on the server, so there is no state to save. In a test, tasks of one second on a link of 2 Mbit/s, each in a new launch,
add up to that download and a photo of 700 KB. The part of one frame that has arrived is kept only in memory, so a launch must last long enough for one page of a download.

**A refusal ends the call, and an outage does not.** A tunnel may end within the task's time, while a wrong token or an unpublished version needs a person.

## A wrong guess

The first draft ended the call when the link was no longer running, to notice `disconnect()`. But the link also stops for a moment whenever it restarts, as on a new token. The database now tells the call.

It has not been run on a phone. The Expo example is type-checked and bundled.
