package reads

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A rejectionKey is the last rejection of a page.
type rejectionKey struct {
	Position uint64
	space.Writer
	Seq uint64
}

func orderOf(j *space.Rejected) rejectionKey { return rejectionKey{j.Position, j.Writer, j.Seq} }

func (a rejectionKey) compare(b rejectionKey) int {
	return cmp.Or(cmp.Compare(a.Position, b.Position), cmp.Compare(a.Subject, b.Subject), cmp.Compare(a.Author, b.Author),
		cmp.Compare(a.Launch, b.Launch), cmp.Compare(a.Seq, b.Seq))
}

// rejectionsAfter returns the first n rejections that follow one. They are stored by writer, so it reads all of their receipts.
func (s *scene) rejectionsAfter(last rejectionKey, n int) (first []space.Rejected) {
	trim := func() {
		slices.SortFunc(first, func(a, b space.Rejected) int { return orderOf(&a).compare(orderOf(&b)) })
		first = first[:min(len(first), n)]
	}
	for j := range s.Rejections() {
		if j.Parts, j.Taken = nil, nil; orderOf(&j).compare(last) > 0 {
			j.Code, j.Reason = lens.Code(strings.Clone(string(j.Code))), strings.Clone(j.Reason) // or they would keep the whole receipt in memory
			if first = append(first, j); len(first) >= 2*n {
				trim()
			}
		}
	}
	trim()
	return first
}

// Rejections reads the space's rejections in the order of the log, which is the order in which to apply them again.
// Each has its ops, if those are kept.
var Rejections = define("rejections", func(s *scene) (model.Rejections, *model.Problem) {
	page := model.Rejections{Rejections: []model.Rejection{}}
	var last rejectionKey
	encoded, err := base64.RawURLEncoding.DecodeString(s.AfterKey)
	if s.AfterKey != "" && (err != nil || json.Unmarshal(encoded, &last) != nil) {
		return page, model.BadRequest.With("after must be the next of an earlier page")
	}
	room := s.budget()
	for _, j := range s.rejectionsAfter(last, room.items+1) {
		if room.spent() {
			encoded, _ = json.Marshal(last) // it holds only text and whole numbers
			page.Next = new(base64.RawURLEncoding.EncodeToString(encoded))
			break
		}
		kept := s.KeptAt(j.Position)
		if kept == nil {
			kept = &space.Kept{Rejected: j}
		}
		rejection := s.describeKept(kept, &room)
		room.take(len(j.Append(nil)))
		page.Rejections, last = append(page.Rejections, rejection), orderOf(&j)
	}
	return page, nil
})

// describeKept puts a rejected edit into its writer's words, and takes their size from a page.
func (s *scene) describeKept(kept *space.Kept, room *pageRoom) model.Rejection {
	j := model.Rejection{
		Time: timeOf(kept.Time), Version: kept.Version, Subject: kept.Subject, Author: kept.Author, Launch: kept.Launch,
		Seq: kept.Seq, Count: kept.Count, Code: kept.Code, Reason: kept.Reason,
		Position: kept.Position, Reapplied: kept.Reapplied, Rule: rules.Named(kept.Code, kept.Reason),
	}
	if ops, ok := s.opsOf(kept); ok {
		s.use(weighOps(ops))
		j.Ops, _ = json.Marshal(ops) // they hold only values that have passed their check
	} else if isArray(kept.JSON) {
		j.Ops = json.RawMessage(kept.JSON)
	}
	if j.Ops == nil || kept.Code == lens.Invalid && kept.Body != "" {
		j.Raw = []byte(kept.Body + kept.JSON) // its version may have no words for some of it
	}
	room.grow(len(j.Ops) + 2*len(j.Raw))
	return j
}

// opsOf returns the ops of an edit that was kept as a device encodes it.
func (s *scene) opsOf(kept *space.Kept) (named []lens.NamedOp, ok bool) {
	var edit wire.Edit
	if kept.Body == "" || edit.Decode(kept.Body) != nil || len(edit.Ops) > lens.MaxOps {
		return nil, false
	}
	named = []lens.NamedOp{}
	for i := range edit.Ops {
		named = append(named, s.t.Describe(kept.Version, &edit.Ops[i]))
	}
	return named, true
}

// isArray reports whether text is a JSON array that any reader could decode, even from deep in an answer.
func isArray(text string) bool {
	const depth = 16
	nested := strings.Repeat("[", depth) + text + strings.Repeat("]", depth)
	return strings.HasPrefix(text, "[") && utf8.ValidString(text) && json.Valid([]byte(nested))
}

// rejectedEdits returns a page of the kept edits after After, and up to end, that would have changed the
// records or added to their lists. The page has all of them through the position returned.
func (s *scene) rejectedEdits(end uint64, records map[recordKey]*past) (page []model.Rejection, through uint64) {
	room := s.budget()
	for kept := range s.KeptAfter(s.After) {
		if s.use(0); kept.Position > end || s.stopped != nil {
			break
		}
		if !slices.ContainsFunc(s.targetsOf(kept), func(key recordKey) bool { return records[key] != nil }) {
			continue
		}
		if room.spent() {
			return page, through
		}
		page, through = append(page, s.describeKept(kept, &room)), kept.Position
		room.take(len(kept.Reason))
	}
	return page, end
}

// targetsOf returns the records that a kept edit names, as parents too.
func (s *scene) targetsOf(kept *space.Kept) (targets []recordKey) {
	version := s.t.Catalog().Version(kept.Version)
	var edit wire.Edit
	if kept.Body != "" && edit.Decode(kept.Body) == nil {
		for _, op := range edit.Ops {
			targets = append(targets, recordKey{op.Table, op.ID})
			table := version.TableBySlot(op.Table)
			for _, set := range op.Sets {
				if table != nil && table.Link != nil && set.Slot == table.Link.Slot {
					targets = append(targets, recordKey{table.Link.Table, set.Value.Text()})
				}
			}
		}
		return targets
	}
	decoder := json.NewDecoder(strings.NewReader(kept.JSON))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil
	}
	for n := 0; n < lens.MaxOps && decoder.More(); n++ {
		var op struct{ Collection, ID, Parent string }
		if decoder.Decode(&op) != nil {
			break
		}
		if table := version.Table(op.Collection); table != nil {
			if targets = append(targets, recordKey{table.Slot, op.ID}); table.Link != nil {
				targets = append(targets, recordKey{table.Link.Table, op.Parent})
			}
		}
	}
	return targets
}

// Again is what it takes to apply a kept edit again.
type Again struct {
	model.Rejection
	Body []byte // empty unless the edit can be applied
	// Restores would bring back the deleted records that the edit writes to, parents first.
	Restores []lens.Op
	Ticket   uint64 // see [lens.Translator.Again]
}

// Reapplication reads the rejected edit whose position is After.
var Reapplication = define("reapplication", func(s *scene) (Again, *model.Problem) {
	kept := s.KeptAt(s.After)
	if kept == nil {
		return Again{}, model.NoRejection.With("%s keeps no rejected edit at position %d", s.Space, s.After)
	}
	room := s.budget()
	again := Again{Rejection: s.describeKept(kept, &room)}
	// The code does not say that the edit is valid: one that names an erased record is rejected for that first.
	var edit wire.Edit
	if kept.Code == lens.Invalid || kept.Code == lens.TooLarge || edit.Decode(kept.Body) != nil || s.t.Validate(kept.Version, edit.Ops) != nil {
		return again, nil
	}
	if again.Body = []byte(kept.Body); kept.Code != lens.Forgotten {
		again.Ticket = kept.Ticket(s.Space)
	}
	again.Restores = s.restoresFor(kept, edit.Ops)
	return again, nil
})

// restoresFor returns the ops that bring back the deleted records which a kept edit needs, parents first.
func (s *scene) restoresFor(kept *space.Kept, ops []lens.Op) (restores []lens.Op) {
	version, visited := s.t.Catalog().Version(kept.Version), map[recordKey]bool{}
	created, given := createdBy(kept), lens.ReferencesIn(version, ops)
	// Only an op that writes needs the records to which its own refers.
	var restore func(key recordKey, writes bool)
	restore = func(key recordKey, writes bool) {
		if visited[key] {
			return
		}
		visited[key] = true
		table, record := version.TableBySlot(key.table), s.View.Record(key.table, key.id)
		for _, link := range table.Parents() {
			id, isGiven := given[lens.Reference{Slot: link.Slot, From: key.id}]
			if !isGiven {
				id = strings.Clone(record.Text(link.Slot))
			}
			// A record that is here is not hidden by one that has moved.
			isNeeded := record == nil || s.View.Record(link.Table, id) != nil
			if id != "" && isNeeded && (writes || table.Link != nil && link == *table.Link) {
				restore(recordKey{link.Table, id}, writes)
			}
		}
		// Only its new space can tell whether a record that has moved is deleted. To restore a live one changes nothing.
		hasMoved := record == nil && s.Departure(wire.Key{Table: key.table, ID: key.id}).To != "" && !created[key]
		if record.Status() == lens.Deleted || hasMoved {
			restores = append(restores, lens.Op{Kind: lens.Restore, Table: key.table, ID: key.id})
		}
	}
	for i := range ops {
		if !lens.HasWork(ops[i : i+1]) {
			continue
		}
		restore(keyOf(&ops[i]), true)
		if link := version.TableBySlot(ops[i].Table).Link; link != nil { // it may be given a new parent
			for _, set := range ops[i].Sets {
				if set.Slot == link.Slot {
					restore(recordKey{link.Table, set.Value.Text()}, true)
				}
			}
		}
	}
	for _, key := range s.targetsOf(kept) {
		restore(key, false)
	}
	return restores
}

// createdBy returns the records that a kept edit would create.
func createdBy(kept *space.Kept) map[recordKey]bool {
	var edit wire.Edit
	_ = edit.Decode(kept.Body) // one that is malformed creates nothing
	created := map[recordKey]bool{}
	for i := range edit.Ops {
		if op := &edit.Ops[i]; op.Kind == lens.Create {
			created[keyOf(op)] = true
		}
	}
	return created
}
