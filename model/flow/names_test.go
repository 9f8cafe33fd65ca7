package flow

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// largeChange returns a frame whose length does not depend on its number.
func largeChange(number, bytes int) string {
	author := fmt.Sprintf("%08d", number) + strings.Repeat("a", bytes)
	return wire.Freeze(wire.AppendFrame(nil, &wire.Change{Space: "crew", Position: 1, Author: author}))
}

func TestAChangeThatTakesAnothersMemoryGetsItsOwnName(t *testing.T) {
	var names Names
	for number := range 2 * maxNames {
		frame := largeChange(number, minSharedBytes)
		for _, frame := range []string{frame, frame, frame[:len(frame)-1]} {
			if got, want := names.of(frame), wire.NameOf(frame); got != want {
				t.Fatalf("change %d is named %x, and should be %x", number, got, want)
			}
		}
		if known := len(names.known); known != 2*number%maxNames+2 {
			t.Fatalf("after change %d, %d names are known", number, known)
		}
		if number%256 == 0 {
			runtime.GC()
		}
	}
}

func BenchmarkALargeChangeToACrew(b *testing.B) {
	const crew, bytes = 200, 32 << 10
	for label, names := range map[string]*Names{"apart": nil, "shared": {}} {
		b.Run(label, func(b *testing.B) {
			message := make([]byte, 0, 2*bytes)
			for number := 0; b.Loop(); number++ {
				frame := largeChange(number, bytes)
				for range crew {
					o := Outbox{Names: names, window: Window{size: 2 * bytes}}
					for o.Bulk(frame); o.Bytes() > 0; {
						o.Next(message, time.Second)
					}
				}
			}
		})
	}
}
