# A database's file with tabs was stored with its escapes

**Found by** an independent test of the back office.

**How it showed.** A file from PostgreSQL's `COPY` was imported with `\n` for each line break, and every backslash doubled.

**Cause.** A backslash is an ordinary character in the files that spreadsheets write.

**Fix.** The first reading stops if a file has backslashes and all could be escapes. Decoding them would be a guess, since `C:\new` is also a path.

**Test.** `TestAFileThatMayHaveEscapesStopsTheImport` fails without the fix.

**Cost.** A file whose only backslashes look like escapes needs `--format quoted-tsv`.
