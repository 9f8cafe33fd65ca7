package erasure

import (
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A mention is an op in the log or in a kept edit, as far as it says whose values it has.
type mention struct {
	lens.Address
	// parents are the records that the op puts its own below.
	parents    []lens.Address
	isRejected bool
	// isBirth says that the op is a create, and was sent to its record's home.
	isBirth bool
}

// mentionsAfter ranges over the mentions after a position: those of the kept edits, and then those of the log. A mention may keep a large
// part of the log in memory.
func mentionsAfter(v *space.View, position uint64) iter.Seq[mention] {
	return func(yield func(mention) bool) {
		binding, more := v.Translator().Catalog().BindingLinks(), true
		var edit wire.Edit
		visit := func(ops []lens.Op, via string, isRejected bool) {
			for i := 0; i < len(ops) && more; i++ {
				op := &ops[i]
				m := mention{Address: op.Address, isRejected: isRejected, isBirth: op.Create && op.Home == via}
				for _, link := range binding[op.Table] {
					if at := slices.IndexFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot }); at >= 0 {
						m.parents = append(m.parents, op.Parents[at].Address)
					} else if op.Find(link.Slot) != nil {
						m.parents = append(m.parents, lens.Address{Key: lens.Key{Table: link.Table, ID: op.Text(link.Slot)}})
					}
				}
				more = !seat.IsSound(v, m.Address) || yield(m)
			}
		}
		for kept := range decide.KeptAfter(v, position) {
			if kept.Body != "" && edit.Decode(kept.Body) == nil {
				visit(edit.Ops, kept.Via, true)
			} else {
				for _, m := range mentionsInDraft(v, kept) {
					more = more && (!seat.IsSound(v, m.Address) || yield(m))
				}
			}
		}
		var entry wire.Entry
		for change := range v.Log(position) {
			v.Unreadable(change.Each(nil, &entry, func(e *wire.Entry) error {
				if visit(e.Ops, change.Via, false); e.Code != "" && edit.Decode(e.Body) == nil {
					visit(edit.Ops, change.Via, true)
				}
				return nil
			}))
			if !more {
				return
			}
		}
	}
}

func clone(a lens.Address) lens.Address {
	return lens.Address{Key: lens.Key{Table: a.Table, ID: strings.Clone(a.ID)}, Home: strings.Clone(a.Home)}
}

// ownerOf returns the address to which an id belongs.
func ownerOf(v *space.View, key lens.Key) lens.Address {
	owner, _ := seat.Read(v, key).Owner()
	return lens.Address{Key: key, Home: owner.Home}
}

// isOrphanable reports whether an address has its seat here, and no record that would say who its parents are.
func isOrphanable(v *space.View, a lens.Address) bool {
	record, s := v.Record(a.Table, a.ID), seatOf(v, a)
	return s.IsHere() && !s.Erased && (record == nil || record.Home != a.Home)
}

// relatives are the addresses that only the log and the kept edits can show to be erased.
type relatives struct {
	// An orphan has no record, since its create was rejected or it has expired, and was last put below an erased parent.
	orphans []lens.Address
	// A stranger is named by a rejected edit, and has its seat in another space.
	strangers []lens.Address
	// farOrphans are the strangers that such an edit would have created below an erased parent. They may have records by now.
	farOrphans []lens.Address
}

// survey finds those after a position.
func survey(v *space.View, position uint64, gone *targets) (found relatives) {
	parents, isNamed, isUnborn := map[lens.Address][]lens.Address{}, map[lens.Address]bool{}, map[lens.Address]bool{}
	for m := range mentionsAfter(v, position) {
		if gone.records[m.Address] || !m.isRejected && (len(m.parents) == 0 || len(gone.records) == 0) {
			continue
		}
		a := clone(m.Address)
		for i := range m.parents {
			m.parents[i] = clone(m.parents[i])
		}
		if len(m.parents) > 0 {
			parents[a], isUnborn[a] = m.parents, m.isRejected && (m.isBirth || isUnborn[a])
		}
		for _, named := range append(m.parents, a) {
			if m.isRejected && seat.IsSound(v, named) {
				isNamed[named] = true
			}
		}
	}
	children, due := map[lens.Address][]lens.Address{}, []lens.Address(nil)
	for child, its := range parents {
		for _, parent := range its {
			if children[parent] = append(children[parent], child); gone.records[parent] && len(children[parent]) == 1 {
				due = append(due, parent)
			}
		}
	}
	for ; len(due) > 0; due = due[1:] {
		for _, child := range children[due[0]] {
			if s := seatOf(v, child); !s.IsHere() && isUnborn[child] {
				found.farOrphans, isUnborn[child] = append(found.farOrphans, child), false
			} else if parents[child] != nil && isOrphanable(v, child) {
				found.orphans, due, parents[child] = append(found.orphans, child), append(due, child), nil
			}
		}
	}
	for a := range isNamed {
		if s := seatOf(v, a); !s.IsHere() && !s.Erased {
			found.strangers = append(found.strangers, a)
		}
	}
	return found
}
