package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sort"

	"github.com/shapeshift-sync/shapeshift/lab/history/reference"
)

// A move should make no difference but where a record is read. So the checker takes each family, which is a record
// and all below it, and joins its stays in the spaces into one log. It then replays that as a space in which nothing
// ever moved. What each author had seen of that log it works out for itself, from the cursor that the author sent.
//
// Two things are held to less than elsewhere. A device that may know a family from another space may withhold it as it arrives, until
// it has synced. And it need not show an edit that it has sent to another space, if its copy of that lacked the record.

// opForward holds the place of an op that has gone on to another space.
const opForward = "forward"

// maxBlind is how many edits of that kind a read may have, and be checked. Each doubles the states that it may show.
const maxBlind = 6

// A family is a record, and those below it. It is named by one of their ids, which must be unique across spaces.
type family struct {
	name   string
	events map[string][]*place // by space, in order: the moves, and the edits that ended there
	stays  []stay
	*space // as if it had never moved
}

// A stay is a stretch of one space's log during which it held a family.
type stay struct {
	space    string
	from, to uint64   // from its arrival, or 0, up to its departure
	before   uint64   // how much of the family's log came before it
	edits    []*place // as the space has them
}

// journeys is what the checker knows of the spaces that records move between.
type journeys struct {
	*checker
	moving   map[string]*space
	parents  map[string]string // by id; it leads to the name of the id's family
	families map[string]*family
	ops      map[*place][]Op
	// entered has, by space and id, the first position at which the space can have known of the record.
	entered map[[2]string]uint64
	// numbers has, by place and family, its position in the family's log.
	numbers map[*place]map[*family]uint64
}

func (p *place) isMove() bool { return p.MovedTo != "" || p.MovedFrom != "" }

func (s *space) hasMoves() bool {
	return slices.ContainsFunc(s.log, func(p *place) bool { return p.isMove() || p.Via != "" })
}

// followMoves finds the way that each family of some spaces has taken, and where each of their edits ended.
func (c *checker) followMoves(spaces []*space) *journeys {
	j := &journeys{
		checker: c, moving: map[string]*space{}, parents: map[string]string{}, families: map[string]*family{},
		ops: map[*place][]Op{}, entered: map[[2]string]uint64{}, numbers: map[*place]map[*family]uint64{},
	}
	for _, s := range spaces {
		j.moving[s.name] = s
		for _, p := range s.log {
			j.readPlace(s, p)
		}
		for _, e := range s.edits {
			j.relate(e.Version, decodeOps(e.Ops))
		}
	}
	for _, s := range spaces {
		for _, p := range s.log {
			for _, f := range j.familiesOf(j.ops[p]) {
				f.events[s.name] = append(f.events[s.name], p)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(j.families)) {
		j.findStays(j.families[name])
	}
	for _, s := range spaces {
		for _, e := range s.edits {
			j.follow(e)
		}
	}
	return j
}

// joinFamilies returns a space to replay for each family. Each edit must have been given its verdict.
func (j *journeys) joinFamilies() (joined []*space) {
	for _, f := range j.families {
		j.join(f)
		joined = append(joined, f.space)
	}
	for _, s := range j.moving {
		j.shareReads(s)
		j.shareConflicts(s)
	}
	return joined
}

func decodeOps(encoded json.RawMessage) (ops []Op) {
	_ = json.Unmarshal(encoded, &ops) // the replay reports any that cannot be read
	return ops
}

// readPlace notes which records a place names, and ties a forwarded edit to the edit that its author made.
func (j *journeys) readPlace(s *space, p *place) {
	j.ops[p], p.in = decodeOps(p.Ops), s.name
	if !p.isMove() {
		j.relate(p.Version, j.ops[p])
	}
	for _, op := range j.ops[p] {
		if k := [2]string{s.name, op.ID}; j.entered[k] == 0 && op.Op != opForward {
			j.entered[k] = p.Position
		}
	}
	if p.MovedTo != "" && len(j.ops[p]) > 0 {
		j.report.Moves++
	}
	if p.Via == "" {
		return
	}
	j.report.Forwarded++
	id := p.EditID
	id.Space = p.Via
	if origin := j.spaces[p.Via]; origin != nil && origin.edits[id] != nil && origin.edits[id].place != nil {
		p.edit = origin.edits[id]
		if p.edit.forwarded = append(p.edit.forwarded, p); p.Subject != p.edit.place.Subject || p.Version != p.edit.Version {
			j.fail(WorkIsKept, "a forwarded edit has another subject or version than its author gave it", p.edit.place, p)
		}
	} else if j.authors[p.Author] != nil {
		j.fail(OneVerdict, "the log holds a forwarded edit that no space has sent", p)
	}
}

// relate puts the records that an edit gives a parent into that parent's family.
func (j *journeys) relate(version uint32, named []Op) {
	t := j.versions.latest()
	for _, op := range named {
		resolved, err := t.Resolve(version, []Op{op})
		for i := 0; err == nil && i < len(resolved); i++ {
			for _, link := range t.Version(version).TableBySlot(resolved[i].Table).Parents() {
				for _, set := range resolved[i].Sets {
					if parent, _ := set.Value.(string); set.Slot == link.Slot && parent != "" && j.nameOf(parent) != j.nameOf(op.ID) {
						j.parents[j.nameOf(op.ID)] = j.nameOf(parent)
					}
				}
			}
		}
	}
}

func (j *journeys) nameOf(id string) string {
	for j.parents[id] != "" {
		id = j.parents[id]
	}
	return id
}

// familiesOf returns the families of some ops, leaving out those that have been forwarded.
func (j *journeys) familiesOf(ops []Op) (families []*family) {
	for _, op := range ops {
		if f := j.familyOf(op.ID); op.Op != opForward && !slices.Contains(families, f) {
			families = append(families, f)
		}
	}
	return families
}

func (j *journeys) familyOf(id string) *family {
	name := j.nameOf(id)
	if j.families[name] == nil {
		j.families[name] = &family{name: name, events: map[string][]*place{}, space: newSpace("the family of " + name)}
	}
	return j.families[name]
}

func (j *journeys) opsIn(f *family, ops []Op) []Op {
	return slices.DeleteFunc(slices.Clone(ops), func(op Op) bool { return op.Op == opForward || j.nameOf(op.ID) != f.name })
}

func (j *journeys) idsOf(p *place) (ids []string) {
	for _, op := range j.ops[p] {
		ids = append(ids, op.ID)
	}
	return slices.Sorted(slices.Values(ids))
}

// findStays follows a family from the space in which it began. Every event of it must lie on that one way.
func (j *journeys) findStays(f *family) {
	rest, now := maps.Clone(f.events), stay{}
	for name, events := range f.events {
		if !events[0].isMove() {
			now.space = cmp.Or(now.space, name)
		}
	}
	for now.space != "" {
		events := rest[now.space]
		end := slices.IndexFunc(events, (*place).isMove)
		if end < 0 {
			now.to, now.edits, rest[now.space] = j.moving[now.space].audit.Head+1, slices.Clone(events), nil
			f.stays = append(f.stays, now)
			break
		}
		left := events[end]
		now.to, now.edits, rest[now.space] = left.Position, slices.Clone(events[:end]), events[end+1:]
		f.stays = append(f.stays, now)
		next := rest[left.MovedTo]
		if left.MovedTo == "" {
			j.fail(WorkIsKept, "a record has arrived in a space that had it", left)
			return
		} else if len(next) == 0 || next[0].MovedFrom != now.space || !slices.Equal(j.idsOf(left), j.idsOf(next[0])) {
			j.fail(WorkIsKept, "records have left one space, and not arrived in the other", left, append(next, nil)[0])
			return
		}
		now, rest[left.MovedTo] = stay{space: left.MovedTo, from: next[0].Position}, next[1:]
	}
	for _, events := range rest {
		if len(events) > 0 {
			j.fail(WorkIsKept, "a record is in two spaces at once", events[0])
		}
	}
}

// stayAt returns the family's last stay in a space that had begun by a position, or nil.
func (f *family) stayAt(space string, position uint64) *stay {
	for i := range slices.Backward(f.stays) {
		if f.stays[i].space == space && f.stays[i].from <= position {
			return &f.stays[i]
		}
	}
	return nil
}

func (f *family) holds(p *place) bool {
	s := f.stayAt(p.in, p.Position)
	return s != nil && p.Position < s.to
}

// follow checks that each family's part of an edit was decided once, by a space that held the family.
func (j *journeys) follow(e *edit) {
	if e.place == nil {
		return
	}
	made, applied := decodeOps(e.Ops), false
	families, places := j.familiesOf(made), append([]*place{e.place}, e.forwarded...)
	for _, f := range families {
		var endings, refusals []*place
		for _, p := range places {
			if len(j.opsIn(f, j.ops[p])) > 0 || p.applied() && len(j.ops[p]) == 0 {
				endings = append(endings, p)
			} else if !p.applied() {
				refusals = append(refusals, p)
			}
		}
		switch applied = applied || len(endings) > 0; {
		case len(endings) > 1 || len(families) == 1 && len(endings)+len(refusals) > 1:
			j.fail(OneVerdict, "an edit was decided twice", e, places[len(places)-2], places[len(places)-1])
		case len(endings)+len(refusals) == 0:
			j.fail(WorkIsKept, "an edit was forwarded, and never arrived", e, e.place)
		case len(endings) == 1 || len(families) > 1: // the other family may be to blame for a rejection
		case f.holds(refusals[0]):
			s := f.stayAt(refusals[0].in, refusals[0].Position)
			s.edits = append(s.edits, refusals[0])
		case j.shouldHaveFollowed(e, made, refusals[0]):
			j.fail(WorkIsKept, "an edit was rejected by a space that its record had left", e, refusals[0], e.verdict)
		}
	}
	e.refusedElsewhere = !applied && len(e.forwarded) > 0
	e.partlyApplied = applied && slices.ContainsFunc(e.forwarded, func(p *place) bool { return !p.applied() })
}

// shouldHaveFollowed reports whether an edit is valid, and names only records that a space has had, or their new children.
func (j *journeys) shouldHaveFollowed(e *edit, made []Op, refusal *place) bool {
	_, invalid := j.versions.latest().Resolve(e.Version, made)
	return invalid == nil && e.Expect == "" && !slices.ContainsFunc(made, func(op Op) bool {
		if op.Op == reference.Create {
			op.ID = j.nameOf(op.ID)
		}
		entered := j.entered[[2]string{refusal.in, op.ID}]
		return entered == 0 || entered > refusal.Position || refusal != e.place && !j.hasHad(e.place, op.ID)
	})
}

// hasHad reports whether a space had held a record before a place in its log, or had passed on a create of it that was applied.
// Its writers have no claim on any other record.
func (j *journeys) hasHad(p *place, id string) bool {
	if entered := j.entered[[2]string{p.in, id}]; entered != 0 && entered < p.Position {
		return true
	}
	creates := func(q *place) bool {
		return slices.ContainsFunc(j.ops[q], func(op Op) bool { return op.Op == reference.Create && op.ID == id })
	}
	return slices.ContainsFunc(j.moving[p.in].log[:p.Position], func(q *place) bool {
		return q.edit != nil && slices.ContainsFunc(q.edit.forwarded, creates)
	})
}

// seenOf returns how much of the family's log somebody has seen who has seen a space through a position.
func (f *family) seenOf(space string, position uint64) uint64 {
	s := f.stayAt(space, position)
	if s == nil || position >= s.to { // its copy of the space has nothing of the family
		return 0
	}
	return s.before + uint64(sort.Search(len(s.edits), func(i int) bool { return s.edits[i].Position > position }))
}

// seenBy is [family.seenOf] for an edit. If a pending edit hid a write from its author, it has seen only up to that write, which
// may be one of those that came along with the family. It has seen nothing of a family that left before its device had read on.
func (j *journeys) seenBy(f *family, space string, seen, reached uint64) uint64 {
	if j.moving[space] == nil {
		return 0
	}
	log, end := j.moving[space].log, seen // end is the arrival, if seen is among the writes that came with one
	for end > 0 && end < uint64(len(log)) && log[end-1].MovedFrom != "" && len(j.ops[log[end-1]]) == 0 {
		end++
	}
	switch s := f.stayAt(space, end); {
	case s == nil || reached >= s.to:
		return 0
	case seen >= s.from:
		return f.seenOf(space, seen)
	case seen+1 == s.from:
		return s.before
	}
	return max(j.numbers[j.original(space, seen+1)][f], 1) - 1
}

// reached returns the position at which the edit's device had the records that the edit is for.
func (e *edit) reached() uint64 { return max(e.Seen, e.Reached) }

// join makes the family's log, and checks that it has each author's edits to a record in the order made.
func (j *journeys) join(f *family) {
	count := uint64(0)
	for i := range f.stays {
		s := &f.stays[i]
		slices.SortFunc(s.edits, func(a, b *place) int { return cmp.Compare(a.Position, b.Position) })
		s.before, count, f.endsIn = count, count+uint64(len(s.edits)), s.space
	}
	f.audit, f.moved, f.told = &Audit{Head: count}, true, map[string][]Conflict{}
	last := map[[2]string]*edit{} // by author and id
	for _, s := range f.stays {
		for _, real := range s.edits {
			p := &place{Logged: real.Logged, part: real.part, in: real.in}
			if p.Position = uint64(len(f.log)) + 1; real.applied() {
				p.Ops, _ = json.Marshal(j.opsIn(f, j.ops[real]))
			}
			if j.numbers[real] == nil {
				j.numbers[real] = map[*family]uint64{}
			}
			f.log, j.numbers[real][f], p.Seen = append(f.log, p), p.Position, f.seenOf(s.space, real.Seen)
			if real.edit == nil {
				continue
			}
			e, made := *real.edit, decodeOps(real.edit.Ops)
			if e.Seen = j.seenBy(f, e.Space, cmp.Or(e.place.Seen, e.Seen), e.Reached); len(j.opsIn(f, made)) < len(made) {
				e.Ops, _ = json.Marshal(j.opsIn(f, made))
			}
			p.edit, p.Seen, e.place, e.made, e.refusedElsewhere = &e, e.Seen, p, real.edit, false
			f.byAuthor[e.Author] = append(f.byAuthor[e.Author], &e)
			for _, op := range j.opsIn(f, made) {
				a, k := j.authors[e.Author], [2]string{e.Author, op.ID}
				if before := last[k]; before != nil && before.Start > e.Start && !a.forgot(e.Start, len(a.launches)) {
					j.fail(Ordered, "two edits reached their record in the wrong order", before, &e, real)
				}
				last[k] = &e
			}
		}
	}
}

// checkLateOrder is [checker.checkOrder] for the places at which edits were decided in the end, which for a late edit
// are not where it was sent.
func (c *checker) checkLateOrder(a *author, edits []*edit) {
	if !slices.ContainsFunc(edits, func(e *edit) bool { return e.forwarded != nil }) {
		return
	}
	next := map[[2]string]*place{} // by queue and space, the first place of a later edit
	for _, e := range slices.Backward(edits) {
		if e.place == nil || a.forgot(e.Start, len(a.launches)) {
			continue
		}
		queue := "" // a device has one, and an HTTP writer has one for each space
		if e.Launch == 0 {
			queue = e.Space
		}
		endings := slices.DeleteFunc(append([]*place{e.place}, e.forwarded...), (*place).onlyForwards)
		for _, p := range endings {
			for name, s := range c.spaces {
				later, own, theirs := next[[2]string{queue, name}], c.spaces[p.Space].bounds[e.part], s.bounds[e.part]
				switch {
				case later == nil:
				case name == p.Space && later.Position < p.Position:
					c.fail(Ordered, "a late edit and another reached their records in the wrong order", p, later)
				case name != p.Space && own != nil && theirs != nil && own.absent[p.Position].time > theirs.present[later.Position].time:
					c.fail(Ordered, "a late edit and another reached their spaces in the wrong order", p, later,
						"the second was seen to be decided:", theirs.present[later.Position].event,
						"and after that the first was not:", own.absent[p.Position].event)
				}
			}
		}
		for _, p := range endings {
			if k := [2]string{queue, p.Space}; next[k] == nil || p.Position < next[k].Position {
				next[k] = p
			}
		}
	}
}

// onlyForwards reports whether a place has passed all of its edit on, and so has decided nothing.
func (p *place) onlyForwards() bool {
	ops := decodeOps(p.Ops)
	return len(ops) > 0 && !slices.ContainsFunc(ops, func(op Op) bool { return op.Op != opForward })
}

// wasShownTo reports whether a device still showed an edit as its own when it made a later one, which is a family's part.
// If it did not, they are as two devices' edits. Whether one from another space was on show is for the later edit to say.
func (e *edit) wasShownTo(later *edit) bool {
	if e.Launch == 0 || e.Space == later.Space && (e.Launch == later.Launch || e.place.Position > max(later.made.Seen, later.Cursor)) {
		return true
	}
	return slices.ContainsFunc(decodeOps(later.Ops), func(op Op) bool {
		return slices.ContainsFunc(later.Over[op.ID], func(id EditID) bool { return id.Writer() == e.Writer() && id.Seq >= e.Seq })
	})
}

// isOtherCopy reports whether a device sent an edit and the one at a place to different spaces.
func (r *replay) isOtherCopy(p *place, e *edit) bool {
	return r.moved && e.Launch != 0 && p.edit != nil && p.edit.Space != e.Space
}

// hears reports whether a device follows the space in which a conflict came about. A burial holds only until its record
// is restored, so for that it is the space which has the record in the end.
func (r *replay) hears(device string, o *collision) bool {
	a, in := r.authors[device], r.log[max(o.Lost.Position, o.Won.Position)-1].in
	if o.delete && o.Lost.Position < o.Won.Position {
		in = r.endsIn
	}
	return a.settled != nil && a.settled.Kept != nil && r.spaces[in].isReadBy(device)
}

// shareReads gives each family the reads of it, and checks that no space shows a record that it does not hold.
func (j *journeys) shareReads(s *space) {
	due := map[withholding]*read{}
	for _, rd := range s.reads {
		if rd.Collection == "" || rd.CursorAfter != 0 || rd.Cursor > s.audit.Head {
			continue
		}
		var records []reference.Document
		_ = json.Unmarshal(rd.Records, &records)
		shown := map[string][]reference.Document{}
		for _, doc := range records {
			id, _ := doc["id"].(string)
			shown[j.nameOf(id)] = append(shown[j.nameOf(id)], doc)
		}
		names := []string{j.nameOf(rd.ID)}
		if rd.ID == "" {
			names = slices.AppendSeq(slices.Collect(maps.Keys(j.families)), maps.Keys(shown))
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			f := j.familyOf(name)
			part := *rd
			part.Cursor, part.made = f.seenOf(s.name, rd.Cursor), 0
			at, onItsWay := f.stayAt(s.name, rd.Cursor), j.onItsWay(f, rd)
			isHere := at != nil && rd.Cursor < at.to
			switch {
			case isHere && len(shown[name]) == 0 && j.mayWithhold(due, f, at, rd, len(onItsWay) > 0):
			case !isHere && slices.ContainsFunc(onItsWay, func(e *edit) bool { return !j.hadFinished(e, rd) && e.creates(rd.Space, shown[name]) }):
			case isHere:
				if len(shown[name]) > 0 {
					due[withholding{rd.Author, at}] = rd
				}
				for _, e := range onItsWay {
					own := f.partOf(e)
					if own == nil { // it was never decided where the family was
						own = new(*e)
						own.Ops, _ = json.Marshal(j.opsIn(f, decodeOps(e.Ops)))
						own.Seen, own.place, own.made = j.seenBy(f, e.Space, e.Seen, e.Reached), nil, e
						own.refusedElsewhere, own.partlyApplied = e.place != nil, false
					}
					if part.onItsWay = append(part.onItsWay, own); e.Space != rd.Space && (f.wasHiddenFrom(e, at) || j.namesAStranger(own)) {
						part.blind = append(part.blind, own)
					}
				}
				part.Records, _ = json.Marshal(shown[name])
				if len(part.blind) <= maxBlind {
					f.reads = append(f.reads, &part)
				}
			case len(shown[name]) > 0:
				j.fail(WorkIsKept, fmt.Sprintf("%s shows %q, which is in another space", s.name, name), rd)
			}
		}
	}
}

// wasHiddenFrom reports whether a device's copy of an edit's space did not show the family when it made the edit. Either the family
// was not there, or it was withheld: the edit then claims none of that stay, and the device still shows an earlier one.
func (f *family) wasHiddenFrom(e *edit, shown *stay) bool {
	order := func(s *stay) int {
		return slices.IndexFunc(f.stays, func(each stay) bool { return each.space == s.space && each.from == s.from })
	}
	edited := f.stayAt(e.Space, e.reached())
	return f.seenOf(e.Space, e.reached()) == 0 || e.Seen < edited.from && order(shown) < order(edited)
}

// namesAStranger reports whether a family's part of an edit changes a record that its device had not received.
func (j *journeys) namesAStranger(part *edit) bool {
	return slices.ContainsFunc(decodeOps(part.Ops), func(op Op) bool {
		entered := j.entered[[2]string{part.Space, op.ID}]
		return op.Op != reference.Create && (entered == 0 || entered > part.made.reached())
	})
}

// creates reports whether an edit to a space creates one of some records.
func (e *edit) creates(space string, records []reference.Document) bool {
	return e.Space == space && slices.ContainsFunc(decodeOps(e.Ops), func(op Op) bool {
		return op.Op == reference.Create && slices.ContainsFunc(records, func(doc reference.Document) bool { return doc["id"] == op.ID })
	})
}

// hadFinished reports whether a device had an edit's verdict before a read, and had passed its place if that is in the same space.
// The edit then gives a space that does not hold its record no reason to show it.
func (j *journeys) hadFinished(e *edit, rd *read) bool {
	return e.verdict != nil && e.verdict.Time < rd.Start && !j.authors[rd.Author].forgot(e.verdict.Time, rd.launches) &&
		(e.Space != rd.Space || e.place != nil && e.place.Position <= rd.Cursor)
}

// A withholding names a device, and a stay that it may not show at once.
type withholding struct {
	device string
	*stay
}

// mayWithhold reports whether a device's read may lack a family that has arrived. The device must have followed another
// space that has had the family, or have edited it. It may not lack it if the read follows a sync that began after the arrival.
// Nor may it after any such sync, or once it has shown the family, unless it has since been put back to an old copy, or
// has an edit on its way, which a download may hold or not.
func (j *journeys) mayWithhold(shown map[withholding]*read, f *family, at *stay, rd *read, onItsWay bool) bool {
	if rd.Author == "" || at.from == 0 {
		return false
	}
	a, arrival := j.authors[rd.Author], j.moving[at.space].log[at.from-1]
	followsArrival := func(r *read) bool {
		return r.Author == rd.Author && !r.Local && r.End <= rd.End && arrival.part == r.part && arrival.Time != 0 && arrival.Time < r.Start
	}
	knows := slices.ContainsFunc(a.touches[f.name], func(e *edit) bool { return e.Start < rd.End }) ||
		slices.ContainsFunc(f.stays, func(s stay) bool { return s.space != at.space && j.moving[s.space].isReadBy(rd.Author) })
	if !knows || followsArrival(rd) {
		return false
	}
	binds := func(r *read) bool { return r != nil && !onItsWay && !a.forgot(r.End, rd.launches) }
	for _, s := range j.moving {
		if slices.ContainsFunc(s.reads, func(r *read) bool { return followsArrival(r) && binds(r) }) {
			return false
		}
	}
	return !binds(shown[withholding{rd.Author, at}])
}

func (s *space) isReadBy(device string) bool {
	return slices.ContainsFunc(s.reads, func(rd *read) bool { return rd.Author == device })
}

// partOf returns an edit as the family's log has it, or nil.
func (f *family) partOf(e *edit) *edit {
	if i := slices.IndexFunc(f.byAuthor[e.Author], func(part *edit) bool { return part.made == e }); i >= 0 {
		return f.byAuthor[e.Author][i]
	}
	return nil
}

// onItsWay returns, in order, a device's edits to a family that it may have been showing although its copy did not hold them.
func (j *journeys) onItsWay(f *family, rd *read) []*edit {
	if rd.Author == "" {
		return nil
	}
	a := j.authors[rd.Author]
	if a.touches == nil {
		a.touches = map[string][]*edit{}
		for _, e := range a.edits {
			for _, f := range j.familiesOf(decodeOps(e.Ops)) {
				a.touches[f.name] = append(a.touches[f.name], e)
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(a.touches[f.name]), func(e *edit) bool {
		refused := e.verdict != nil && e.verdict.Time < rd.Start && !a.forgot(e.verdict.Time, rd.launches) && e.rejected()
		held := e.place != nil && e.Space == rd.Space && e.place.Position <= rd.Cursor && len(e.forwarded) == 0
		if part := f.partOf(e); part != nil && part.place.Position <= f.seenOf(rd.Space, rd.Cursor) {
			held = true
		}
		return e.Start >= rd.End || refused || held || a.forgot(e.Start, rd.launches) && f.seenOf(rd.Space, rd.Cursor) > 0
	})
}

// original returns the place of the edit that a position stands for, which may have come along with a record.
func (j *journeys) original(space string, position uint64) *place {
	s := j.moving[space]
	if s == nil || position == 0 || position > s.audit.Head {
		return nil
	}
	p := s.log[position-1]
	if p.MovedFrom != "" && len(j.ops[p]) == 0 {
		return j.original(p.MovedFrom, p.Seen)
	}
	return p
}

// shareConflicts gives each family the conflicts that a space, and the devices, have told of it.
func (j *journeys) shareConflicts(s *space) {
	share := func(teller string, conflicts []Conflict) {
		for _, c := range conflicts {
			if c.Space != s.name {
				continue
			}
			f := j.familyOf(c.ID)
			lost, won := j.original(s.name, c.Lost), j.original(s.name, c.Won)
			if lost != nil && !lost.applied() && j.numbers[lost][f] == 0 {
				continue // the rejection of an edit to several families
			}
			if c.Space, c.Lost, c.Won = f.space.name, j.numbers[lost][f], j.numbers[won][f]; f.told != nil {
				f.told[teller] = append(f.told[teller], c)
			}
		}
	}
	share("", s.audit.Conflicts)
	for name, a := range j.authors {
		if a.settled != nil && a.settled.Kept != nil {
			share(name, a.settled.Kept.Conflicts)
		}
	}
	for _, k := range s.audit.Inspected {
		if f := j.families[j.nameOf(k.ID)]; f != nil && f.audit != nil {
			f.audit.Inspected = append(f.audit.Inspected, k)
		}
	}
}
