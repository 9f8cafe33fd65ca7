# A program that saved a record back gave a kept reference its file

**Who found it.** An independent test of the fix to [kept references](kept-reference-fetches-its-file.md), by a model.

**How it showed.** Ana named a colleague's file in her own job, and was refused it. A program of the office then changed that job's price over HTTP, and sent its other fields as it had read them. She got the file.

**Cause.** A writer who may fetch any file ends the doubts about the references that it adds. What it had added was told from its write's base, and such a program gives none.

**Fix.** A write with no base is compared with its field as that is. A record is read for this only if it has a doubt about that file.

**Test.** `TestAProgramThatSavesBackADoubtedReferenceDoesNotVouchForIt` in `client`.

**Cost.** An office that means to vouch for such a reference must clear the field first.

**Review.** A model read the fix and replayed its story, with and without a restore. The doubt stood. It tried nothing new.
