package flow

import (
	"runtime"
	"testing"
	"weak"

	"github.com/shapeshift-sync/shapeshift/next/model/wire"
)

// A device may stay connected for days after its download, whose last page can be half a megabyte.
func TestAnOutboxLetsGoOfWhatItHasSent(t *testing.T) {
	var o Outbox
	page := wire.AppendFrame(make([]byte, 0, 1<<16), &wire.Behind{Space: "north:crew"})
	memory := weak.Make(&page[0])
	o.Bulk(wire.Freeze(page))
	if len(o.Next(nil, 0)) == 0 {
		t.Fatal("nothing was sent")
	}
	if runtime.GC(); memory.Value() != nil {
		t.Error("the page is still in memory")
	}
	runtime.KeepAlive(&o)
}
