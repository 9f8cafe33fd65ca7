package scope

import (
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Request asks for the next part of what a device lacks of its scope.
type Request struct {
	Claims          value.Raw
	Subject, Author string
	// Cursor, Mark and Resume are where the device stands. A Mark of 0 says that it has no copy which could be right.
	Cursor, Mark uint64
	Resume       string
	// Opening is 0 unless the shard has one replica. Tokens then hold only for this opening of its store.
	Opening uint64
	// IsUnchecked says that the log no longer shows whether such a shard has lost the history in which the device got its Mark.
	IsUnchecked bool
	// IsTimed asks for marks that carry some of the log's time.
	IsTimed bool
	// Sliced asks for a download in small steps.
	Sliced bool
}

// A download is how far a device has got with a new copy of its scope. The device carries it from step to step, as a token.
//
//  1. Unless it keeps its present copy, it is sent pages of the records that have not changed since from, in order of key.
//  2. It is sent the erasures that it may have missed.
//  3. In a round it is sent each record that has entered, changed or left since from, in order of key. A round that takes several
//     answers leaves every record right at some position from its start on, so another round follows from there.
//  4. It is sent its notices.
type download struct {
	// cursor is the device's, and audience the result of [planner.audienceDigest]. Under any others the rest means nothing.
	cursor, audience uint64
	from, mark       uint64
	// round and roundMark are from and mark for the next round. They are 0 until this one has taken an answer.
	round, roundMark uint64
	firstRound       uint64 // the position at which it was first sent anything of a round, or 0
	told             uint64 // the position through which it has been told of erasures
	// notified is the position through which it has had its notices. A new copy may be for another user than the cursor was, so it has had none.
	notified uint64
	// sent is a digest of the records in the pages so far.
	sent          uint64
	paged, logged lens.Key // the last keys of steps 1 and 3
}

// tokenPrefix starts no token of a whole space.
const tokenPrefix = "\x80\x00scope"

func (d *download) numbers() []*uint64 {
	return []*uint64{&d.cursor, &d.from, &d.mark, &d.round, &d.roundMark, &d.told, &d.audience, &d.notified, &d.sent, &d.firstRound}
}

func (d *download) token(opening uint64) string {
	b := wire.AppendUint([]byte(tokenPrefix), opening)
	for _, n := range d.numbers() {
		b = wire.AppendUint(b, *n)
	}
	return wire.Freeze(wire.AppendKey(wire.AppendKey(b, d.paged), d.logged))
}

func (d *download) parse(q *Request) bool {
	token, ok := strings.CutPrefix(q.Resume, tokenPrefix)
	r := wire.NewReader(token)
	ok = ok && r.Uint() == q.Opening
	for _, n := range d.numbers() {
		*n = r.Uint()
	}
	d.paged, d.logged = wire.ReadKey(&r), wire.ReadKey(&r)
	return ok && r.End() == nil && d.cursor == q.Cursor && d.paged.Compare(wire.LastKey) <= 0
}

// A form is how an answer begins.
type form uint8

const (
	asChange form = iota // or as nothing, if the device is at the head
	asNewCopy
	asKeptCopy
	asResumed
	// asRebased resumes pages that began before the index's history, if its records are still those that they had.
	asRebased
)

// A Plan is what one answer is to have. It shares nothing that the index will change, so it is sent without the index's lock.
type Plan struct {
	*Request
	*rules.Audience
	download
	form   form
	tuning *Tuning

	// position and markThere are where the device will stand once it has all. Nothing later than erased or noticed need be looked for.
	position, markThere uint64
	erased, noticed     uint64
	released            release
	// pages and changes are the next items of a download's steps 1 and 3, in order. Either may be cut short.
	pages, changes         []item
	isPagesCut, isRoundCut bool
	// doubted are the records that the pages of a rebased download must have had so far, in no order.
	doubted []item
	// conflicted are the records of whose conflicts the device may need notices.
	conflicted []item
	interests  []uint32
}

// An item is a record, with its body if the index has that. A record that the device is not to hold has only its key.
type item struct {
	lens.Key
	body, conflicts string
	size            int
	isHeld          bool
	hasLeft         bool // the device has held it
}

func (r *row) item() item { return item{r.key, r.body, r.conflicts, r.size, true, false} }

// A planner makes a plan under the index's lock.
type planner struct {
	*Plan
	x *Index
	// labels are those of the audience that the index has, and ranks has 1 plus the index of each.
	labels []*label
	ranks  map[*label]int
}

// A touch is what a stretch of the log has done to one record of an audience.
type touch struct {
	lastIn  *label
	wasHeld bool // before the stretch
	// isGuess says that only a record above it is known to have changed. Another index may send it in no round, so the pages must have it.
	isGuess bool
}

// Plan works out the answer to a request. The index is level with the view.
func (x *Index) Plan(v *space.View, q *Request) *Plan {
	claims, _ := q.Claims.Decode().(map[string]any)
	p := planner{x: x, ranks: map[*label]int{}, Plan: &Plan{
		Request: q, Audience: x.scopes.Audience(claims), tuning: x.tuning, position: x.through, erased: x.erased, noticed: x.noticed,
	}}
	p.interests = []uint32{authorHash(q.Author)}
	for _, name := range p.Labels {
		if p.interests = append(p.interests, labelHash(name)); x.labels[name] != nil {
			p.labels, p.ranks[x.labels[name]] = append(p.labels, x.labels[name]), len(p.labels)+1
		}
	}
	p.markThere = wire.MakeMark(p.digestAt(x.through), x.written, q.IsTimed)
	if a := x.authors[q.Author]; a != nil && a.released.subject == q.Subject {
		p.released = a.released
	}
	p.checkStand()
	p.begin(v)
	touched := p.touchedAfter(max(p.from, x.floor))
	if p.from < x.floor {
		touched = p.addEarlier(touched, p.from)
	}
	if p.paged != wire.LastKey {
		p.choosePages(touched)
	}
	if !p.isPagesCut {
		p.chooseChanges(touched)
		p.chooseConflicted(touched)
	}
	return p.Plan
}

// checkStand drops a mark that cannot be checked, unless this very index has given it, and notes the one that it gives now.
func (p *planner) checkStand() {
	if p.Opening == 0 && !p.IsUnchecked {
		return
	}
	a, now := p.x.authorNamed(p.Author), stand{p.position, p.markThere}
	if p.IsUnchecked && !slices.Contains(a.stands, stand{p.Cursor, p.Mark}) {
		p.Mark = 0
	}
	if a.stands == nil {
		a.stands, p.x.otherBytes = make([]stand, 0, maxStands), p.x.otherBytes+maxStands*standBytes
	}
	if !slices.Contains(a.stands, now) {
		a.stands = append(slices.Delete(a.stands, 0, max(len(a.stands)+1-maxStands, 0)), now)
	}
}

func (p *planner) begin(v *space.View) {
	audience := p.audienceDigest()
	hasToken := p.Resume != "" && p.parse(p.Request) && p.audience == audience
	switch {
	case hasToken && p.told <= p.position && (p.isKnown(p.from, p.mark) || p.mayRecall(v)):
		p.form = asResumed
	case p.isKnown(p.Cursor, p.Mark):
		if p.download = (download{cursor: p.Cursor, from: p.Cursor, mark: p.Mark, told: p.Cursor, notified: p.Cursor, paged: wire.LastKey}); p.Resume != "" {
			p.form = asKeptCopy
		}
	case hasToken && p.paged != wire.LastKey:
		p.form, p.download = asRebased, download{cursor: p.Cursor, from: p.position, mark: p.markThere, sent: p.sent, paged: p.paged}
	default:
		p.form, p.download = asNewCopy, download{cursor: p.Cursor, from: p.position, mark: p.markThere}
	}
	p.audience = audience
}

// audienceDigest tells apart those who may be sent different things. A mark does not: it covers the records at one position, and an
// unfinished download has later ones too.
func (p *planner) audienceDigest() uint64 {
	sum := xxh3.HashStringSeed(p.Subject, p.x.scopes.Edition())
	for _, l := range p.Labels {
		sum += xxh3.HashStringSeed(l.Value, uint64(l.Collection)<<32|uint64(l.Match))
	}
	for _, slot := range p.Hidden {
		sum += hashOf(lens.Key{Table: slot})
	}
	return sum % value.MaxSafeInt
}

// isKnown reports whether the index has the history of the audience since a position, and that began with the records of a mark.
func (p *planner) isKnown(position, mark uint64) bool {
	isKept := p.x.floor <= position && position <= p.x.through && !slices.ContainsFunc(p.labels, func(l *label) bool { return position < l.floor })
	return isKept && wire.MarkHas(mark, p.digestAt(position))
}

// digestAt returns that of the audience's keys at a position, and of its hidden slots.
func (p *planner) digestAt(position uint64) (sum uint64) {
	for _, slot := range p.Hidden {
		sum += hashOf(lens.Key{Table: slot})
	}
	for _, l := range p.labels {
		_, digest := l.after(position)
		sum += digest
	}
	return sum
}

func (p *planner) touchedAfter(position uint64) (touched map[lens.Key]touch) {
	for _, l := range p.labels {
		events, _ := l.after(position)
		if touched == nil && len(events) > 0 {
			touched = map[lens.Key]touch{}
		}
		for _, e := range events {
			if t := touched[e.row.key]; t.lastIn != l {
				touched[e.row.key] = touch{lastIn: l, wasHeld: t.wasHeld || e.kind != entered}
			}
		}
	}
	return touched
}

// itemOf returns a record as the audience is to have it.
func (p *planner) itemOf(key lens.Key) item {
	if r := p.x.rows[key]; r != nil && slices.ContainsFunc(r.labels, func(l *label) bool { return p.ranks[l] != 0 }) {
		return r.item()
	}
	return item{Key: key}
}

func (p *planner) choosePages(touched map[lens.Key]touch) {
	first := firstItems{after: p.paged, most: p.tuning.Items}
	var visit func(*row)
	visit = func(r *row) {
		if first.wants(r.key) {
			if t, isTouched := touched[r.key]; !isTouched || t.isGuess {
				first.add(r.item())
			}
		} else if p.form == asRebased && r.key.Compare(p.paged) <= 0 {
			p.doubted = append(p.doubted, r.item())
		}
		for _, child := range r.children {
			visit(child)
		}
	}
	for i, l := range p.labels {
		for r := range l.roots {
			if !slices.ContainsFunc(r.labels, func(other *label) bool { return p.ranks[other] != 0 && p.ranks[other] <= i }) {
				visit(r)
			}
		}
	}
	p.pages, p.isPagesCut = first.take()
}

func (p *planner) chooseChanges(touched map[lens.Key]touch) {
	first := firstItems{after: p.logged, most: p.tuning.Items}
	for key, t := range touched {
		if !first.wants(key) {
			continue
		} else if it := p.itemOf(key); it.isHeld || t.wasHeld || p.form == asResumed { // an earlier round may have sent it
			first.add(it)
		}
	}
	p.changes, p.isRoundCut = first.take()
}

// chooseConflicted chooses the records with a conflict of the device's that is new, or that it may lose with the record.
func (p *planner) chooseConflicted(touched map[lens.Key]touch) {
	a := p.x.authors[p.Author]
	if a == nil || a.latest <= p.notified && !p.hasDrops() {
		return
	}
	for key, since := range a.conflicts {
		if since > p.notified || touched[key].wasHeld {
			it := p.itemOf(key)
			it.hasLeft = !it.isHeld && touched[key].wasHeld
			p.conflicted = append(p.conflicted, it)
		}
	}
	slices.SortFunc(p.conflicted, byKey)
}

func (p *Plan) hasDrops() bool {
	return slices.ContainsFunc(p.changes, func(it item) bool { return !it.isHeld })
}

func byKey(a, b item) int { return a.Compare(b.Key) }

// firstItems collects the first few items after a key, without sorting all of a large scope for each answer.
type firstItems struct {
	after lens.Key
	most  int
	items []item
	// isCut says that there are more than most, of which none after last is wanted.
	isCut bool
	last  lens.Key
}

func (f *firstItems) wants(key lens.Key) bool {
	return key.Compare(f.after) > 0 && (!f.isCut || key.Compare(f.last) < 0)
}

func (f *firstItems) add(it item) {
	if f.items = append(f.items, it); len(f.items) == 2*f.most {
		f.take()
	}
}

func (f *firstItems) take() (items []item, isCut bool) {
	if slices.SortFunc(f.items, byKey); len(f.items) > f.most {
		f.items, f.isCut, f.last = f.items[:f.most], true, f.items[f.most-1].Key
	}
	return f.items, f.isCut
}
