# A kept reference fetched its file, and a copied one never got it

**Who found it.** An independent test of [the files of a part](part-fetches-any-file-by-its-hash.md), by a model. The second bug was new with that fix.

**How it showed.** Ana's job went to Bo, and she was refused its contract. She named that in a new job of her own, and got it. And if she had copied a drawing's reference to another space while she was offline, and its job then left her, the drawing never arrived there.

**Cause.** The server asked only whether her part names the file now. She can make that true, and an honest device cannot keep it true.

**Fix.** A reference that a part writes is doubted until its writer has sent the bytes, or a record of hers is found to have named the file when she wrote it. Her device gets the file on the same ground. [The decision](../kept-references.md) has the design, its cost and what is left.

**Tests.** `TestAReferenceGivesNoFileUntilItsWriterHasProvedIt` and `TestAReferenceThatSheCopiedWhileSheHeldItsJobGetsItsFile` in `client`, `TestAPartMustSendTheBytesOfAFileThatItMayNotFetch` in `internal/edge/files`, and [part-files.test.ts](../../js/client/test/part-files.test.ts).
