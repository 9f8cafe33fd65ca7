# A move leaves behind a file that only a default names

**How it showed.** A migration added a field whose default was a file, which a space had. A job that had never had the field written moved to another space. It still showed the file there, but that space did not have it.

**Cause.** A move copied the files that the record's stored values named, and a default is not stored.

**Fix.** A move also copies each file that the catalog refers to, if the old space has it. That covers defaults, lenses and formulas.

**Test.** `TestAMoveTakesAFileThatOnlyADefaultNames` in `internal/edge/files`.

**Cost.** Each move searches the catalog. The new space gets such a file even if no record that moves shows it.

**Review.** The test fails without the fix. We ran no other story. By the code, neither the collector nor an erasure takes the copy, since both search the catalog.
