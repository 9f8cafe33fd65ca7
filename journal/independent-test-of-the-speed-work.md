# An independent test of the speed work

A model that had written none of it tested the server's changes since 78c9a10f. It found one regression, and mended it: [the download of a part lacked children](bugs/download-of-a-part-lacks-children.md).
