// Package lower turns saves into ops.
//
// To lower an edit is to turn its named ops into ops on slots. An op writes only what differs from what its author saw,
// and carries that as its base. A version can also show things that are not stored as records of their own, such as an item
// of an array. An op on one of those becomes the ops that an older app would have made.
//
// It reads a catalog through the shapes that package lens compiles, and changes none of them. It does no I/O and reads no clock.
package lower
