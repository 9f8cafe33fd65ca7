# `uploaded()` failed for a photo that had arrived

**How it showed.** In Chromium, with a quota full of photos, `files.uploaded()` rejected with `upload_failed` in five runs of eight,
although the server had the photos.

**Cause.** If there was no room to note that a file had arrived, even after its bytes were freed, that counted as a refusal.

**Fix.** Such an upload rests while the others go and free their room, and is then noted without being sent again.

**Test.** "a photo that has arrived is not reported as failed for want of room to note that" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** If the want of room is thrown, the test sees the upload fail.
