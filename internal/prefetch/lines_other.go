//go:build !amd64

package prefetch

import "unsafe"

// Other processors have not been measured, and get no hints.
func lines(unsafe.Pointer, int, int) {}
