package lens

import (
	"cmp"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/schema"
)

// Several records may have one id, in turn or in different spaces. An edit's seen says which of them it is for, but a restore
// makes seen 0, since the positions after the backup are given out again.
//
// So a create gives its record an identity, which no move changes, and which is the same if the create is sent again. Every
// op names the identity of its record, and of each parent that it sets. If two devices each create one id, the second
// create changes the first one's record, which then has both identities. An entity is known by its id alone.

// Meant says which records an op is for. It is a list of the same form as [Follows]. Each entry has a key in place of
// a launch: one of those below, or the slot that holds a parent's id.
type Meant string

const (
	meantRecord   = 0
	meantPosition = 1
	meantShared   = 2
	meantMovedIn  = 3
	meantMade     = 4
	meantRemade   = 5
	meantEpoch    = 6
	meantMadeAt   = 7
	meantBegan    = 8
)

// A Named is a record as an op's author knew it. It is zero if the author did not have the record.
type Named struct {
	Identity uint64
	// New says that only the author's own pending create had made the record, so the server may have another with its id.
	New bool
}

// LeastIdentity is the least that a record's body can hold.
const LeastIdentity = 3

// MaxAliases is how many later identities a record keeps.
const MaxAliases = 32

func (m Meant) find(key uint64) (_ Named, found bool) {
	for e := range Follows(m).All {
		if e.Launch == key {
			return Named{e.Seq, e.Shown}, true
		}
	}
	return Named{}, false
}

func (m Meant) with(key uint64, n Named) Meant {
	if _, found := m.find(key); found {
		return m
	}
	return m + Meant(MakeFollows(Followed{key, n.Identity, n.New}))
}

// Record returns the op's own record.
func (m Meant) Record() Named { return m.Parent(meantRecord) }

// Parent returns the record whose id the op sets in a slot.
func (m Meant) Parent(link schema.Slot) Named {
	n, _ := m.find(uint64(link))
	return n
}

// Before reports whether the op is from before a restore, and returns how far its author had read then, or 0.
func (m Meant) Before() (position uint64, restored bool) {
	n, restored := m.find(meantPosition)
	return n.Identity, restored
}

// Shared reports whether the op is an HTTP writer's, whose cursor is from a history that the cluster has lost. It is then only
// for records that had their ids by the result, up to which the two histories are the same.
func (m Meant) Shared() (position uint64, isLost bool) {
	n, isLost := m.find(meantShared)
	return n.Identity, isLost
}

// MovedIn reports whether a record that the op names had come from another space, or had taken the id of one that had left.
func (m Meant) MovedIn() bool {
	_, found := m.find(meantMovedIn)
	return found
}

// SeveralEpochs is a tag that matches any.
const SeveralEpochs = 1<<20 + 1

// TagSpan is above every tag. Two are held as the later, plus this times the earlier.
const TagSpan = 1 << 21

// MadeIn returns the tags of the epochs in which a create was applied without merging with another, or 0. It is
// [SeveralEpochs] if there have been more than two.
func (m Meant) MadeIn() uint64 { return m.Parent(meantMade).Identity }

// MadeAt returns a position of the epoch [Meant.MadeIn] by which the create had made its record, or 0.
func (m Meant) MadeAt() uint64 { return m.Parent(meantMadeAt).Identity }

// ReadIn returns the tag of the epoch to which [Meant.Before] belongs, or 0 if that is not known.
func (m Meant) ReadIn() uint64 { return m.Parent(meantEpoch).Identity }

// Began returns the last restore point of the history in which a create was made, or 0 if it had none.
func (m Meant) Began() uint64 { return m.Parent(meantBegan).Identity }

// WithRemade gives a create its record's [Record.Remade], if the list has room.
func (m Meant) WithRemade(position uint64) Meant {
	if marked := m.with(meantRemade, Named{Identity: position}); Follows(marked).Valid() {
		return marked
	}
	return m
}

// IsSuccessor reports whether a create says that its record takes the id of one that has left.
func (m Meant) IsSuccessor() bool { return m.Parent(meantRemade).Identity == Successor }

// MarshalJSON writes the list as the TypeScript SDK holds it.
func (m Meant) MarshalJSON() ([]byte, error) { return Follows(m).MarshalJSON() }

// Identity tells a record of a space from any other that has had its id, there or elsewhere. If its create gave it none, that
// is made from where and when it was created. It is 0 for a missing record.
func (r *Record) Identity(space string) uint64 {
	if r.Status() == Missing {
		return 0
	}
	return cmp.Or(r.Origin, tagOf(space)*seqSpan+r.Born%seqSpan)
}

// identify comes before a create is applied. An HTTP writer's later ops name no identity, so its create adds no alias.
func (r *Record) identify(op *Op, from *Origin) {
	switch named := op.Meant.Record(); {
	case named.Identity < LeastIdentity:
	case r.Born == 0:
		r.Origin = named.Identity
	case named.New && from.Launch != 0 && named.Identity != r.Origin && !slices.Contains(r.Aliases, named.Identity):
		r.Aliases = append(slices.Clip(r.Aliases[max(len(r.Aliases)+1-MaxAliases, 0):]), named.Identity)
	}
}

// AreOtherEpochs reports whether two tags are known and differ. The positions of two such histories say nothing about each other.
func AreOtherEpochs(a, b uint64) bool { return a != 0 && b != 0 && a != b }

// RemadeAfter returns the [Record.Remade] of a record whose creator had read so far in an epoch, whose tag may be 0.
func RemadeAfter(epoch, position uint64) uint64 { return epoch*seqSpan + min(position, seqSpan-2) + 1 }

// Successor is the [Record.Remade] of a record whose id another has had in its space. Nobody has read so far.
const Successor = 1 << 50

// noteRemade comes before a create is applied.
func (r *Record) noteRemade(op *Op) {
	if remade, found := op.Meant.find(meantRemade); found {
		r.Remade = remade.Identity
	}
}

// A Stay says that the record with an identity had an id in a space at a position.
type Stay struct{ Position, Identity uint64 }

// Stays are those of the records with one id that have left a space, or have been erased there.
type Stays []Stay

// AnyLost is the identity of a stay which says that an erasure was also meant for any record with the id that a restore has lost.
const AnyLost = 1

// AnyAlias is the identity of a stay which says that its record has taken in creates whose identities are not listed.
const AnyAlias = 2

// Meant returns them as an op of kind [Erase] has them.
func (all Stays) Meant() (m Meant) {
	for _, stay := range all {
		m += Meant(MakeFollows(Followed{Launch: stay.Position, Seq: stay.Identity}))
	}
	return m
}

// Stays undoes [Stays.Meant].
func (m Meant) Stays() (all Stays) {
	for e := range Follows(m).All {
		all = append(all, Stay{e.Launch, e.Seq})
	}
	return all
}

// Find returns the position of an identity, or 0.
func (all Stays) Find(identity uint64) uint64 {
	if i := slices.IndexFunc(all, func(stay Stay) bool { return stay.Identity == identity }); i >= 0 {
		return all[i].Position
	}
	return 0
}

// Erased reports whether a record that an op names has been erased, given whether the one at each position has. The op's author
// had read as far as before. If the result is not sure, the op goes by its id.
//
// That is so if the id has been reserved for a record that a restore has lost, or no known record has been erased under it.
// It is also so if the op's record is new, and its author cannot have known the erased one, with which it would have merged.
func (all Stays) Erased(n Named, before uint64, erasedAt func(position uint64) bool) (erased, sure bool) {
	if n.Identity == 0 {
		return false, false
	} else if all.Find(n.Identity) != 0 { // perhaps for two records
		return slices.ContainsFunc(all, func(stay Stay) bool { return stay.Identity == n.Identity && erasedAt(stay.Position) }), true
	} else if all.Find(AnyLost) != 0 {
		return false, false
	}
	return false, slices.ContainsFunc(all, func(stay Stay) bool { return (!n.New || stay.Position <= before) && erasedAt(stay.Position) })
}
