package space

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/release01/lens"
	"github.com/shapeshift-sync/shapeshift/release01/wire"
)

// Suppose that pump-7 moves away, that a namesake takes its id, and that the cluster is then restored. An edit from before the
// restore has no seen to say which of the two it is for, and goes by the identity that it names: see [lens.Meant].
//
// A record that is here has its identity with it. When one leaves or is erased, the space notes a position at which it had its
// id. That stands in for the edit's seen, so the edit follows its record, or is erased with it, as if there had been no restore.
// If the space knows the identity in neither way, the record has been lost, and the edit reaches no other.

func (s spaceKeys) staysKey(record wire.Key) key { return s.movesKey(movesStays).record(record) }

// A history is what a space knows of the records that have had an id.
type history struct {
	tenures
	stays lens.Stays
}

func (h *history) readStays(r *wire.Reader) { h.stays = wire.ReadMeant(r).Stays() }

func (s *state) historyOf(record wire.Key) (h history) {
	h.tenures = s.tenuresOf(record)
	s.err = cmp.Or(s.err, s.machine.recall(s.staysKey(record), h.readStays))
	return h
}

// addStays notes that some identities had an id at a position. It keeps as many as there are addresses.
// Writers choose identities, so two records may have had the same one. It is then listed twice.
func (s *state) addStays(record wire.Key, position uint64, identities ...uint64) {
	h := s.historyOf(record)
	all := slices.DeleteFunc(h.stays, func(stay lens.Stay) bool {
		isOutdated := stay.Identity == lens.AnyLost || stay.Identity != lens.AnyAlias && h.isOneRecordAt(stay.Position, position)
		return slices.Contains(identities, stay.Identity) && (stay.Position == position || isOutdated)
	})
	for _, identity := range identities {
		all = append(all, lens.Stay{Position: position, Identity: identity})
	}
	for ; len(all) > maxAddresses; all = all[1:] {
		dropped := all[0]
		if s.wasUnlistedForAnother(record, dropped) {
			dropped.Position = forEver // which is no record's
		}
		s.machine.remember(s.unlistedKey(record, dropped.Identity), wire.AppendUint(nil, dropped.Position))
	}
	s.machine.remember(s.staysKey(record), wire.AppendString(nil, all.Meant()))
}

func (s spaceKeys) unlistedKey(record wire.Key, identity uint64) key {
	return s.movesKey(movesUnlisted).number(identity).record(record)
}

// isOneRecordAt reports whether a record that has moved had the id at two positions.
func (h history) isOneRecordAt(earlier, later uint64) bool {
	return h.at(later) != nil && areOfOneRecord(h.at(earlier), h.at(later))
}

// wasUnlistedForAnother reports whether the list has dropped a stay's identity, which was then another record's.
func (s *state) wasUnlistedForAnother(record wire.Key, stay lens.Stay) bool {
	var unlisted uint64
	s.err = cmp.Or(s.err, s.machine.recall(s.unlistedKey(record, stay.Identity), func(r *wire.Reader) { unlisted = r.Uint() }))
	return unlisted != 0 && !s.historyOf(record).isOneRecordAt(unlisted, stay.Position)
}

// isShared reports whether two records that have left the space, or have been erased in it, had an id and an identity.
func (s *state) isShared(record wire.Key, identity uint64) bool {
	own := slices.DeleteFunc(s.historyOf(record).stays, func(stay lens.Stay) bool { return stay.Identity != identity })
	return len(own) > 1 || len(own) == 1 && s.wasUnlistedForAnother(record, own[0])
}

// An occupant is the record that has an id now.
type occupant struct {
	came       uint64
	identities []uint64
}

// isCrowded reports whether the record may have forgotten an alias.
func (h occupant) isCrowded() bool { return len(h.identities) > lens.MaxAliases }

// readOccupants returns those of some records that the space had when it was last committed.
func (s *state) readOccupants(records []wire.Key) map[wire.Key]occupant {
	found := map[wire.Key]occupant{}
	s.err = cmp.Or(s.machine.readSpace(s.name, func(r *Reader) error {
		v := r.Space(s.name)
		for _, record := range records {
			if stored := v.Record(record.Table, record.ID); stored.Status() != lens.Missing {
				found[record] = occupant{max(stored.Arrived, stored.Born/lens.MaxOps), append(slices.Clone(stored.Aliases), stored.Identity(s.name))}
			}
		}
		return nil
	}), s.err)
	return found
}

// endStays comes before some records leave or are erased. All must be committed.
func (s *state) endStays(records []wire.Key) {
	occupants := s.readOccupants(records)
	for _, record := range records {
		if h, found := occupants[record]; h.isCrowded() {
			s.addStays(record, h.came, append(h.identities, lens.AnyAlias)...)
		} else if found {
			s.addStays(record, h.came, h.identities...)
		}
	}
}

// noteForwardedCreate lets the ops that name a device's create follow it by a route. A writer chooses that identity. So it is not
// listed if it may be that of a namesake which is here, or would push out that of a record.
func (d *decision) noteForwardedCreate(op *lens.Op, route uint64) {
	s, record, named := d.space, recordOf(op), op.Meant.Record()
	if !named.New || named.Identity < lens.LeastIdentity || d.run.Launch == 0 {
		return
	} else if stays := s.historyOf(record).stays; stays.Find(named.Identity) != 0 {
		return
	} else if s.has(record) || len(stays) >= lens.MaxAliases {
		named.Identity = lens.AnyAlias
	}
	s.addStays(record, route-1, named.Identity)
}

// placeInCrowd is for an op on a record that its author had only from its own create, whose identity the space does not list. It returns
// a position of the one record that may have taken that create in, or 0. The author cannot have seen that record.
func (d *decision) placeInCrowd(record wire.Key, t target, here occupant) (position uint64) {
	if !t.New || t.creates || t.hasLostCursor {
		return 0
	} else if here.isCrowded() && t.before < here.came {
		position = d.space.head
	}
	h := d.space.historyOf(record)
	for _, stay := range h.stays {
		if stay.Identity != lens.AnyAlias || t.before >= stay.Position {
			continue
		} else if position != 0 && !areOfOneRecord(h.at(position), h.at(stay.Position)) {
			return 0
		}
		position = h.latest(stay.Position, d.space.head)
	}
	return position
}

// latest returns the head if the record that had an id at a position has come back, and otherwise that position.
func (h history) latest(position, head uint64) uint64 {
	if h.present() != nil && areOfOneRecord(h.at(position), h.present()) {
		return head
	}
	return position
}

// lastStay returns a position in the last stay of the record that had an id at some position. An op that has no seen needs no
// renumbering, so it then takes the same way as those of its edit that name identities.
func (h history) lastStay(position, head uint64) uint64 {
	meant := h.meantBy(position)
	for i := len(h.tenures) - 1; i >= 0 && meant != nil; i-- {
		if t := &h.tenures[i]; areOfOneRecord(meant, t) {
			if t.died || t.shared {
				break
			}
			return max(position, min(t.until-1, head))
		}
	}
	return position
}

// An instant is a position in a history that may have been lost, and the tag of its epoch. It is zero if it is not known.
type instant struct{ epoch, position uint64 }

// isBy reports whether m is known to be no later than another instant.
func (m instant) isBy(other instant) bool {
	return m.epoch != 0 && m.epoch%lens.TagSpan == other.epoch && m.position != 0 && m.position <= other.position
}

// mayBeIn reports whether m is known, and may be in an epoch. Either may have two tags: see [lens.Meant.MadeIn].
func (m instant) mayBeIn(epoch uint64) bool {
	for a := m.epoch; a != 0; a /= lens.TagSpan {
		for b := epoch; b != 0; b /= lens.TagSpan {
			if a, b := a%lens.TagSpan, b%lens.TagSpan; a == b || a == lens.SeveralEpochs || b == lens.SeveralEpochs {
				return true
			}
		}
	}
	return false
}

// asSuccessor says that a record counts as made in every epoch, so that it stands in for no lost one.
var asSuccessor = instant{lens.SeveralEpochs, lens.Successor}

// madeBy returns when a create had made its record.
func madeBy(m lens.Meant) instant {
	if m.IsSuccessor() {
		return asSuccessor
	}
	return instant{m.MadeIn(), m.MadeAt()}
}

// A naming is what an edit that has no seen says of one of its records.
type naming struct {
	lens.Named
	movedIn       bool // see [lens.Meant.MovedIn]
	creates       bool
	made          instant // see [madeBy]
	readIn        uint64  // see [lens.Meant.ReadIn]
	began         uint64  // see [lens.Meant.Began]
	lost          uint64  // the identity that the edit names, if that of a remade record has taken its place
	restored      bool    // the edit is from before a restore,
	before        uint64  // and its author had read so far
	hasLostCursor bool    // see [lens.Meant.Shared]
	shared        uint64
}

// namings returns those of an edit, of which the first for each record counts.
func (l *links) namings(edit *wire.Edit) (all map[wire.Key]naming) {
	for i := range edit.Ops {
		op := &edit.Ops[i]
		if op.Meant == "" {
			continue
		}
		shared, hasLostCursor := op.Meant.Shared()
		if edit.Seen != 0 && !hasLostCursor { // its seen has then been inferred from its bases
			continue
		} else if all == nil {
			all = map[wire.Key]naming{}
		}
		before, restored := op.Meant.Before()
		add := func(record wire.Key, named lens.Named, creates bool) {
			if _, found := all[record]; !found {
				all[record] = naming{named, op.Meant.MovedIn(), creates, madeBy(op.Meant), op.Meant.ReadIn(), op.Meant.Began(), 0, restored, before, hasLostCursor, shared}
			}
		}
		add(recordOf(op), op.Meant.Record(), op.Kind == lens.Create)
		for link, parent := range op.Parents(l.binding[op.Table]) {
			add(wire.Key{Table: link.Table, ID: parent}, op.Meant.Parent(link.Slot), false)
		}
	}
	return all
}

// erased reports whether the record that an edit is for has been erased, by what it names or else by how far its author had
// read. reserved says whether the id has been. If the result is not sure, only the id says which record that is.
func (h history) erased(n naming, reached uint64, reserved bool) (erased, sure bool) {
	at := func(position uint64) bool {
		if t := h.meantBy(position); t != nil {
			return t.erased
		}
		return reserved
	}
	if n.hasLostCursor { // an HTTP writer's create may be of a record that it has read
		n = naming{}
	}
	if erased, sure = h.stays.Erased(n.Named, n.before, at); sure {
		return erased, true
	}
	return at(reached), h.meantBy(reached) != nil
}

// erasedFor returns a function that reports whether the record with an id which an edit is for has been erased.
func (d *decision) erasedFor(edit *wire.Edit) func(wire.Key) bool {
	s, namings := d.space, d.namingsOf(edit)
	return func(record wire.Key) bool {
		n, reached := namings[record], edit.Reached()
		if n.Identity == 0 && !n.hasLostCursor {
			reached = cmp.Or(reached, s.placeOf(n))
		}
		erased, _ := s.historyOf(record).erased(n, reached, s.isErased(record))
		return erased
	}
}

// namingsOf returns none for a late edit, which has been given a seen on its way.
func (d *decision) namingsOf(edit *wire.Edit) map[wire.Key]naming {
	if d.isLate() {
		return nil
	}
	all := d.links.Load().namings(edit)
	for record, n := range all {
		if identity := d.space.remadeAs(record, n); identity != 0 && !d.space.remadeOf(record).doubts(n) {
			n.Identity, n.lost = identity, n.Identity
			all[record] = n
		}
	}
	return all
}

// Suppose that Ana and Bo each create the drug aspirin, and that a restore loses both creates. Ana's is lost for good, and Bo's is
// sent again. It would have merged with hers, so the edits that name her record are for his. That is not so if he had seen
// her record leave. He had then read further than anybody who edited it here. Nor is it so if his create had made a record of its
// own in the history that she read, since that must have left before hers came.
//
// How far he had read says nothing if they read two histories, each of which went on from one of the space's backups. Then it is
// for his create to say that he saw a record leave.

// A remade is a record that has taken in a create from before a restore.
type remade struct {
	identity uint64 // of that create, or 0 if the id had come or gone by then
	before   uint64 // how far its author had read; the least, if there have been several
	readIn   uint64 // and in which epoch, if the edits from any other are for the record; or [lens.SeveralEpochs]
	came     uint64
	made     instant // when one of those creates had made a record before
	unseen   instant // if one of them has made this record, when its author saw none with the id
	wasNew   bool    // it had come since the last restore when it took in one of them
	hasRival bool    // a create has been rejected as that of another record
}

// doubts reports whether an edit may be for the rival, which may have left unseen before the record was created in another history.
func (m remade) doubts(n naming) bool {
	return m.hasRival && lens.AreOtherEpochs(cmp.Or(m.readIn, m.unseen.epoch), n.readIn)
}

func (m *remade) append(b []byte) []byte {
	for _, n := range []uint64{m.identity, m.before, m.readIn, m.came, m.made.epoch, m.made.position, m.unseen.epoch, m.unseen.position} {
		b = wire.AppendUint(b, n)
	}
	return wire.AppendBool(wire.AppendBool(b, m.wasNew), m.hasRival)
}

// isOtherThan reports whether a create is of another record. It is if both had made one, or if the author of one had seen the other's leave.
// It is also taken to be if one says that it gives its record the id of one that had left, which the other may have made.
func (m remade) isOtherThan(n naming) bool {
	return m.made.position == lens.Successor && n.New || n.made.position == lens.Successor && m.unseen.epoch != 0 ||
		n.made.mayBeIn(m.made.epoch) || n.made.isBy(m.unseen) || m.made.isBy(n.unseen())
}

// unseen returns when the author of a create saw no record with its id.
func (n naming) unseen() instant {
	if !n.New {
		return instant{}
	}
	return instant{n.readIn, n.before}
}

func (m *remade) read(r *wire.Reader) {
	*m = remade{r.Uint(), r.Uint(), r.Uint(), r.Uint(), instant{r.Uint(), r.Uint()}, instant{r.Uint(), r.Uint()}, r.Bool(), r.Bool()}
}

func (s *state) remadeOf(record wire.Key) (m remade) {
	s.err = cmp.Or(s.err, s.machine.recall(s.movesKey(movesRemade).record(record), m.read))
	return m
}

func (s *state) setRemade(record wire.Key, m remade) {
	s.machine.remember(s.movesKey(movesRemade).record(record), m.append(nil))
}

// noteRemade comes before the space takes in the ops of an applied edit at a position.
func (d *decision) noteRemade(ops []lens.Op, position uint64) {
	for i := 0; i < len(ops) && d.targets != nil; i++ {
		s, record := d.space, recordOf(&ops[i])
		t, came := d.targets[record], position
		if ops[i].Kind != lens.Create || !t.restored || t.Identity == 0 {
			continue
		} else if s.has(record) {
			if came = d.occupants[record].came; came == 0 || t.hasLostCursor { // an HTTP writer adds no alias
				continue
			}
		}
		was := s.remadeOf(record)
		now := was
		if now.came != came {
			now = remade{came: came}
		}
		if !s.has(record) {
			now.unseen = t.unseen()
		}
		if len(s.tenuresOf(record)) == 0 && (now.identity == 0 || t.before < now.before) {
			now.identity, now.before = t.Identity, t.before
		}
		now.wasNew = now.wasNew || now.identity != 0 && came > s.restores.before(forEver, s.head)
		if now.wasNew && s.knowsStartOf(t.naming) {
			if now.readIn = cmp.Or(now.readIn, t.readIn); now.readIn != t.readIn {
				now.readIn = lens.SeveralEpochs
			}
		}
		if now.made = cmp.Or(now.made, t.made); now != was && now != (remade{came: came}) {
			s.setRemade(record, now)
		}
	}
}

// knowsStartOf reports whether a create is from a known epoch, which went on from a backup that the space has in its own history.
// Otherwise a record that another history had too may have left before the create was made. So it may if the create's own had moved in.
func (s *state) knowsStartOf(n naming) bool {
	return n.readIn != 0 && n.readIn < lens.SeveralEpochs && !n.movedIn && s.restores.before(n.began+1, s.head) == n.began
}

// remadeAs returns the identity of the record that has been made in place of one which a restore has lost, or 0.
func (s *state) remadeAs(record wire.Key, n naming) uint64 {
	if !n.restored || n.New || n.movedIn {
		return 0
	}
	m := s.remadeOf(record)
	hadLeft := m.made.mayBeIn(cmp.Or(n.readIn, lens.SeveralEpochs))
	// Later restores do not matter: in a history that has had the remade record, any later one with its id is a successor.
	isSince := m.wasNew || m.came > s.restores.before(n.before, s.head)
	mayBe := n.Identity != 0 && !hadLeft && isSince && (m.before < n.before || lens.AreOtherEpochs(m.readIn, n.readIn))
	if n.hasLostCursor { // it is good up to some position only if no id had changed hands since
		mayBe = n.shared != 0 && m.came > n.shared && m.before <= n.before
	}
	if !mayBe || s.hasChangedHands(record) {
		return 0
	}
	return m.identity
}

// placeOf returns what stands in for seen if the space does not know a record by its identity, or 0.
func (s *state) placeOf(n naming) uint64 {
	switch {
	case s.restores.before(n.before, s.head) == 0:
		return min(n.before, s.head)
	case n.creates: // its author had seen all that the backup has
		return s.head
	case n.before <= s.restores.before(forEver, s.head):
		return n.before
	}
	return 0
}

// mayHaveRead returns the last restore point that the author of a create may have read past. If its history began at one point, what
// came after the next is of a later history. A successor goes by its position alone, since an older app does not say where that began.
func (s *state) mayHaveRead(n naming) uint64 {
	point := s.restores.before(n.before, s.head)
	if n.made == asSuccessor {
		return point
	}
	return min(point, s.restores.after(n.began))
}

// mayHaveRaced reports whether the last restore has lost nothing that the author of a create had read, so that the create is for
// whichever record has come since. It is not if that record was there at an earlier restore, which the author may have missed too.
func (s *state) mayHaveRaced(h history, n naming) bool {
	point := s.restores.before(n.before, s.head)
	return n.before <= s.restores.before(forEver, s.head) && !slices.ContainsFunc(h.stays, func(stay lens.Stay) bool {
		return stay.Position <= point && areOfOneRecord(h.at(stay.Position), h.at(n.before))
	})
}

// A target is the record with an id that the edit just decoded is for.
type target struct {
	naming
	position uint64 // at which it had the id, or 0 if none is known
	found    bool   // by its identity, among the stays
}

// isInDoubt reports whether a record may have a namesake that an edit would reach. Otherwise its identity is not worth a read.
func (s *state) isInDoubt(record wire.Key, n naming) bool {
	return n.restored || n.hasLostCursor || n.Identity != 0 && !n.creates && s.moves.departed != 0 && len(s.tenuresOf(record)) > 0
}

// findTargets follows the decoding of an edit.
func (d *decision) findTargets() {
	s := d.space
	d.targets = nil
	for record, n := range d.namingsOf(&d.edit) {
		if !s.isInDoubt(record, n) {
			continue
		} else if d.targets == nil {
			d.targets = map[wire.Key]target{}
		}
		h, t := s.historyOf(record), target{naming: n}
		if n.lost != 0 && n.lost != n.Identity && len(h.stays) < lens.MaxAliases && h.stays.Find(n.lost) == 0 {
			s.addStays(record, s.remadeOf(record).came, n.lost) // so that an erasure takes the edit, here and on its device
		}
		switch t.position = h.stays.Find(n.Identity); {
		case n.hasLostCursor:
			t.position = 0
		case t.position != 0 && (!s.has(record) || len(h.tenures) > 0 || len(s.address(record)) > 0): // or else it has expired
			t.position, t.found = h.latest(t.position, s.head), true
		case n.creates && s.mayHaveRaced(h, n):
			t.position = h.lastStay(n.before, s.head)
		case n.Identity == 0 || n.creates:
			t.position = h.lastStay(s.placeOf(n), s.head)
		default:
			t.position = s.head
		}
		d.targets[record] = t
	}
}

// reached returns a position at which an id stood for the record that the edit just decoded is for, or 0 if none is known.
func (d *decision) reached(record wire.Key) uint64 {
	return cmp.Or(d.targets[record].position, d.edit.Reached())
}

// meansLost says why the edit just decoded is rejected, if it is for a record that the space has never had or a restore has lost,
// and would reach another. A create may change a record that has its id, unless its author had seen that one leave.
func (d *decision) meansLost(seq uint64) (_ lens.Code, reason string, taken []wire.Key, _ Refusal) {
	s := d.space
	for _, record := range slices.SortedFunc(maps.Keys(d.targets), wire.Key.Compare) {
		t := d.targets[record]
		passesNamesake := t.found && s.has(record) && d.onwardRoute(record) != 0
		if t.found && s.isShared(record, t.Identity) {
			return lens.RecordMissing, fmt.Sprintf(sharedIdentityReason, record.ID), nil, NotRefused
		} else if t.found && !passesNamesake || t.Identity == 0 && (!t.hasLostCursor || d.catalog().Version(d.run.Version).IsEntity(record.Table)) {
			continue
		}
		var here occupant
		if known := true; s.has(record) {
			if here, known = d.occupantOf(record, seq); !known {
				return "", "", nil, Costly
			}
		}
		switch isHere, inCrowd := here.came != 0, d.placeInCrowd(record, t, here); {
		case passesNamesake: // writers choose identities, so either record may have been given that of the other
			if slices.Contains(here.identities, t.Identity) {
				return lens.RecordMissing, fmt.Sprintf(sharedIdentityReason, record.ID), nil, NotRefused
			}
		case slices.Contains(here.identities, t.Identity):
			if s.wasUnlistedForAnother(record, lens.Stay{Position: s.head, Identity: t.Identity}) {
				return lens.RecordMissing, fmt.Sprintf(sharedIdentityReason, record.ID), nil, NotRefused
			}
			t.position, t.found = s.head, true
			d.targets[record] = t
		case inCrowd != 0:
			t.position = inCrowd
			d.targets[record] = t
		case t.hasLostCursor:
			if d.mayBeAnother(record, t, here) {
				return lens.RecordMissing, fmt.Sprintf(lostCursorReason, record.ID), nil, NotRefused
			}
		case t.creates:
			if s.isErased(record) || isHere && d.hadCome(record, here, s.mayHaveRead(t.naming)) {
				return lens.IDTaken, fmt.Sprintf("a restore has given the id %.60q back to an earlier record", record.ID), nil, NotRefused
			} else if m := s.remadeOf(record); m.isOtherThan(t.naming) && d.createReaches(record, here, m.came) {
				m.hasRival = true
				s.setRemade(record, m)
				return lens.IDTaken, fmt.Sprintf("two records had the id %.60q before a restore, and the other has been made again", record.ID),
					d.noteTaken([]wire.Key{record}, seq), NotRefused
			}
		case isHere || s.isErased(record) || d.onwardRoute(record) != 0:
			return lens.RecordMissing, fmt.Sprintf("record %.60q was lost in a restore or never created, and its id is that of another record", record.ID), nil, NotRefused
		}
	}
	return "", "", nil, NotRefused
}

// createReaches reports whether a create would change the record that came at a position, wherever that has been since.
func (d *decision) createReaches(record wire.Key, here occupant, came uint64) bool {
	h := d.space.historyOf(record)
	d.beginForwarding()
	if route := d.routeOf(record, false); route != 0 {
		return areOfOneRecord(h.at(came), h.at(route-1))
	}
	return here.came == came || h.present() != nil && areOfOneRecord(h.at(came), h.present())
}

const (
	sharedIdentityReason = "two records with the id %.60q have the identity that the edit names"
	lostCursorReason     = "the cursor may be from before a restore, and %.60q may now be the id of another record: read it again, and pass back the whole cursor"
)

// hadCome reports whether the record that has an id had been in the space by a position.
func (d *decision) hadCome(record wire.Key, here occupant, position uint64) bool {
	return here.came <= position || slices.ContainsFunc(d.space.historyOf(record).stays, func(stay lens.Stay) bool {
		return stay.Position <= position && slices.Contains(here.identities, stay.Identity)
	})
}

// mayBeAnother reports whether the op of an HTTP writer with a lost cursor would reach a record that it cannot be known to have read.
// A create may change one that has come since, as it may any that its author has not seen.
func (d *decision) mayBeAnother(record wire.Key, t target, here occupant) bool {
	if t.creates && t.shared != 0 {
		return false
	}
	d.beginForwarding()
	route := d.routeOf(record, !t.creates)
	if route == 0 {
		return here.came != 0 && !d.hadCome(record, here, t.shared)
	}
	h := d.space.historyOf(record)
	return !slices.ContainsFunc(h.stays, func(stay lens.Stay) bool {
		return (stay.Position <= t.shared || stay.Identity == t.Identity) && areOfOneRecord(h.at(stay.Position), h.at(route-1))
	})
}

// An HTTP writer names no identities. So its cursor says when an id last passed from one record to another. If that was in a history
// which has been lost, nobody can tell which records it had read.

// noteReuse notes the position of an edit that gives a record the id of another.
func (s *state) noteReuse(position uint64) {
	s.machine.remember(s.movesKey(movesReused), wire.AppendUint(nil, position))
}

// occupantOf returns the record that has an id. Like [decision.takesHidden], it reads only for the first edit of a batch that is
// prepaid. It then reads those of the next edits too, up to as many as one edit may have.
func (d *decision) occupantOf(record wire.Key, seq uint64) (h occupant, known bool) {
	if d.occupants == nil && d.mayRead && seq == d.firstSeq {
		wanted := map[wire.Key]naming{}
		var edit wire.Edit
		for i, body := range d.bodies.All {
			if len(wanted) >= lens.MaxOps {
				break
			} else if d.run.Seq+uint64(i) >= seq && edit.Decode(body) == nil {
				maps.Copy(wanted, d.namingsOf(&edit))
			}
		}
		maps.DeleteFunc(wanted, func(record wire.Key, n naming) bool { return !d.space.has(record) })
		d.occupants = d.space.readOccupants(slices.SortedFunc(maps.Keys(wanted), wire.Key.Compare))
	}
	h, known = d.occupants[record]
	return h, known
}

// noteOccupants comes before the space takes in the ops of an applied edit at a position. It spares the run's later edits a read.
func (d *decision) noteOccupants(ops []lens.Op, position uint64) {
	for i := 0; i < len(ops) && (d.occupants != nil || d.targets != nil); i++ {
		record, identity := recordOf(&ops[i]), ops[i].Meant.Record().Identity
		if ops[i].Kind != lens.Create {
			continue
		} else if d.occupants == nil {
			d.occupants = map[wire.Key]occupant{}
		}
		if !d.space.has(record) && identity != 0 {
			d.occupants[record] = occupant{position, []uint64{identity}}
		} else if !slices.Contains(d.occupants[record].identities, identity) {
			delete(d.occupants, record) // it may have a new alias
		}
	}
}
