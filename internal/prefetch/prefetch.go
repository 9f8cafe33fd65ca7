// Package prefetch asks the processor to fetch memory that is about to be used.
//
// A node has so many connections that each has left the processor's caches by the time that it is needed again. A loop
// over them would wait for memory several times for each. One that asks ahead does that waiting for many at once.
// A request is only a hint: it reads nothing that the program can see, so it needs no lock.
package prefetch

import "unsafe"

// Of asks for all of *p.
func Of[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Between asks for the fields of one struct from first to last.
func Between[A, B any](first *A, last *B) {
	lines(unsafe.Pointer(first), uintptr(unsafe.Pointer(last))+unsafe.Sizeof(*last)-uintptr(unsafe.Pointer(first)))
}
