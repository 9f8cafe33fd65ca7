package prefetch

import "unsafe"

// lines asks for each cache line that holds a part of so many bytes at p.
//
//go:noescape
func lines(p unsafe.Pointer, bytes uintptr)
