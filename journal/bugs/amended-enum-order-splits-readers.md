# After an amendment, devices and nodes showed different values for an enum

**How it showed.** An amendment listed the values of a required enum in another order. For a record that the enum could not
translate, every device then read `done`, and HTTP read `open`.

**Cause.** The stand-in is the first value. Go took only the functions from an amendment, and TypeScript took the whole version.

**Fix.** TypeScript takes only the functions too. That also repairs a catalog that has such an entry already.

**Test.** "takes only its functions from an amendment, so an enum keeps its stand-in" in `js/client/test/lens.test.ts`.

**Cost.** A device whose catalog has an amendment or a rollback builds its indexes again, once.

**Review.** What an amendment replaces was compared between Go and TypeScript, by reading. Both take the lenses, the formulas and the level.
