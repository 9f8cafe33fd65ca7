# Every release called itself 0.1.0

**Found by** an independent reading of the documents' promises.

**How it showed.** `deploy/README.md` ran `cluster found` in an image tagged 0.1.0, although release 0.1 has no such command. `make image` would replace the real 0.1.0 image, which an operator needs in order to go back, and `shapeshift version` named the same release before and after an upgrade.

**Cause.** The number was only to be raised when a release was tagged, and 0.2 was released without that step.

**Fix.** The binary, the image and the packages are 0.3.0. The number is now raised when work on a release begins. `make packages` removes older archives, since the tutorial installs all that it finds.

**Test.** `TestEveryFileNamesTheSameRelease` in `deploy` also compares the binary with the newest row of the changelog's table.

**Cost.** An operator's own manifest that names the tag must be changed.
