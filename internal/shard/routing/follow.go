package routing

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit whose records have left its space is carried in three steps:
//
//  1. Follow pointers to the seat of its first op's record, and note the position at which the seat arrived there.
//  2. Then offer the edit to its own space again. If that has a receipt for it, that is the verdict.
//  3. Have it decided at the seat, unless the seat has moved since. The receipt goes on the seat.
//
// A twin of the carrier can have the edit decided in its own space only while the seat is there. If that was before step 1, step 2 finds
// the receipt. If it was after, step 3 finds that the seat has moved. So an edit is decided once.

// A finding is where an edit's records were found.
type finding struct {
	Place               // of its first op's record
	apart, isRenumbered bool
	// allowed says that the edit may be applied wherever its records are.
	allowed bool
	places  map[lens.Address]Place
	held    []decide.HeldElsewhere
	erased  []decide.ErasedSeat
	named   []lens.Address // those of the search, as their seats have them
	// testimonies are those of the search.
	testimonies decide.Testimonies
}

// isTurnedAway reports whether the edit names a record of a space that is closed to it, and that has never been anywhere else.
func (f *finding) isTurnedAway() bool { return !f.allowed && f.Stay == 0 }

// visit returns what the space of an edit's first record is told. The arguments are what its own space has said since it was found.
func (f *finding) visit(isOvertaken, isNewWriter bool) decide.Visit {
	return decide.Visit{
		Space: f.Space, Stay: f.Stay, Apart: f.apart, Allowed: f.allowed, Named: f.named, Held: f.held, Erased: f.erased,
		Overtaken: isOvertaken, IsNewWriter: isNewWriter, Testimonies: f.testimonies,
	}
}

// follow takes the next step with an edit that its own space cannot decide by itself. The reply has no outcomes.
func (k *carrier) follow(ctx context.Context, search *decide.Search) (decide.Reply, error) {
	if k.needsItinerary() {
		return decide.Reply{}, k.makeItinerary(ctx)
	} else if k.found == nil {
		return k.find(ctx, search)
	}
	run, err := k.rest[0].Slice(0, 1)
	if err != nil {
		return decide.Reply{}, err
	}
	found := k.found
	k.found = nil
	if verdict, stop, err := k.complete(ctx, run, found, search.Doubted); err != nil || stop != decide.NotStopped {
		return decide.Reply{Stop: stop}, err
	} else if verdict != nil {
		return decide.Reply{}, k.bringHome(&run, verdict)
	}
	renumbered, cursors, err := k.renumber(ctx, run, found)
	if err != nil {
		return decide.Reply{}, err
	}
	visit := found.visit(run.Redo == nil && run.IsOvertaken(run.Seq, k.begun.Next), k.begun.Next <= 1)
	visit.Renumbered, visit.Left = cursors, found.leftFirst
	reply, err := k.send(ctx, found.Space, []Run{renumbered}, &visit)
	if err == nil && reply.Stop == decide.NotStopped && !run.Forbidden && !found.allowed {
		// Its author may have had the record, in a history that a restore has lost.
		if v := reply.Outcomes[0].Verdicts[0]; v.Code == lens.Forbidden && v.At.Position == 0 {
			found.Space = run.Space
			if len(found.erased) > 0 && k.LearnErasures != nil { // this verdict will not tell the device, so the log must
				k.LearnErasures(ctx, run.Space)
			}
			reply, err = k.send(ctx, run.Space, []Run{run}, &decide.Visit{Space: run.Space, IsTurnedAway: true, Erased: found.erased})
		}
	}
	if err != nil || reply.Stop != decide.NotStopped {
		return reply, err
	} else if found.Space == run.Space || reply.IsInherited { // a receipt of this subject's own would end what it inherits
		return decide.Reply{}, k.take(reply.Outcomes)
	}
	return decide.Reply{}, k.bringHome(&run, &reply.Outcomes[0].Verdicts[0])
}

// bringHome takes in a verdict from the edit's seats. A space that keeps the edit, or its program's numbers, is yet to hear of that.
func (k *carrier) bringHome(run *Run, verdict *wire.Verdict) error {
	if run.Redo == nil && len(run.Drafts) == 0 {
		hasMore := k.rest[0].Count() > 1
		if !hasMore && verdict.Code == "" && isProvisional(run) {
			k.rest = slices.Clone(k.rest)
			k.rest[0].Before = verdict
			return nil
		}
		err := k.take([]wire.Outcome{{Verdicts: []wire.Verdict{*verdict}}})
		if hasMore && decide.MayBeCarried(verdict) {
			k.rest[0].Before = verdict
		}
		return err
	}
	if k.rest = slices.Clone(k.rest); run.Redo != nil {
		k.rest[0].Redo = &decide.Redo{Position: run.Redo.Position, Held: run.Redo.Held, Decided: verdict, Revision: run.Redo.Revision}
	} else {
		k.rest[0].Drafts = slices.Clone(k.rest[0].Drafts)
		k.rest[0].Drafts[0].Decided = verdict
	}
	return nil
}

// isProvisional reports whether a run's one edit was made on a copy from release 0.1. The sums in its writer's next edits may then have no
// history to explain them, and are trusted only if their space knows that none of the earlier edits was rejected.
func isProvisional(run *Run) bool {
	var edit wire.Edit
	err := edit.Decode(new(wire.NewReader(run.Edits.Joined())).Text())
	return err == nil && slices.ContainsFunc(edit.Ops, func(op lens.Op) bool { return op.Provisional })
}

// find looks for an edit's records. If it creates one below a parent in another space, that seat is first taken there.
// An address that has never been in the edit's space counts as cut off from it.
func (k *carrier) find(ctx context.Context, search *decide.Search) (decide.Reply, error) {
	run, subject := &k.rest[0], k.Subject
	if run.Redo != nil { // a held edit has reached its records before, and any other has an admin's consent
		subject = ""
	}
	var program uint64
	if len(run.Drafts) > 0 {
		program = decide.ProgramOf(k.Subject, k.Author)
	}
	places, err := k.locate(ctx, k.Account, run.Space, subject, program, search.Sought())
	if err == nil {
		err = k.askHolders(ctx, program, search.Named, places[:len(search.Named)])
	}
	if err == nil {
		err = k.followDetours(ctx, run.Space, places)
	}
	if err != nil {
		return decide.Reply{}, err
	}
	found := k.findingOf(run.Space, search, places)
	if found.allowed && !run.Forbidden {
		if children, parent, from, to := apartFromParent(search, found.places); children != nil {
			return decide.Reply{Stop: decide.Moving}, k.fetch(ctx, children, parent, from, to)
		}
	}
	k.found = found
	return decide.Reply{}, nil
}

// findingOf takes the places of the records that are sought for an edit of a space, in their order.
func (k *carrier) findingOf(from string, search *decide.Search, places []Place) *finding {
	spareUnborn(search, places)
	isForbidden := func(p Place) bool {
		return p.Space != from && p.IsCutOff && (k.CanWrite == nil || !k.CanWrite(p.Space))
	}
	// A parent that is in another space gains no child.
	gainsChild := func(p Place) bool { return p.Space == places[0].Space && isForbidden(p) }
	allowed := !slices.ContainsFunc(places[:len(search.Named)], isForbidden) && !slices.ContainsFunc(places[len(search.Named):], gainsChild)
	found := &finding{Place: places[0], allowed: allowed, places: map[lens.Address]Place{}, testimonies: search.Testimonies}
	for i, a := range search.Named {
		found.places[a], found.apart = places[i], found.apart || places[i].Space != found.Space
		found.isRenumbered = found.isRenumbered || places[i].IsRenumbered
		if left := places[i].leftFirst; left != 0 && (found.leftFirst == 0 || left < found.leftFirst) {
			found.leftFirst = left
		}
		if found.named = append(found.named, places[i].addressOf(a.Key)); len(places[i].Held) > 0 {
			found.held = append(found.held, decide.HeldElsewhere{Key: a.Key, Writes: string(places[i].Held)})
		}
		if places[i].Erased {
			found.erased = append(found.erased, decide.ErasedSeat{Address: found.named[i], Origin: places[i].Origin})
		}
	}
	return found
}

// askHolders adds to some places what their Holders hold. One that was also on the way repeats its writes, which changes nothing.
func (k *carrier) askHolders(ctx context.Context, program uint64, addresses []lens.Address, places []Place) error {
	for i := range places {
		for _, holder := range slices.Backward(places[i].Holders) {
			if err := k.Account.Pace(ctx, budget.Query); err != nil {
				return err
			}
			q := seatQuestion{Space: holder, Addresses: wire.AppendAddress(&addresses[i], nil), Program: program}
			answers, err := AskAbout(ctx, k.Client, holder, readSeats, q)
			if err != nil {
				return err
			}
			places[i].Held = append(answers[0].Held, places[i].Held...)
		}
	}
	return nil
}

// apartFromParent returns some records that an edit creates, whose seats are in one space while their parent's is in another.
// One with no parent belongs at its home, which an earlier, rejected create may have taken its seat from.
func apartFromParent(search *decide.Search, placeOf map[lens.Address]Place) (children []lens.Address, parent lens.Address, from, to string) {
	isSeen := map[lens.Address]bool{}
	for _, birth := range search.Births {
		child, above := placeOf[birth.Child], placeOf[birth.Parent]
		if birth.Parent == birth.Child && !child.Bound { // an entity can move with no record, and is then bound
			above.Space = birth.Child.Home
		}
		isWanted := !isSeen[birth.Child] && !child.Exists && !child.Erased && !child.Moved && child.Space != above.Space
		if isSeen[birth.Child] = true; isWanted && (children == nil || birth.Parent == parent && child.Space == from) {
			children, parent, from, to = append(children, birth.Child), birth.Parent, child.Space, above.Space
		}
	}
	return children, parent, from, to
}

// awaitMove waits a random time, which grows each time that one edit must wait again.
func (k *carrier) awaitMove(ctx context.Context) error {
	const first, doublings = 2 * time.Millisecond, 7
	k.found, k.waits = nil, k.waits+1
	if !k.Pause(ctx, rand.N(first<<min(k.waits, doublings))) {
		return fmt.Errorf("a record is moving to another space: %w", ctx.Err())
	}
	return nil
}
