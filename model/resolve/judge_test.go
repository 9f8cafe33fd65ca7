package resolve_test

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// This judge says what users may expect of the jobs in lifecycle_test.go. It knows the facts that people edit, and which ops were
// on each screen. It uses no cell, claim, cursor or lens. From the server it takes the order of the ops, and the conflicts.

const (
	countsOnce      = "an op counts once"
	lateIsTold      = "a late write that gives way is told"
	copiesAreTold   = "a whole copy never undoes a colleague in silence"
	doubtsAreTold   = "a doubtful sum is a conflict"
	deletesAreTold  = "a delete never hides work in silence"
	lostSideIsWhole = "a conflict can bring back what was lost"
)

var (
	parts = []string{"street", "city", "post"}
	units = map[string]int{"used": 1, "boxes": 12}
)

// An intent is a fact that a write changes. An empty value is an absent one.
type intent struct {
	fact, topic, value string
	isCoarse           bool // its author cannot see the last character
}

// holds reports whether the author would still recognise a value.
func (x intent) holds(v string) bool {
	return v == x.value || x.isCoarse && v != "" && v[:len(v)-1] == x.value[:len(x.value)-1]
}

func topicsOf(field string) []string {
	return map[string][]string{"address": parts, "zone": {"post"}, "boxes": {"used"}}[field]
}

func (c fieldChange) intents() (all []intent) {
	switch c.name {
	case "address":
		for i, part := range parts {
			if pieceOf(c.value, i) != pieceOf(c.shown, i) {
				all = append(all, intent{fact: part, topic: part, value: pieceOf(c.value, i)})
			}
		}
	case "zone":
		return []intent{{"post", "post", text(c.value) + "0", true}}
	case "crew", "notes":
		for _, member := range without(members(c.value), members(c.shown)) {
			all = append(all, intent{fact: c.name + " " + member, topic: c.name, value: member})
		}
		for _, member := range without(members(c.shown), members(c.value)) {
			all = append(all, intent{fact: c.name + " " + member, topic: c.name})
		}
	case "used", "boxes":
	default:
		return []intent{{fact: c.name, topic: c.name, value: text(c.value)}}
	}
	return all
}

type opSet = map[lens.OpKey]bool

// A screen is the ops that somebody had seen of one record.
type screen struct {
	sure, any opSet
	stored    opSet // those in the copy, under the pending ones
	// hidden has, for each topic with a pending write that hides what arrives under it, the most that could have been seen.
	hidden map[string]opSet
	typed  map[string]bool // the topics that those writes change
}

// could reports whether an op may have been on screen. A pending change to a set may show as a difference, and then hides nothing.
func (s *screen) could(topic string, key lens.OpKey) bool {
	if under := s.hidden[topic]; under != nil && topic != "crew" {
		return under[key]
	}
	return s.any[key]
}

// A deed is what an op meant.
type deed struct {
	key              lens.OpKey
	user, id         string
	changes          []fieldChange
	screens          map[string]*screen // by id; a delete has those of the children too
	isCreate, isCopy bool
	isIncrement      bool
	settle           *lens.Settlement
	keptDoubt        *deed // the deed whose own side it keeps against that deed's merge
	number           int   // in the order of saving
	// made is where it was first applied. It gives way to what was made after first, which for a keep is its conflict.
	first, made uint64
	isApplied   bool
	// read is how far its author had read, if a restore has come since, and lostAt is where that history ended.
	read   *lens.Cursor
	lostAt uint64
	again  lens.Again
	// isRepeated says that it was applied on a retry, on its release, or on its return after a restore.
	isRepeated bool
}

// follows reports whether a deed was saved after another, in the same launch.
func (d *deed) follows(o *deed) bool { return d.key.Writer == o.key.Writer && d.number > o.number }

// sawThrough reports whether the author's address showed an owner's part, beside her pending changes to other parts.
func (d *deed) sawThrough(o claimant) bool {
	view, i := d.screens[d.id], slices.Index(parts, o.fact)
	return i >= 0 && view.stored[o.key] && !view.typed[o.fact] &&
		slices.ContainsFunc(d.changes, func(c fieldChange) bool { return c.name == "address" && pieceOf(c.shown, i) == o.value })
}

// mayKnow reports whether a deed's author may have read another in a lost history, although that counts as made after it.
func (d *deed) mayKnow(o *deed) bool {
	if d.read == nil || d.isCreate || d.settle != nil || o.made <= d.lostAt {
		return false
	} else if i := slices.IndexFunc(o.again.Former, func(at lens.Cursor) bool { return at.Epoch == d.read.Epoch }); i >= 0 {
		return o.again.Former[i].Position <= d.read.Position
	}
	return d.user != o.user && o.read != nil && cmp.Or(cmp.Compare(o.read.Epoch, d.read.Epoch), cmp.Compare(o.read.Position, d.read.Position)) < 0
}

// outranks reports whether a deed's changes stand against those of one that arrives after it.
func (d *deed) outranks(o *deed) bool {
	if len(o.again.Former) > 0 && o.settle == nil && o.follows(d) {
		return false // its author had already replaced this one before the restore
	} else if d.mayKnow(o) || o.mayKnow(d) {
		return !o.mayKnow(d)
	} else if o.again.First.Position != 0 && o.made < d.made {
		return d.first >= o.made
	}
	return d.made > o.first
}

type claimant struct {
	intent
	*deed
}

type addition struct {
	*deed
	amount, index int
}

// overrules reports whether an addition keeps a typed figure that stands for a deed which a restore has lost, since whoever typed or
// kept that figure had the deed on show.
func (a addition) overrules(d *deed) bool {
	return a.keptDoubt != nil && len(d.again.Former) > 0 && a.outranks(d) && (a.screens[a.id].any[d.key] || a.keptDoubt.screens[a.id].any[d.key])
}

// A jobJudge follows one record.
type jobJudge struct {
	facts  map[string]string
	total  int
	owners map[string][]claimant
	// racing is the last figure that may have raced another, and surelyRaces says that it must have.
	racing      *deed
	surelyRaces bool
	// removals has each removal of a member, even if that has been added since.
	removals []claimant
	cuts     [][2]string // each user who has cut a word, and that word
	words    []claimant  // each addition and each cut of a word
	sums     []addition
	past     []map[string]string
	totals   []int
	// mixesWords says that the notes have had a word twice, or that an author saw their words in another order.
	// A word is then no fact, so they are not judged.
	mixesWords bool
}

// A verdictBook is the conflicts that the server has reported, and those that it was free to.
type verdictBook struct {
	told map[[2]lens.OpKey]*lens.Conflict
	hid  map[[2]lens.OpKey]*lens.Conflict
	may  map[[2]lens.OpKey]bool
	// sideOf returns the writes that would bring back a conflict's lost side.
	sideOf func(*lens.Conflict) []fieldChange
	// notesAfter has the words that each op has left in its record.
	notesAfter map[lens.OpKey][]string
	// isCalm says that there has been no restore and no wrong lens.
	isCalm bool
}

func (b *verdictBook) isTold(lost, won *deed) bool {
	return b.told[[2]lens.OpKey{lost.key, won.key}] != nil
}
func (b *verdictBook) allow(lost, won *deed) { b.may[[2]lens.OpKey{lost.key, won.key}] = true }

// showed reports whether a deed settles a conflict that has some claim, with its very value, as its winning side.
func (b *verdictBook) showed(o claimant, d *deed) bool {
	if d.settle == nil || d.settle.Conflict.Won != o.key {
		return false
	}
	c := b.told[[2]lens.OpKey{d.settle.Conflict.Lost, o.key}]
	return c != nil && slices.ContainsFunc(b.sideOf(c), func(undo fieldChange) bool {
		return slices.Contains(fieldChange{undo.name, undo.value, undo.shown}.intents(), o.intent)
	})
}

func (j *jobJudge) apply(d *deed, changes []fieldChange, book *verdictBook) {
	for _, c := range changes {
		if units[c.name] != 0 {
			j.add(d, c, book)
		} else if c.name == "notes" && j.mixesWords {
			continue
		} else if c.name == "notes" {
			j.allowRivals(d, c, book)
		}
		for _, x := range c.intents() {
			j.set(claimant{x, d}, book)
		}
	}
	j.past, j.totals = append(j.past, maps.Clone(j.facts)), append(j.totals, j.total)
}

// allowRivals allows a conflict if a change replaces a word that is not there. It is with the unseen words of somebody else who has
// cut that word, or with itself if the word had never come.
func (j *jobJudge) allowRivals(d *deed, c fieldChange, book *verdictBook) {
	replaces := len(without(members(c.value), members(c.shown))) > 0
	for _, word := range without(members(c.shown), members(c.value)) {
		if j.cuts = append(j.cuts, [2]string{d.user, word}); !replaces || j.facts["notes "+word] != "" {
			continue
		} else if len(j.owners["notes "+word]) == 0 {
			book.allow(d, d)
		}
		for _, owners := range j.owners {
			for _, o := range owners {
				isRival := slices.Contains(j.cuts, [2]string{o.user, word})
				if o.topic != "notes" || o.value == "" || d.screens[d.id].sure[o.key] || !isRival {
					continue
				} else if o.made > d.first { // the later one wins, whichever arrives first
					book.allow(d, o.deed)
				} else {
					book.allow(o.deed, d)
				}
			}
		}
	}
}

func (j *jobJudge) add(d *deed, c fieldChange, book *verdictBook) {
	// After two restores, the server may be unable to tell what was on show. The addition then counts, and the figure has a conflict.
	isDoubted := func(a addition) bool {
		return a.keptDoubt != nil && slices.ContainsFunc([]*deed{a.deed, a.keptDoubt}, func(author *deed) bool {
			return author.read != nil && book.isTold(author, d) && !slices.ContainsFunc(d.again.Former, func(at lens.Cursor) bool { return at.Epoch == author.read.Epoch })
		})
	}
	if slices.ContainsFunc(j.sums, func(a addition) bool { return a.overrules(d) }) && !slices.ContainsFunc(j.sums, isDoubted) {
		return
	}
	unit, base, view := units[c.name], number(c.shown), d.screens[d.id]
	figure := func(counts func(addition) bool) (total int) {
		for _, a := range j.sums {
			if counts(a) {
				total += a.amount
			}
		}
		return total / unit
	}
	// A pending change to a sum shows as a difference, or else as it was written. Its author may also count those of another form.
	now, explained := j.total/unit, 0
	for _, own := range []string{"", d.user} {
		if figure(func(a addition) bool { return view.any[a.key] || a.user == own }) == base {
			explained++
		}
		if figure(func(a addition) bool { return view.could("used", a.key) || a.user == own }) == base {
			explained++
		}
	}
	// Her own rejected and held edits leave her screen, oldest first, although they may be applied later. An op does not say
	// how many had left, so the server cannot doubt a base that fits any number.
	isExplained, unshown := explained > 0, opSet{}
	for _, gone := range slices.SortedFunc(slices.Values(j.sums), func(a, b addition) int { return a.number - b.number }) {
		if gone.isRepeated && gone.user == d.user && gone.number < d.number && !view.stored[gone.key] {
			unshown[gone.key] = true
			isExplained = isExplained || figure(func(a addition) bool { return view.any[a.key] && !unshown[a.key] }) == base ||
				figure(func(a addition) bool { return (view.any[a.key] || d.follows(a.deed)) && !unshown[a.key] }) == base
		}
	}
	if d.settle != nil && now != base {
		law(now == number(c.value) || book.isTold(d, d), doubtsAreTold, "a stale keep", d.key)
		book.allow(d, d)
		return
	} else if d.settle == nil && !d.isIncrement && now != base && (d.isCreate || book.isCalm && !isExplained) {
		law(book.isTold(d, d), doubtsAreTold, d.key, c, "when the figure was", now)
	}
	overdraws := !d.isIncrement && min(now, number(c.value)) >= 0 && now+number(c.value)-base < 0
	if overdraws && book.isCalm && d.settle == nil && !d.isRepeated && slices.ContainsFunc(j.sums, func(a addition) bool { return a.user != d.user && !view.any[a.key] }) {
		law(book.isTold(d, d), doubtsAreTold, d.key, c, "overdraws", now)
	}
	j.judgeRace(d, now != base, book)
	// A form that is older than its user's own addition may repeat that, even if her additions since have come to nothing.
	isOwnUnshown := func(a addition) bool { return a.user == d.user && !view.any[a.key] }
	if d.isCreate || explained < 4 || !d.isIncrement && now != base && slices.ContainsFunc(j.sums, isOwnUnshown) || overdraws {
		book.allow(d, d)
	}
	since := -1
	for i, total := range j.totals {
		if d.isCopy && total/unit == number(c.value) {
			since = i
		}
	}
	for i, a := range j.sums {
		isLast := !slices.ContainsFunc(j.sums[i+1:], func(b addition) bool { return b.user == a.user })
		if d.isCopy {
			book.allow(a.deed, d)
		}
		isNewer := a.first > d.first // a held copy cannot take back what was added while it waited
		law(since < 0 || !book.isCalm || a.index <= since || isNewer || a.user == d.user || !isLast || now == number(c.value) || book.isTold(a.deed, d), copiesAreTold, d.key, c, a.key)
	}
	amount := (number(c.value) - base) * unit
	j.sums, j.total = append(j.sums, addition{d, amount, len(j.past)}), j.total+amount
}

// judgeRace wants a conflict just if a typed figure follows a colleague's that was not on show, and so may repeat it.
func (j *jobJudge) judgeRace(d *deed, hasChanged bool, book *verdictBook) {
	figures := slices.DeleteFunc(slices.Clone(j.sums), func(a addition) bool { return a.isIncrement })
	if d.isIncrement || d.settle != nil || !hasChanged || len(figures) == 0 {
		return
	}
	last, view := figures[len(figures)-1], d.screens[d.id]
	var isSure bool
	switch {
	case last.user != d.user && !view.sure[last.key]:
		isSure = book.isCalm && !view.any[last.key]
	case last.user == d.user && last.deed == j.racing && !view.stored[last.key]: // it takes over the conflict of her own
		isSure = book.isCalm && j.surelyRaces && view.sure[last.key]
	default:
		return
	}
	j.racing, j.surelyRaces = d, isSure
	book.allow(d, d)
	law(!isSure || book.isTold(d, d), doubtsAreTold, d.key, "races", last.key)
}

func (j *jobJudge) set(x claimant, book *verdictBook) {
	next, view := x.value, x.screens[x.id]
	if x.holds(j.facts[x.fact]) {
		next = j.facts[x.fact]
	}
	if x.topic == "notes" {
		if j.words = append(j.words, x); x.value != "" && j.isSecondCopy(x) && slices.Contains(book.notesAfter[x.key], x.value) {
			j.facts[x.fact], j.owners[x.fact] = next, []claimant{x}
			return
		}
	}
	var ended, kept []claimant
	givesWay, rivals := false, slices.Clone(j.owners[x.fact])
	for _, o := range j.removals { // a late addition gives way to every later removal
		if o.fact == x.fact && x.value != "" && j.facts[x.fact] == "" && !slices.Contains(rivals, o) && o.outranks(x.deed) {
			rivals = append(rivals, o)
		}
	}
	for _, o := range rivals {
		if o.holds(next) {
			kept = append(kept, o)
		} else if ended = append(ended, o); o.outranks(x.deed) {
			givesWay = true
			book.allow(x.deed, o.deed)
			isExcused := x.fact == "deleted" || o.user == x.user || o.screens[o.id].could(x.topic, x.key) || j.hasRewritten(o, x.fact) ||
				o.value == "" && (!o.mayKnow(x.deed) || slices.ContainsFunc(j.owners[x.fact], func(remover claimant) bool {
					return book.isTold(x.deed, remover.deed) || remover.screens[x.id].could(x.topic, x.key)
				}))
			law(isExcused || book.isTold(x.deed, o.deed), lateIsTold, x.key, x.intent, "gave way to", o.key)
		} else if x.isRepeated && x.topic == "crew" && o.value == "" && o.user == x.user && o.number > x.number && !j.hasRewritten(o, x.fact) {
			// Its author has since removed the member. She need not have meant that if she saved a whole copy, and two launches have no sure order.
			if givesWay = true; o.isCopy || o.key.Writer != x.key.Writer {
				book.allow(x.deed, o.deed)
			}
			law(!o.isCopy || book.isTold(x.deed, o.deed), copiesAreTold, o.key, "kept out", x.key, x.intent)
		}
	}
	if givesWay {
		book.needGuessTold(x, ended)
		return
	}
	for _, o := range ended {
		if !view.sure[o.key] || x.isCopy {
			book.allow(o.deed, x.deed)
		}
		if o.user == x.user || x.fact == "deleted" || j.hasRewritten(o, x.fact) {
			continue
		} else if x.isCopy && slices.ContainsFunc(j.past, func(facts map[string]string) bool { return x.holds(facts[x.fact]) }) && book.isCalm {
			law(book.isTold(o.deed, x.deed), copiesAreTold, x.key, x.intent, "undid", o.key)
		}
		if o.value == "" || view.could(x.topic, o.key) || book.showed(o, x.deed) || x.sawThrough(o) {
			continue
		}
		c := book.told[[2]lens.OpKey{o.key, x.key}]
		law(c != nil, lossesAreTold, o.key, o.intent, "lost to", x.key)
		law(!book.isCalm || slices.ContainsFunc(book.sideOf(c), func(undo fieldChange) bool {
			return slices.ContainsFunc(undo.intents(), func(u intent) bool { return u.fact == x.fact && o.holds(u.value) })
		}), lostSideIsWhole, o.key, o.intent, book.sideOf(c))
	}
	j.facts[x.fact], j.owners[x.fact] = next, append(kept, x)
	if x.topic == "crew" && x.value == "" {
		j.removals = append(j.removals, x)
	}
}

// isSecondCopy reports whether a late word has since been typed again and cut, and no remover had its own copy on show.
// The two are then one word only if they were typed in one place, which this judge does not follow.
func (j *jobJudge) isSecondCopy(x claimant) bool {
	isBlind := func(o claimant) bool { return o.outranks(x.deed) && !o.screens[o.id].any[x.key] }
	isTwin := func(o claimant) bool { return o.fact == x.fact && o.value != "" && o.deed != x.deed && isBlind(o) }
	hasCutIt := func(o claimant) bool { return o.fact == x.fact && o.value == "" && o.screens[o.id].any[x.key] }
	return j.facts[x.fact] == "" && slices.ContainsFunc(j.words, isTwin) && !slices.ContainsFunc(j.words, hasCutIt) &&
		!slices.ContainsFunc(j.owners[x.fact], func(remover claimant) bool { return !isBlind(remover) })
}

// needGuessTold requires a conflict if only a guess at their order has let removals keep an addition out, and no remover had seen it.
// An earlier removal may be the only one that outranks it.
func (b *verdictBook) needGuessTold(x claimant, rivals []claimant) {
	isGuess := func(o claimant) bool { return o.value == "" && o.mayKnow(x.deed) }
	law(!slices.ContainsFunc(rivals, isGuess) || slices.ContainsFunc(rivals, func(o claimant) bool {
		return o.outranks(x.deed) && !isGuess(o) || o.user == x.user || o.screens[o.id].could(x.topic, x.key) || b.isTold(x.deed, o.deed)
	}), lateIsTold, x.key, x.intent, "gave way to a guess")
}

// hasRewritten reports whether an owner has made the same change again. Only the later one is then told of its loss.
// Of those who have removed a word or a member, only the last is.
func (j *jobJudge) hasRewritten(o claimant, fact string) bool {
	for i, other := range j.owners[fact] {
		isLater := other.first > o.first || other.first == o.first && i > slices.Index(j.owners[fact], o)
		if isLater && (other.user == o.user || o.value == "") {
			return true
		}
	}
	return false
}

// workers returns the deeds whose work stands.
func (j *jobJudge) workers() (all []*deed) {
	for fact, owners := range j.owners {
		for _, o := range owners {
			if fact != "deleted" || o.value == "" {
				all = append(all, o.deed)
			}
		}
	}
	for _, a := range j.sums {
		all = append(all, a.deed)
	}
	return all
}

// check compares a record with the facts.
func (j *jobJudge) check(id string, doc map[string]any) {
	for name, v := range doc {
		var want []string
		for fact, value := range j.facts {
			if strings.HasPrefix(fact, name+" ") && value != "" {
				want = append(want, value)
			}
		}
		switch post := j.facts["post"]; name {
		case "id", "parts":
		case "crew", "notes":
			law(sameMembers(members(v), want) || name == "notes" && j.mixesWords, valuesAreRight, id, name, "is", v, "and not", want)
		case "used", "boxes":
			law(number(v) == j.total/units[name], valuesAreRight, id, name, "is", v, "of", j.total)
		case "address":
			law(v == j.facts["street"]+"|"+j.facts["city"]+"|"+post, valuesAreRight, id, name, "is", v, "and not", j.facts)
		case "zone":
			law(v == post[:len(post)-1], valuesAreRight, id, name, "is", v, "of", post)
		default:
			law(text(v) == j.facts[name], valuesAreRight, id, name, "is", v, "and not", j.facts[name])
		}
	}
}
