// Package offcore has files whose callers give up their cores while they wait for the disk.
//
// A goroutine keeps its core during a system call, until Go's monitor has seen it there twice. That takes up to 20 ms, and a sync or a
// read takes about one. So a core would stand idle through each of them, and a storm has thousands a second.
// journal/idle-cores.md and journal/wake-ups.md have the measurements.
package offcore
