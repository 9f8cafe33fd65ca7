package space

import (
	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// Digest hashes every record of the space as of its head. Replicas with the same head have the same
// digest, however far each has folded. It goes round the cache, which it would only flush.
func (v *View) Digest() uint64 {
	v.arena = v.reader.memory()
	defer func() { v.arena = nil }()
	var tail touches
	for _, frame := range v.entries(v.folded) {
		tail = v.appendTouches(tail, frame)
	}
	tail.sort()
	var b []byte
	x := v.pendingRedaction()
	hash := xxh3.New()
	for page := range v.pagesFrom(successor(wire.Key{})) {
		var own touches
		own, tail = tail.cut(page.Through)
		for _, record := range v.mergePage(v.unpack(page), own, nil) {
			x.record(&record.Body)
			b = wire.AppendString(record.Key.Append(b[:0]), record.Body)
			_, _ = hash.Write(b)
		}
	}
	return hash.Sum64()
}
