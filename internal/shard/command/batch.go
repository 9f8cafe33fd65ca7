package command

import (
	"unsafe"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Batch carries transactions on several spaces in one entry of the log. Each of its groups is installed whole or not at all, whatever
// becomes of the others. It has at most one transaction on any space.
type Batch []Group

// A Group is the encoded commands, each a [Transaction] or a [Join], that must take effect together.
type Group [][]byte

// GroupOf encodes some transactions as a group of about so many bytes at most. The largest go in parts if they must, which are to be
// proposed first, one after the other. For each of those, attempt is called for a random number.
func GroupOf(all []*Transaction, maxBytes int, attempt func() uint64) (group Group, parts [][]byte) {
	group = make(Group, len(all))
	for i, t := range all {
		group[i] = t.Encode()
	}
	for range all {
		if group.Bytes() <= maxBytes {
			break
		}
		i := 0
		for other := range group {
			if len(group[other]) > len(group[i]) {
				i = other
			}
		}
		join := Join{Space: all[i].Space, Attempt: attempt()}
		for rest := wire.Freeze(group[i]); rest != ""; join.Count++ {
			data := rest[:min(maxBytes, len(rest))]
			parts, rest = append(parts, (&Part{join.Space, all[i].Revision, join.Attempt, join.Count, data}).Encode()), rest[len(data):]
		}
		group[i] = join.Encode()
	}
	return group, parts
}

// Bytes returns the size of the group's commands.
func (g Group) Bytes() (bytes int) {
	for _, member := range g {
		bytes += len(member)
	}
	return bytes
}

// Encode implements [Command]. A batch of one command is encoded as that command, which every release can read.
func (b *Batch) Encode() []byte {
	if groups := *b; len(groups) == 1 && len(groups[0]) == 1 {
		return groups[0][0]
	}
	const numbers = 4 // about what each string or list takes beside its content
	size := numbers
	for _, group := range *b {
		size += numbers*(1+len(group)) + group.Bytes()
	}
	return wire.AppendList(append(make([]byte, 0, size), kindBatch), *b, func(g *Group, b []byte) []byte {
		return wire.AppendList(b, *g, func(member *[]byte, b []byte) []byte { return wire.AppendString(b, wire.Freeze(*member)) })
	})
}

func (b *Batch) read(r *wire.Reader) {
	*b = wire.ReadList(r, func(g *Group, r *wire.Reader) {
		*g = wire.ReadList(r, func(member *[]byte, r *wire.Reader) {
			shared := r.Text()
			*member = unsafe.Slice(unsafe.StringData(shared), len(shared))
		})
	})
}
