# A record that a Go app creates from a generated struct gets zeros in place of its defaults and formulas

**Who found it.** An independent test of the native clients of release 0.4, by a model.

**How it showed.** The new record has Go's zeros and nulls in the fields that the app did not set. See `lab/open/native/go-create-skips-defaults-and-formulas.mjs`. `examples/go/create_test.go` is expected to fail.

**The cause** is in the generated types, which cannot tell a field that was left out from one that was set to its zero.

**It is open.** There is no fix without changing those types or adding a call. The design has two steps:

1. A field whose default is not Go's zero becomes a pointer with `omitempty`. That breaks apps at compile time.
2. `Create`, and a save's new entries, leave out nil fields, as `sparing` in `client/native/writes.go` does.

The second step also changes what an explicit nil in a map means, so it needs a decision. Until then, pass a map.
