# With another TMPDIR, every test in a browser failed

**Who found it.** A full run of CI in a fresh clone, beside other work. An earlier run had failed so too, and its cause had only been guessed.

**How it showed.** 85 tests of the console and the example app failed with "Target page, context or browser has been closed".

**The cause.** The packaged Chromium is unpacked into the temporary directory, with its fonts. But the settings that come with those name `/tmp/fonts`. With no font at all, the browser crashes when it first draws text. It went unseen wherever another run had left fonts in `/tmp`.

**The fix** is to the tests' launcher, which rewrites the settings as it unpacks them. [`unpack.test.ts`](../../js/client/test/engines/unpack.test.ts) checks that.
