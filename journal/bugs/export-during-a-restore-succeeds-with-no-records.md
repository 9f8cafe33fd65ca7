# An export during a restore succeeded with no records

**Who found it.** An independent test of the operator's tools, by a model. Release 0.4 has it too.

**How it showed.** `shapeshift export` printed nothing and exited 0. With `--out` it left the last night's file in place.

**The cause.** With no `--version`, the command asks for the newest. A cluster that is being restored has an empty catalog until its parts are in, and the command took that for a cluster with nothing to export.

**The fix.** The special case is gone: the command fails, as it did with a version, and names both possible causes. The catalog's route is unchanged, so `rules status` still says that there are no rules meanwhile.

**The test** is `TestAnExportFailsIfTheClusterHasNoVersion`.

**Review.** A model read the change, and found no fault in it. A script that exports a new cluster before its first version now fails, as the changelog says.
