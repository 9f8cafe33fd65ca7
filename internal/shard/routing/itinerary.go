package routing

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A device whose jobs were reassigned while it was away has many late edits. When the first is sent elsewhere, its carrier takes the
// first two steps of follow.go for all of them at once: it finds their records, and then has their own space look for their receipts.
// The result is an itinerary, which has a visit for each. The carrier cuts the runs where the space that decides them changes, and sends
// the pieces as it would any runs. An edit that has no visit, or whose visit fails, is followed by itself.
//
// Each search has only a part of its step's time, and the itinerary covers the records that it has found by then. So neither the number of
// spaces nor one that does not answer can keep the first edit from its verdict.

const (
	// itineraryLife is for how long an itinerary is used, once an edit has been decided under it.
	itineraryLife = answerAfter
	// maxFetchRounds is how many generations of new records have their seats fetched ahead.
	maxFetchRounds = 3
	// searchesPerStep is how many searches would use up all the time that a step has left.
	searchesPerStep = 5
)

// An itinerary says where the late edits that were sent to one space are to be decided.
type itinerary struct {
	visits map[lens.Numbered]decide.Visit
	made   time.Time
	// decided is the carrier's count of verdicts when it was made.
	decided int
	// unreached has the edits whose records were not found in time.
	unreached map[lens.Numbered]bool
}

// A trail is the verdicts that other spaces have given a writer's latest edits, and that its own has yet to keep.
type trail struct {
	verdicts []wire.Verdict
	// last is the run that had the last of them.
	last Run
}

// itineraryOf returns the itinerary of a space, or nil if it has none that is fit to use.
func (k *carrier) itineraryOf(name string) *itinerary {
	it := k.itineraries[name]
	if it != nil && it.decided < k.decided && time.Since(it.made) > itineraryLife {
		delete(k.itineraries, name)
		return nil
	}
	return it
}

// needsItinerary reports whether the next edit, which has been sent elsewhere, may be the first of several.
func (k *carrier) needsItinerary() bool {
	run := &k.rest[0]
	hasMore := run.Count() > 1 || slices.ContainsFunc(k.rest[1:], func(later Run) bool { return later.Space == run.Space })
	it := k.itineraryOf(run.Space)
	return k.found == nil && hasMore && isOfDevice(run) && (it == nil || it.hasRunOut(run, k.decided)) && k.leader.MayBatch()
}

// hasRunOut reports whether an itinerary has been of use, but does not reach the next edit of a run. Another may then reach further.
func (it *itinerary) hasRunOut(run *Run, decided int) bool {
	return len(it.visits) > 0 && it.decided < decided && it.unreached[lens.Numbered{Writer: run.Writer, Seq: run.Seq}]
}

func isOfDevice(run *Run) bool { return run.Redo == nil && len(run.Drafts) == 0 }

// makeItinerary makes that of the next run's space.
func (k *carrier) makeItinerary(ctx context.Context) error {
	name, isForbidden := k.rest[0].Space, k.rest[0].Forbidden
	late, err := k.survey(ctx, name)
	var places map[lens.Address]Place
	fetching, stop := withPartOfTime(ctx, 2)
	defer stop()
	hasTime := func() bool { return fetching.Err() == nil }
	for round := 0; err == nil && len(late) > 0; round++ {
		places = k.locateLate(ctx, name, late)
		hasFetched := false
		if round < maxFetchRounds && !isForbidden {
			hasFetched = k.fetchAhead(ctx, name, late, places, hasTime)
		}
		if late, err = k.survey(ctx, name); !hasFetched { // so this survey was made after the seats were found
			break
		}
	}
	if err != nil {
		return err
	}
	it := &itinerary{visits: map[lens.Numbered]decide.Visit{}, made: time.Now(), decided: k.decided, unreached: map[lens.Numbered]bool{}}
	for i := range late {
		edit := lens.Numbered{Writer: late[i].Writer, Seq: late[i].Seq}
		if found := k.findAmong(name, &late[i].Search, places); found == nil {
			it.unreached[edit] = true
		} else if visit, ok := visitFor(name, &late[i], found); ok {
			it.visits[edit] = visit
		}
	}
	if k.itineraries == nil {
		k.itineraries, k.trails = map[string]*itinerary{}, map[decide.WriterID]*trail{}
	}
	k.itineraries[name], k.spans = it, spans{} // the late edits were what stopped any spans
	return nil
}

// survey asks a space which of its edits among the rest are late.
func (k *carrier) survey(ctx context.Context, name string) ([]decide.LateEdit, error) {
	var runs []Run
	for i, bytes := 0, 0; i < len(k.rest) && bytes < stretchBytes && isOfDevice(&k.rest[i]); i++ {
		if run := k.rest[i]; run.Space == name {
			runs, bytes = append(runs, run), bytes+run.Bytes()
		}
	}
	encoded, err := k.leader.Call(ctx, k.Of(name), decide.SurveyMethod, new(k.request(runs, nil)).Encode())
	if err != nil {
		return nil, err
	}
	survey, err := decide.DecodeSurvey(encoded)
	k.Account.Spend(survey.Work)
	return survey.Late, err
}

// locateLate finds as many as it can, in a part of the time, of the records that some late edits name. Whatever keeps it from one is met
// again when that edit is followed.
func (k *carrier) locateLate(ctx context.Context, from string, late []decide.LateEdit) map[lens.Address]Place {
	var addresses []lens.Address
	placeOf := map[lens.Address]Place{}
	for _, edit := range late {
		for _, a := range edit.Sought() {
			if _, isListed := placeOf[a]; !isListed {
				addresses, placeOf[a] = append(addresses, a), Place{}
			}
		}
	}
	search, stop := withPartOfTime(ctx, searchesPerStep)
	defer stop()
	places, _ := k.locate(search, k.Account, from, k.Subject, 0, addresses)
	search, stop = withPartOfTime(ctx, 2*searchesPerStep)
	defer stop()
	_ = k.followDetours(search, from, places)
	for i := range places {
		placeOf[addresses[i]] = places[i]
	}
	return placeOf
}

// findAmong returns the finding of an edit whose records have been located with others, or nil if one of them has not.
func (k *carrier) findAmong(from string, search *decide.Search, placeOf map[lens.Address]Place) *finding {
	sought := search.Sought()
	places := make([]Place, len(sought))
	for i, a := range sought {
		if places[i] = placeOf[a]; places[i].Space == "" {
			return nil
		}
	}
	return k.findingOf(from, search, places)
}

// fetchAhead takes the seats of the records that some late edits create to their parents, and reports whether it has tried any.
// One that stays behind is fetched when its edit is followed, which also meets any obstacle that lasts.
func (k *carrier) fetchAhead(ctx context.Context, from string, late []decide.LateEdit, placeOf map[lens.Address]Place, hasTime func() bool) (hasTried bool) {
	var ways []way
	births, isListed := map[way][]decide.Birth{}, map[lens.Address]bool{}
	for i := range late {
		found := k.findAmong(from, &late[i].Search, placeOf)
		if found == nil || !found.allowed {
			continue
		}
		children, parent, source, destination := apartFromParent(&late[i].Search, found.places)
		for _, child := range children {
			if w := (way{source, destination}); !isListed[child] {
				if births[w] == nil {
					ways = append(ways, w)
				}
				births[w], isListed[child] = append(births[w], decide.Birth{Child: child, Parent: parent}), true
			}
		}
	}
	for _, w := range ways {
		if !hasTime() {
			break
		}
		hasTried = true
		if k.fetchAll(ctx, w, births[w]) != nil {
			break
		}
	}
	return hasTried
}

// visitFor returns the visit of an edit that needs nothing but to be decided where its first record is.
func visitFor(from string, late *decide.LateEdit, found *finding) (_ decide.Visit, ok bool) {
	unfetched, _, _, _ := apartFromParent(&late.Search, found.places)
	isSpecial := found.isRenumbered || len(found.erased) > 0 || unfetched != nil || found.isTurnedAway()
	return found.visit(late.Seq < late.Next, late.Next <= 1), (found.Space != from || found.apart) && !isSpecial
}

// A piece is a part of one of the carrier's runs that one space decides.
type piece struct {
	Run
	// isLast says that it ends its run.
	isLast bool
}

// cut returns the pieces of a run, in order, for as long as they are wanted.
func (k *carrier) cut(run Run, want func(piece) bool) (isWhole bool, err error) {
	var visits map[lens.Numbered]decide.Visit
	if it := k.itineraryOf(run.Space); it != nil && isOfDevice(&run) {
		visits = it.visits
	}
	visitOf := func(i int) decide.Visit { return visits[lens.Numbered{Writer: run.Writer, Seq: run.Seq + uint64(i)}] }
	for {
		n, seat := 1, visitOf(0).Space
		for n < run.Count() && visitOf(n).Space == seat {
			n++
		}
		next := piece{run, n == run.Count()}
		if !next.isLast {
			if next.Run, err = run.Slice(0, n); err != nil {
				return false, err
			}
			next.Before = run.Before
		}
		for i := 0; i < n && seat != ""; i++ {
			next.Visits = append(next.Visits, visitOf(i))
		}
		if isWanted := want(next); !isWanted || next.isLast {
			return isWanted, nil
		} else if run, err = run.Slice(n, run.Count()); err != nil {
			return false, err
		}
	}
}

// nextPieces returns as many as could be decided at once.
func (k *carrier) nextPieces() (pieces []piece, err error) {
	bytes, hasTrail, maySpan := 0, map[decide.WriterID]bool{}, k.spans.areWorthTrying()
	want := func(p piece) bool {
		if len(pieces) == wire.MaxPushRuns || bytes >= stretchBytes {
			return false
		} else if !maySpan && len(pieces) > 0 && k.Of(p.Seat()) != k.Of(pieces[0].Seat()) { // or each commit would cut all the rest again
			return false
		}
		if id := p.WriterID(); p.Seat() != p.Space && p.Before != nil {
			k.trailOf(id).verdicts, p.Before = append(k.trailOf(id).verdicts, *p.Before), nil
		} else if p.Seat() == p.Space && k.trails[id] != nil && !hasTrail[id] {
			p.Carried, hasTrail[id] = k.trails[id].verdicts, true
		}
		pieces, bytes = append(pieces, p), bytes+p.Bytes()
		return true
	}
	for i, goesOn := 0, true; i < len(k.rest) && goesOn && err == nil; i++ {
		goesOn, err = k.cut(k.rest[i], want)
	}
	return pieces, err
}

func (k *carrier) trailOf(id decide.WriterID) *trail {
	if k.trails[id] == nil {
		k.trails[id] = new(trail)
	}
	return k.trails[id]
}

// travel sends the next pieces to their leader, and takes in their outcomes. The reply has none.
func (k *carrier) travel(ctx context.Context) (decide.Reply, error) {
	pieces, err := k.nextPieces()
	if err != nil {
		return decide.Reply{}, err
	}
	runs := make([]Run, len(pieces))
	for i := range pieces {
		runs[i] = pieces[i].Run
	}
	reply, err := k.sendFront(ctx, runs)
	if err != nil {
		return reply, err
	}
	outcomes := []wire.Outcome{{}} // of the runs that the pieces come from
	for i, outcome := range reply.Outcomes {
		whole := &outcomes[len(outcomes)-1]
		whole.Next, whole.Verdicts = max(whole.Next, outcome.Next), append(whole.Verdicts, outcome.Verdicts...)
		if k.noteTrail(&runs[i], outcome); pieces[i].isLast && i+1 < len(reply.Outcomes) {
			outcomes = append(outcomes, wire.Outcome{})
		}
	}
	if err := k.take(outcomes); err != nil || len(k.rest) == 0 {
		k.bringTrailsHome(ctx)
		return decide.Reply{}, err
	}
	if last := &runs[max(len(reply.Outcomes), 1)-1]; len(last.Visits) > 0 && isAboutOneEdit(reply.Stop) {
		if it := k.itineraries[last.Space]; it != nil {
			delete(it.visits, lens.Numbered{Writer: k.rest[0].Writer, Seq: k.rest[0].Seq})
		}
		reply.Stop = decide.NotStopped
	}
	reply.Outcomes = nil
	return reply, nil
}

// isAboutOneEdit reports whether a stop says that the visit of a late run's next edit will not do.
func isAboutOneEdit(stop decide.Stop) bool {
	return stop == decide.Moving || stop == decide.Alone || stop == decide.Elsewhere
}

// noteTrail takes in the outcome of a piece.
func (k *carrier) noteTrail(run *Run, outcome wire.Outcome) {
	if id := run.WriterID(); run.Seat() == run.Space && outcome.Next >= run.Seq {
		delete(k.trails, id)
	} else if run.Seat() != run.Space && len(outcome.Verdicts) > 0 {
		t := k.trailOf(id)
		t.verdicts, t.last = append(t.verdicts, outcome.Verdicts...), *run
	}
}

// bringTrailsHome has each writer's own space keep the verdicts on its last edits, so that it can answer for them if they are sent again.
// The receipts on their seats would do too, so a failure is no reason to withhold the verdicts.
func (k *carrier) bringTrailsHome(ctx context.Context) {
	var runs []Run
	for i := range k.Runs {
		id := k.Runs[i].WriterID()
		if run, ok := k.trails[id].ending(); ok {
			runs = append(runs, run)
		}
		delete(k.trails, id)
	}
	slices.SortStableFunc(runs, func(a, b Run) int { return cmp.Compare(k.Of(a.Space), k.Of(b.Space)) })
	for len(runs) > 0 {
		reply, err := k.send(ctx, runs[0].Space, k.stretchOf(runs), nil)
		if err != nil || reply.Stop != decide.NotStopped {
			return
		}
		runs = runs[len(reply.Outcomes):]
	}
}

// ending returns a run of a trail's last edit, which has its verdict already, and carries those before it.
func (t *trail) ending() (_ Run, ok bool) {
	if t == nil || len(t.verdicts) == 0 {
		return Run{}, false
	}
	last := t.verdicts[len(t.verdicts)-1]
	last = last.Of(last.Seq + last.Count - 1)
	last.Count = 1
	index := int(last.Seq - t.last.Seq)
	if index < 0 || index >= t.last.Count() || !decide.MayBeCarried(&last) {
		return Run{}, false
	}
	run, err := t.last.Slice(index, index+1)
	run.Carried, run.Before = t.verdicts, &last
	return run, err == nil
}
