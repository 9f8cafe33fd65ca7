package erasure

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/move"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
)

var orderMethod = lead.Method[Order, orderAnswer]{Name: "erase a record"}

type orderAnswer struct {
	Home string
	// Pointer is empty unless the order must go to another space, or come here again once a move has ended.
	Pointer string
	// Marked has the addresses that this order has erased, as a [notice] does. It is nil if there are none.
	Marked    []byte
	IsUnknown bool
	Refusal   *Refusal
	// Gifts are nil unless nothing was done, because their givers must be looked for first.
	Gifts *gifts
}

func (e *Eraser) takeOrder(ctx context.Context, shard uint32, order Order) (answer orderAnswer, _ error) {
	s := &site{e, ctx, shard, order.Space}
	var hasTrace, needsTrace, needsDevices bool
	work := func(tx *lead.Tx) {
		if order.From != "" {
			order.Home = seat.Renamed(tx.View, lens.Address{Key: order.Record, Home: order.Home}, order.From).Home
		}
		if isPredecessor(tx.View, &order) {
			answer = orderAnswer{Home: order.Home}
			return
		}
		a, isKnown := addressOf(tx.View, &order)
		own := seatOf(tx.View, a)
		answer = orderAnswer{Home: cmp.Or(a.Home, s.name), Pointer: own.Pointer}
		if needsTrace = own.IsHere() && !isKnown && !order.Reserve && !hasTrace; needsTrace || !own.IsHere() || own.Erased {
			return
		} else if order.OnlyUnborn && !isOrphanable(tx.View, a) {
			return
		}
		family := familyOf(tx.View, []lens.Address{a})
		if answer.Refusal = objection(tx.View, &order, family); answer.Refusal != nil {
			return
		} else if answer.Gifts = giftsTo(tx.View, family); answer.Gifts != nil && len(answer.Gifts.Items) > order.CheckedGifts {
			return
		}
		if needsDevices = order.Patient && canGive(tx.Translator().Catalog(), a.Table); needsDevices {
			return
		}
		origin := cmp.Or(order.Repeats, erase.Origin{IsInferred: order.OnlyUnborn}, erase.Origin{Epoch: tx.Epoch()})
		if answer.Gifts = nil; !mark(tx, cause{order.Subject, origin, origin.IsNew(tx.View)}, family, nil) {
			answer.Pointer = s.name
			return
		}
		for i := range family {
			family[i] = seat.Rebase(family[i], s.name, "")
		}
		answer.Marked = encodeAddresses(family)
	}
	err := s.do(work)
	if err == nil && needsTrace {
		hasTrace, err = s.findTrace(&order)
		if answer.IsUnknown = !hasTrace; err == nil && hasTrace {
			err = s.do(work)
		}
	}
	if err != nil || !needsDevices {
		return answer, err
	} else if refusal, err := s.refuseIfEarly(ctx); err != nil || refusal != nil {
		return orderAnswer{Home: answer.Home, Refusal: refusal}, err
	}
	order.Patient = false
	err = s.do(work)
	return answer, err
}

// findTrace gives an order the home of a record that has expired, or that only rejected edits have named.
func (s *site) findTrace(order *Order) (hasTrace bool, _ error) {
	err := s.read(func(v *space.View) {
		for m := range mentionsAfter(v, 0) {
			if hasTrace = m.Key == order.Record; hasTrace {
				order.Home = cmp.Or(m.Home, s.name)
				break
			}
		}
	})
	return hasTrace, err
}

func seatOf(v *space.View, a lens.Address) seat.Seat { return seat.Read(v, a.Key).Of(a.Home) }

// recordOf returns the record of an address, which is missing if the space has none, or has another under its id.
func recordOf(v *space.View, a lens.Address) *resolve.Record {
	if record := v.Whole(a.Key); record.Home == a.Home {
		return record
	}
	return new(resolve.Record)
}

// addressOf returns the address that an order means, and whether the space has its record or a row for it.
func addressOf(v *space.View, order *Order) (a lens.Address, isKnown bool) {
	seats, record := seat.Read(v, order.Record), v.Record(order.Record.Table, order.Record.ID)
	owner, _ := seats.Owner()
	if a = (lens.Address{Key: order.Record, Home: owner.Home}); order.Home != "" {
		a.Home = seat.Rebase(lens.Address{Home: order.Home}, "", v.Name()).Home
	}
	return a, record.Exists() && record.Home == a.Home || seats.Has(a.Home)
}

// familyOf returns those of some addresses that are not erased yet, with all the records below them, parents first.
func familyOf(v *space.View, roots []lens.Address) (family []lens.Address) {
	var owners []lens.Address
	for _, a := range roots {
		if s := seatOf(v, a); s.IsHere() && !s.Erased && move.MayHave(v, a) {
			owners = append(owners, a)
		} else if !s.Erased { // any children of its id are another record's
			family = append(family, a)
		}
	}
	return append(move.AllBelow(v, owners, math.MaxInt), family...)
}

// objection returns what stands against an order for a family, or nil.
func objection(v *space.View, order *Order, family []lens.Address) *Refusal {
	if order.Childless && len(family) > 1 {
		return &Refusal{Reason: fmt.Sprintf("it has a child that would go with it, %s in %s: give that another parent, or erase it first", describe(v, family[1].Key), v.Name())}
	} else if item := sparedItem(v, family[0], order.Spared); item != "" && order.Childless {
		return &Refusal{Reason: fmt.Sprintf("it has a child that would go with it, the item %.80q in %s: give that another parent, or delete it first", item, v.Name())}
	}
	return nil
}

// describe names a record as the version that began its table does.
func describe(v *space.View, key lens.Key) string {
	return fmt.Sprintf("%s %.80q", v.Translator().Describe(key.Table.Version(), &lens.Op{Address: lens.Address{Key: key}}).Collection, key.ID)
}

// A cause says who has asked for an erasure, what it knew, and whether it [erase.Origin.IsNew] at its seat.
type cause struct {
	subject string
	origin  erase.Origin
	isNew   bool
}

// mark erases some addresses in a space. It does nothing, and reports false, while any of them is moving out. items are the
// hashes of the items that their records have had in another space.
func mark(tx *lead.Tx, why cause, family []lens.Address, items []string) bool {
	if slices.ContainsFunc(family, func(a lens.Address) bool { s := seatOf(tx.View, a); return s.IsHere() && s.Frozen != 0 }) {
		return false
	}
	var erased []erase.Erasure
	named, isUnborn := files.Mentions{}, why.origin.IsInferred
	isGoing := map[lens.Key]bool{}
	for _, a := range family {
		isGoing[a.Key] = true
	}
	for _, a := range family {
		s, record := seatOf(tx.View, a), recordOf(tx.View, a)
		if s.Erased {
			continue
		} else if s.Erased = true; s.IsHere() {
			s.Bound = s.Bound || move.MayHave(tx.View, a)
			erase.Tell(tx, a)
			why.origin.Put(tx, a)
			noteImportedItem(tx, a.Key, record, isGoing)
		}
		seat.Put(tx, a.Key, s)
		held := heldItems(a.Key, record)
		if !s.IsHere() { // it may have given its items away since it left
			record = move.Copy(tx.View, a)
			move.Forget(tx, a)
		}
		isUnborn = isUnborn && !record.Exists()
		erased = append(erased, erase.Erasure{Address: a, Items: held, Spared: givenItems(a.Key, record)})
		named.Add(files.Encode(tx.Facts(), a.Table, record))
		for _, f := range slices.Collect(erase.FormerFiles(tx.View, a)) {
			files.Doom{Sender: f.Sender, IsNew: why.isNew}.Put(tx, files.Mentions{f.Hash: false})
			f.Delete(tx)
		}
	}
	if len(erased) == 0 {
		return true
	}
	erased[0].Items = append(erased[0].Items, items...)
	files.Doom{IsNew: why.isNew}.Put(tx, named)
	erase.Announce(tx, why.subject, erased)
	erase.SearchFor(tx, why.isNew, isUnborn)
	return true
}

// noteImportedItem does [erase.NoteImportedItem] for a record that an import has given to a parent, unless that is going too.
func noteImportedItem(tx *lead.Tx, key lens.Key, record *resolve.Record, isGoing map[lens.Key]bool) {
	t := tx.Translator()
	for number := t.Catalog().Latest(); number >= key.Table.Version() && record.Exists(); number-- {
		version := t.Catalog().Version(number)
		if version == nil {
			continue
		}
		list := version.TableBySlot(key.Table)
		if list == nil || list.List == nil {
			continue
		} else if isGoing[lens.Key{Table: list.Link.Table, ID: record.Public().Text(list.Link.Slot)}] {
			return
		}
		if base := resolve.Imported(t, key.Table, record); base.Record != nil {
			parent := cmp.Or(base.Text(list.Link.Slot), record.Public().Text(list.Link.Slot))
			erase.NoteImportedItem(tx, model.ListMark(key.Table, parent), key.ID)
		}
		return
	}
}
