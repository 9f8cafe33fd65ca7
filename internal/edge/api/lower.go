package api

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// An edit of an array's item, and a few others, can only be put into slots against the records as
// they are. Such an edit starts a proposal, so that the writer's earlier edits have been applied, and
// a replica resolves it first. What lands between that read and the proposal is merged with it.

// maxFetches bounds the reads that follow the records of one edit from space to space.
const maxFetches = 256

// privateReason replaces one that may quote a whole array, with the items that the edit does not name. The space keeps the
// reason for all its readers, so it makes no difference what the writer may read.
const privateReason = "an op has a wrong field or value, or cannot be made at this version: " +
	"the details could quote a record that has moved to another space, so send the edit there to get them"

// mayLower reports, without decoding it, whether an edit may need the records of its space.
func mayLower(t *lens.Translator, e *unreadEdit) bool {
	holdsList := bytes.Contains(e.Ops, []byte(`"create"`)) && bytes.Count(e.Ops, []byte("[")) > 1
	return holdsList || t.Lowers(e.Version) || t.Hides(e.Version)
}

// A createdRecord is one that an edit presumes to be missing, as the edit names it.
type createdRecord struct {
	version        uint32
	collection, id string
}

// findNeeds notes which edits need the records. One does if a record that it presumes to be missing exists.
func (s *Server) findNeeds(c *call, name string, in *submission, edits []unreadEdit, weight int) error {
	t, creators := s.Shards.Translator(), map[createdRecord]*unreadEdit{}
	err := c.compute(weight, func() error {
		for i := range edits {
			e := &edits[i]
			if e.examined {
				continue
			}
			named, _ := e.readOps()
			if e.examined = true; t.Lowers(e.Version) {
				_, err := t.Resolve(e.Version, named)
				// If it is kept as it was sent, the space must know whose items it names.
				namesItem := func(op lens.NamedOp) bool { return reads.HolderTable(t.Catalog().Version(e.Version), &op) != 0 }
				e.needsRecords = errors.Is(err, lens.ErrNeedsRecords) || err != nil && slices.ContainsFunc(named, namesItem)
			}
			for _, op := range named {
				if in.OnlyNew {
					break
				}
				for _, presumed := range t.Presumes(e.Version, &op) {
					record := createdRecord{e.Version, presumed.Collection, presumed.ID}
					e.needsRecords = e.needsRecords || in.created[record.id]
					creators[record], in.created[record.id] = cmp.Or(creators[record], e), true
				}
				if op.Op == lens.Create.String() {
					in.created[op.ID] = true
				}
			}
		}
		return nil
	})
	asked := map[createdRecord][]string{}
	for record := range creators {
		collection := createdRecord{record.version, record.collection, ""}
		asked[collection] = append(asked[collection], record.id)
	}
	for record, ids := range asked {
		if err != nil {
			break
		}
		var answer reads.Answer[model.IDs]
		answer, err = askPrivately(s, c, reads.Known, reads.Question{Space: name, Version: record.version, Collection: record.collection, IDs: ids})
		if answer.Problem != nil && answer.Problem.Code == model.TooLarge.Code { // so many are there that each is worth a look
			answer.Body.IDs, err = ids, nil
		}
		for _, record.id = range answer.Body.IDs {
			creators[record].needsRecords = true
		}
	}
	return err
}

// askPrivately runs a read on behalf of an edit. Its caller is shown nothing.
func askPrivately[T any](s *Server, c *call, read space.Read[reads.Question, reads.Answer[T]], q reads.Question) (reads.Answer[T], error) {
	q.EvenIfRetired, q.Epoch = true, s.Cluster.Identity().Epoch
	defer c.w.Header().Del(model.CursorHeader)
	return askSpace(s, c, read, q)
}

// lowerFirst returns edits up to the next that needs the records, having resolved the first if it does.
func (s *Server) lowerFirst(c *call, name string, in *submission, edits []unreadEdit, weight int) ([]unreadEdit, error) {
	t := s.Shards.Translator()
	if !slices.ContainsFunc(edits, func(e unreadEdit) bool { return mayLower(t, &e) }) {
		return edits, nil
	} else if err := s.findNeeds(c, name, in, edits, weight); err != nil {
		return nil, err
	}
	if next := slices.IndexFunc(edits[1:], func(e unreadEdit) bool { return e.needsRecords }); next >= 0 {
		edits = edits[:next+1]
	}
	edit := &edits[0]
	if !edit.needsRecords {
		return edits, nil
	}
	named := &reads.NamedEdit{Writer: space.Writer{Subject: c.grant.Subject, Author: in.Writer}, Seq: edit.Seq, Seen: edit.Seen.Position, OnlyNew: in.OnlyNew}
	if err := c.compute(weight, func() error { named.Ops, _ = edit.readOps(); return nil }); err != nil {
		return nil, err
	}
	question := reads.Question{Space: name, Version: edit.Version, Admin: c.grant.Exempt(), Edit: named}
	answer, err := askPrivately(s, c, reads.Lower, question)
	if err == nil && len(answer.Body.Sought)+len(answer.Body.Holders) > 0 {
		if named.Fetched, err = s.fetch(c, edit, named.Ops, reads.Found{Sought: answer.Body.Sought, Holders: answer.Body.Holders}); err == nil {
			named.Searched = true
			answer, err = askPrivately(s, c, reads.Lower, question)
			edits = edits[:1]
		}
	}
	if refused := answer.Body.Refused; edit.private && refused != nil && refused.Code == lens.Invalid {
		answer.Body.Refused = invalid(privateReason)
	}
	for i := 0; i < len(in.Edits) && edit.Seq < answer.Body.Next; i++ { // a repeat gets its first verdict, whatever it resolves to
		if e := &in.Edits[i]; e.Seq < answer.Body.Next {
			e.examined, e.needsRecords = true, false
		}
	}
	edit.lowered = &answer.Body
	return edits, err
}

// fetch follows the records that an edit needs to the spaces that have them now.
func (s *Server) fetch(c *call, edit *unreadEdit, ops []lens.NamedOp, rest reads.Found) (all []reads.Fetched, _ error) {
	for fetches := 0; len(rest.Sought)+len(rest.Holders) > 0 && fetches < maxFetches; fetches++ {
		name := slices.Concat(rest.Sought, rest.Holders)[0].Space
		there := &reads.NamedEdit{Ops: ops}
		there.Sought, rest.Sought = takeSought(rest.Sought, name)
		there.Holders, rest.Holders = takeSought(rest.Holders, name)
		answer, err := askPrivately(s, c, reads.Fetch, reads.Question{Space: name, Version: edit.Version, Edit: there})
		if err != nil {
			return nil, err
		}
		found := answer.Body
		all, edit.private = append(all, found.Records...), edit.private || len(found.Records) > 0
		rest.Sought, rest.Holders = append(rest.Sought, found.Sought...), append(rest.Holders, found.Holders...)
	}
	if len(rest.Sought) > 0 {
		return nil, model.TooLarge.With("the records of edit %d have moved through too many spaces: send it to the one that has them now", edit.Seq)
	}
	return all, nil
}

// takeSought divides records into those that are to be sought in one space, and the others.
func takeSought(all []space.Sought, name string) (there, others []space.Sought) {
	for _, sought := range all {
		if sought.Space == name {
			there = append(there, sought)
		} else {
			others = append(others, sought)
		}
	}
	return there, others
}

// sight reads the records for edits that say too little of what their writer saw, if a lens makes that matter. It gives a cursor
// to each that has none, if one has a base. And it finds the values that are only sent back, among those that have no base.
func (s *Server) sight(c *call, name string, in *submission, edits []unreadEdit, weight int) error {
	lacksCursor := func(e unreadEdit) bool { // it spares most edits that have no base a second decoding
		return e.Seen.Position == 0 && e.lowered == nil && bytes.Contains(e.Ops, []byte(`"base"`))
	}
	t, maySendBack := s.Shards.Translator(), false
	if !slices.ContainsFunc(edits, lacksCursor) && (in.OnlyNew || len(t.Catalog().Versions()) == 1) {
		return nil
	}
	all := &reads.Uncursored{Writer: space.Writer{Subject: c.grant.Subject, Author: in.Writer}, Seq: edits[0].Seq}
	err := c.compute(weight, func() error {
		if edits[0].lowered != nil {
			named, _ := edits[0].readOps()
			all.Divided = slices.ContainsFunc(named, func(op lens.NamedOp) bool { return len(op.Set) > 1 })
		}
		var decoded wire.Edit
		for i := range edits {
			body := edits[i].encode(t, &in.earlier).body
			all.Versions, all.Bodies = append(all.Versions, edits[i].Version), append(all.Bodies, []byte(body))
			if decoded.Decode(body) != nil {
				continue
			}
			for _, op := range decoded.Ops {
				all.Cursors = all.Cursors || t.MayContest(&op) && lacksCursor(edits[i])
				if i == 0 && all.Divided || !op.SinglesOut() {
					maySendBack = maySendBack || slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return t.MaySendBack(&set) })
				}
			}
		}
		return nil
	})
	if err != nil || !all.Cursors && (!maySendBack || in.OnlyNew) {
		return err
	}
	answer, err := askPrivately(s, c, reads.Sighted, reads.Question{Space: name, Version: slices.Max(all.Versions), Uncursored: all})
	for i, sighting := range answer.Body {
		if edits[i].sentBack = sighting.SentBack; all.Cursors && edits[i].Seen.Position == 0 {
			edits[i].Seen.Position = sighting.Seen
		}
	}
	return err
}

// resolve puts an edit into slots.
func (e *unreadEdit) resolve(t *lens.Translator, named []lens.NamedOp) (edit wire.Edit, err error) {
	switch {
	case e.lowered == nil:
		edit.Ops, err = t.Resolve(e.Version, named)
	case e.lowered.Refused != nil:
		err = e.lowered.Refused
	default:
		err = edit.Decode(wire.Freeze(e.lowered.Body))
	}
	for i := range edit.Ops {
		isCleared := func(slot schema.Slot) bool { return t.Clears(e.Version, named, edit.Ops[i].ID, slot) }
		edit.Ops[i].LeaveOut(slices.DeleteFunc(slices.Clone(e.sentBack[i]), isCleared))
	}
	edit.Seen = max(edit.Seen, e.Seen.Position)
	return edit, err
}
