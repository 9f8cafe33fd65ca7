package erasure

import (
	"iter"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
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
	// at is when the record had those parents, in a history that a restore may have lost. It is zero if the op does not say.
	at lens.Cursor
	// epochs are those from before a restore in which the record existed.
	epochs []uint64
	// isNews says that the op changes the record's parent, and is from no such history.
	isNews bool
}

// outdates reports whether a mention's parents replace those that the record had at some time, by an earlier mention.
func (m *mention) outdates(known lens.Cursor) bool {
	return m.isNews || known == lens.Cursor{} || lens.CompareCursors(m.at, known) > 0
}

// mentionsIn returns what an op says of its record's ancestors, and then what it does to that record.
func mentionsIn(op *lens.Op, binding map[schema.Slot][]schema.Link, via string) (all []mention) {
	for _, tie := range op.Ties {
		if !slices.ContainsFunc(binding[tie.Child.Table], func(link schema.Link) bool { return link.Slot == tie.Slot }) {
			continue
		} else if len(all) == 0 || all[len(all)-1].Address != tie.Child {
			all = append(all, mention{Address: tie.Child, at: tie.At, epochs: []uint64{tie.At.Epoch}})
		}
		all[len(all)-1].parents = append(all[len(all)-1].parents, tie.Parent)
	}
	m := mention{Address: op.Address, isBirth: op.Create && op.Home == via, epochs: op.EpochsSeen()}
	for _, link := range binding[op.Table] {
		isWritten := op.Find(link.Slot) != nil
		if at := slices.IndexFunc(op.Parents, func(p lens.Parent) bool { return p.Slot == link.Slot }); at >= 0 {
			m.parents = append(m.parents, op.Parents[at].Address)
		} else if isWritten {
			m.parents = append(m.parents, lens.Address{Key: lens.Key{Table: link.Table, ID: op.Text(link.Slot)}})
		}
		if isWritten && resolve.WasApplied(op) {
			m.at = op.Again.Former[0]
		} else if isWritten {
			m.isNews = !op.Create && (op.Again == nil || op.Again.Rejected == "")
		}
	}
	return append(all, m)
}

// mentionsAfter ranges over the mentions after a position: those of the kept edits, and then those of the log. A mention may keep a large
// part of the log in memory.
func mentionsAfter(v *space.View, position uint64) iter.Seq[mention] {
	return func(yield func(mention) bool) {
		binding, more := v.Translator().Catalog().BindingLinks(), true
		var edit wire.Edit
		visit := func(ops []lens.Op, via string, isRejected bool) {
			for i := 0; i < len(ops) && more; i++ {
				for _, m := range mentionsIn(&ops[i], binding, via) {
					m.isRejected = isRejected
					more = more && (!seat.IsSound(v, m.Address) || yield(m))
				}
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
	// An orphan has no record, since its create was rejected or lost or it has expired, and was last seen below an erased parent.
	orphans []lens.Address
	// A stranger is named by a rejected edit, and has its seat in another space.
	strangers []lens.Address
	// farOrphans are the strangers that such an edit would have created below an erased parent. They may have records by now.
	farOrphans []lens.Address
}

// survey finds those after a position.
func survey(v *space.View, position uint64, gone *targets) (found relatives) {
	parents, isNamed, isUnborn := map[lens.Address][]lens.Address{}, map[lens.Address]bool{}, map[lens.Address]bool{}
	type life struct {
		lens.Address
		epoch uint64
	}
	known, existed := map[lens.Address]lens.Cursor{}, map[life]bool{}
	for m := range mentionsAfter(v, position) {
		if gone.records[m.Address] || !m.isRejected && (len(m.parents) == 0 || len(gone.records) == 0) {
			continue
		}
		a := clone(m.Address)
		for _, epoch := range m.epochs {
			existed[life{a, epoch}] = epoch != 0
		}
		for i := range m.parents {
			m.parents[i] = clone(m.parents[i])
		}
		if len(m.parents) > 0 {
			if isUnborn[a] = m.isRejected && (m.isBirth || isUnborn[a]); m.outdates(known[a]) {
				parents[a] = m.parents
			}
			if lens.CompareCursors(m.at, known[a]) > 0 {
				known[a] = m.at
			}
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
			children[parent] = append(children[parent], child)
			// A space that was converted from release 0.1 can have an erased seat that its list lacks.
			if len(children[parent]) == 1 && (gone.records[parent] || seatOf(v, parent).Erased) {
				due = append(due, parent)
			}
		}
	}
	for ; len(due) > 0; due = due[1:] {
		erasedIn := erase.OriginOf(v, due[0]).Epoch
		for _, child := range children[due[0]] {
			if existed[life{child, erasedIn}] {
				continue // that erasure had it at hand, and spared it
			} else if s := seatOf(v, child); !s.IsHere() && isUnborn[child] {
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
