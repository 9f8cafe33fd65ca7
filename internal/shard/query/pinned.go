package query

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scope"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A node pins at most so many bytes of answers, each until nobody has asked for it for so long.
const pinnedBytes, pinnedFor = 64 << 20, time.Minute

// pins are answers to sliced pulls that end in a record too large for a slice.
//
// A device can continue a frame on its next connection only if that has the same bytes, and each fold of the record changes them. So the
// same pull gets the same answer, which is as right as one that was slow to arrive. The log brings the record up to date afterwards.
type pins struct {
	mu    sync.Mutex
	all   map[pinKey]*pin
	bytes int
}

type pinKey struct {
	loading, epoch, revision, cursor uint64
	space, author, resume            string
	part                             Part
}

type pin struct {
	frames, resume string
	records        []lens.Key // in the frames
	folded         uint64     // they may lack any erasure after this position
	expiry         *time.Timer
	// part is the rest of the answer to a pull of a scope. Any record may be in the frames of that.
	part *scope.Answer
}

func pinKeyOf(v *space.View, p *Pull) pinKey {
	f := v.Facts()
	key := pinKey{f.Loading, v.Epoch(), f.Revision(), p.Cursor, strings.Clone(p.Space), strings.Clone(p.Author), strings.Clone(p.Resume), Part{}}
	if p.Part != nil {
		key.part = Part{value.Raw(strings.Clone(string(p.Part.Claims))), p.Part.Mark}
	}
	return key
}

// find returns the earlier answer to a pull, unless there is none or something in it has since been erased.
func (ps *pins) find(v *space.View, pull *Pull) *pin {
	key := pinKeyOf(v, pull)
	ps.mu.Lock()
	p := ps.all[key]
	ps.mu.Unlock()
	if p == nil {
		return nil
	}
	for e := range erase.After(v, p.folded) {
		if p.part != nil || slices.Contains(p.records, e.Key) || e.ID == "" { // which is a field
			ps.drop(key, p)
			return nil
		}
	}
	p.expiry.Reset(pinnedFor)
	return p
}

// keep pins an answer, if there is room. Those that are pinned already go first, so that they finish.
func (ps *pins) keep(v *space.View, pull *Pull, p *pin) {
	key := pinKeyOf(v, pull)
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if v.Err() != nil || ps.all[key] != nil || ps.bytes+len(p.frames) > pinnedBytes {
		return
	}
	p.folded, p.expiry = v.Layout().Folded, time.AfterFunc(pinnedFor, func() { ps.drop(key, p) })
	if p.part != nil {
		p.folded = v.Head()
	}
	ps.all[key], ps.bytes = p, ps.bytes+len(p.frames)
}

func (ps *pins) drop(key pinKey, p *pin) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.all[key] == p {
		delete(ps.all, key)
		ps.bytes -= len(p.frames)
	}
}
