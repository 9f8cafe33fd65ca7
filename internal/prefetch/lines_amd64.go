package prefetch

import "unsafe"

// lines asks for each cache line that holds a part of the bytes between two offsets from p.
//
//go:noescape
func lines(p unsafe.Pointer, from, to int)
