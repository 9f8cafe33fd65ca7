// Package prefetch asks the processor to fetch memory that is about to be used.
//
// A node has so many connections that each has left the processor's caches by the time that it is needed again. A loop
// over them would wait for memory several times for each. One that asks ahead does that waiting for many at once.
// A request is only a hint: it reads nothing that the program can see, so it needs no lock.
package prefetch

import "unsafe"

// Of asks for all of *p.
func Of[T any](p *T) { Around(p, 0, int(unsafe.Sizeof(*p))) }

// Around asks for the bytes between two offsets from p, either of which may be negative. It takes offsets because Go
// checks for nil by reading, so even to take a field's address would wait for memory.
func Around[T any](p *T, from, to int) { lines(unsafe.Pointer(p), from, to) }
