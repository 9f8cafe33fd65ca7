# Erasing again after a restore destroys a child that the erasure had spared

**How it showed.** A photo was filed under the wrong job when a backup was taken. It was then given to the right job, and the wrong one was erased. The list of erasures named only that job. After a restore, `erase again` erased the photo as well, without saying so. The backup had the photo, and nobody had asked to erase it.

**Cause.** Each line of the list was a new erasure, which took the children that the record had in the restored cluster.

**Fix.** `erase again` asks for each record alone, and the server refuses one that has a child. The command tries those again once other lines have been applied, so a record goes as soon as its listed children have. One that is left has a child that nobody asked to erase. The command names that child and fails, and the admin gives it another parent or erases it. To erase the parent and leave the child would hide an item of a list from every app, with no word to anybody.

**Test.** `TestErasingAgainTakesNoChildThatTheListLacks` in `internal/node`.

**Cost.** Such a record stays until the admin has acted, and so do records that are each other's parents, which `erase record` takes. A parent takes two requests. A list that was rebuilt from the nodes' logs lacks the children, so it must be repeated with `erase record`.

**Review.** We played the same story with an extracted array in place of the list, and [the photo was destroyed](erase-again-takes-a-spared-item.md).
