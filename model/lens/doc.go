// Package lens computes what each version of an app reads of data that any version wrote.
//
// A [Record] is a list of cells, and a view runs those cells through the lenses in order. Nothing here merges
// or finds a conflict. A shard's leader does that once, and logs the [Effect]s, which [Install] puts in place.
// Apps bundle this logic, so it is frozen: spec/device.md is the normative text.
//
// The package does no I/O and reads no clock.
package lens
