//go:build cgo

// Lib is the shared library, which exports the functions of package native. Nothing else in the repository needs cgo.
// build.sh builds it, with a header.
package main

// #include <stdint.h>
import "C"

import (
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/client/native"
)

//export shapeshift_new
func shapeshift_new() C.int64_t { return C.int64_t(native.New()) }

//export shapeshift_write
func shapeshift_write(port C.int64_t, request *C.uint8_t, length C.int32_t) C.int32_t {
	return C.int32_t(native.Write(int64(port), bytesAt(request, length)))
}

//export shapeshift_read
func shapeshift_read(port C.int64_t, buffer *C.uint8_t, capacity C.int32_t) C.int32_t {
	return C.int32_t(native.Read(int64(port), bytesAt(buffer, capacity)))
}

func bytesAt(start *C.uint8_t, length C.int32_t) []byte {
	if start == nil || length < 0 {
		return nil
	}
	return unsafe.Slice((*byte)(start), length)
}

func main() {}
