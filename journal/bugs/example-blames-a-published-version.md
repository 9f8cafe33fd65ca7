# The example app blamed a published version, and offered no way out

**Found by** an independent test of the screens, in a browser.

**How it showed.** Cleo made an edit on version 6 before it was published, went back to version 5, and made another. Neither was sent, and the tablet said that its version was not published.

**Cause.** The app had one sentence for the status `held`, which has three reasons, and never offered the SDK's `setAside`.

**Fix.** It shows the SDK's reason. While it is held, an edit of another, unpublished version has the button "Set aside", and can be sent again later.

**Test.** `examples/test/wording.test.ts`, which failed without the fix.

**Cost.** None. The list of devices still calls such a tablet `syncing`, which a test in that file expects to fail.
