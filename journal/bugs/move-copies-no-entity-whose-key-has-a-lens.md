# A moved record found its entity blank if a lens gave the key

**Found by** reading the code of copied entities, and then playing the story.

**How it showed.** An old app wrote an address, whose town is split off and is an entity's key. Leeds had a manager. After the record had moved, its town had none.

**Cause.** The move looked for the reference among the record's stored cells, and only a lens gave it.

**Fix.** The move reads the reference as a view does.

**Test.** "an entity is copied if its key comes through a lens" in `lab/bugs/copied-entities.test.js`, which failed without the fix.

**Cost.** A move translates each reference to an entity.
