# A launch takes longer with a larger encrypted store

**Who found it.** The model that made [launches quick](../a-quick-launch.md) noted it.

**How it shows.** In [the script](../../lab/open/admitted/launch-of-an-encrypted-store-grows-with-its-size.mjs), the best of six launches took 7 ms with 1,000 records, and 103 ms with 100,000. With no encryption they took 9 and 10 ms. That was one run on a busy machine.

**The cause.** Names are encrypted too, so a launch decrypts every row to learn its name.

**Why it is open.** It costs only time, and no fix was tried.
