package space

import (
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

func (r *Reader) applied() (index uint64) {
	r.decode(shardKey(r.shard, kindApplied), func(r *wire.Reader) { index = r.Uint() })
	return index
}
