package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/reads"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// maxOpsBytes bounds the JSON of one edit that is worth decoding. It is more than the largest
// edit takes with every character escaped.
const maxOpsBytes = 8 * wire.MaxEditBytes

// maxOpsWeight likewise bounds the memory that it may take to decode that JSON.
const maxOpsWeight = 128 << 20

// maxDraftBytes bounds the JSON of a rejected edit that is kept, which must fit in one proposal.
const maxDraftBytes = 4 * wire.MaxEditBytes

// A submission is [model.Edits] with each edit's ops still unread, since what is wrong with those
// is the verdict on one edit, and not a fault of the request.
type submission struct {
	Version     uint32      `json:"version"`
	Fingerprint string      `json:"fingerprint"`
	Writer      string      `json:"writer"`
	OnlyNew     bool        `json:"onlyNew"`
	Edits       unreadEdits `json:"edits"`

	created map[string]bool // the ids that the edits examined so far create
	earlier earlierEdits
}

// earlierEdits are those of a request that have been encoded. A later edit's base may show what one of them wrote, although
// that is then rejected. So its op says that it is on top of that edit, as a device's does, and makes only its own change.
type earlierEdits struct {
	first      map[string]uint64 // by the id of a record, the number of the first that names it
	unreadable uint64            // the number of the first whose records are not known
	// written has a hash of each value that they write. Of the records in unsure, it may lack some.
	written map[uint64]bool
	unsure  map[string]bool
	version uint32 // of the last
	mixed   bool   // they have several versions, so that only a lens could compare their values
	// rejected says that one of those which have their verdicts was not applied.
	rejected bool
	// taken has the records that were not created since others have their ids, with the number of the edit that tried.
	taken map[lens.Name]uint64

	writer string // names the space, the subject and the writer
	// identities has those of the records that they create, if the cursor of any edit so far has been lost.
	identities map[wire.Key]lens.Named
}

// identify gives each record that an edit creates an identity, which is the same if the edit is sent again. If the edit's cursor
// has been lost, its ops say so, and name the records that the request has created.
func (all *earlierEdits) identify(version *schema.Version, e *unreadEdit, ops []lens.Op) {
	if e.shared != nil && all.identities == nil {
		all.identities = map[wire.Key]lens.Named{}
	}
	for i := range ops {
		op := &ops[i]
		record := wire.Key{Table: op.Table, ID: op.ID}
		if op.Kind == lens.Create && !version.IsEntity(op.Table) {
			op.Meant = op.Meant.WithRecord(lens.Named{Identity: lens.NewIdentity(xxh3.HashStringSeed(all.writer, e.Seq)), New: true})
			if all.identities != nil && all.identities[record].Identity == 0 {
				all.identities[wire.Key{Table: op.Table, ID: strings.Clone(op.ID)}] = op.Meant.Record()
			}
		}
		if table := version.TableBySlot(op.Table); e.shared != nil && table != nil {
			op.Meant = op.Meant.WithShared(*e.shared).WithBefore(e.before).WithRecord(all.identities[record])
			for link, parent := range op.Parents(table.Parents()) {
				op.Meant = op.Meant.WithParent(link.Slot, all.identities[wire.Key{Table: link.Table, ID: parent}])
			}
		}
	}
}

// checkTaken notes the records that an edit could not create. It refuses one that goes on to change such a record, or its
// lists or its parts, or to give it a child, since that would reach the other record.
func (all *earlierEdits) checkTaken(t *lens.Translator, e *unreadEdit, named []lens.NamedOp, ops []lens.Op) error {
	for i := 0; e.lowered != nil && i < len(e.lowered.Taken); i++ {
		if all.taken == nil {
			all.taken = map[lens.Name]uint64{}
		}
		name := e.lowered.Taken[i]
		all.taken[name] = cmp.Or(all.taken[name], e.Seq)
	}
	isTaken := func(name lens.Name) bool { return all.taken[name] != 0 && all.taken[name] < e.Seq }
	neverCreated := func(name lens.Name) error {
		return &lens.Error{Code: lens.RecordMissing, Reason: fmt.Sprintf("%.80q was never created, since another record has its id", name.ID)}
	}
	for _, op := range named { // which may not have been resolved
		if name := (lens.Name{Collection: op.Collection, ID: op.ID}); op.Op != lens.Create.String() && isTaken(name) {
			return neverCreated(name)
		}
	}
	if len(all.taken) > 0 {
		if name, found := t.ReachesTaken(e.Version, named, ops, isTaken); found {
			return neverCreated(name)
		}
	}
	return nil
}

// note notes that an edit names a record. sure says that all which it writes there is known.
func (all *earlierEdits) note(id string, seq uint64, sure bool) {
	if all.first == nil {
		all.first, all.unsure, all.written = map[string]uint64{}, map[string]bool{}, map[uint64]bool{}
	}
	if all.first[id] == 0 && lens.IsID(id) {
		all.first[strings.Clone(id)] = seq
	}
	if !sure && !all.unsure[id] && lens.IsID(id) {
		all.unsure[strings.Clone(id)] = true
	}
}

// follow notes the ops of an edit, and marks those that are on top of an earlier one, or perhaps of a write that has been lost.
// An op is not on top if no earlier edit can have written any of its bases. It may come from another form.
func (all *earlierEdits) follow(t *lens.Translator, e *unreadEdit, ops []lens.Op) {
	all.mixed, all.version = all.mixed || all.version != 0 && all.version != e.Version, e.Version
	hash := func(op *lens.Op, slot schema.Slot, v value.Raw) uint64 {
		return xxh3.HashStringSeed(string(v), xxh3.HashStringSeed(op.ID, uint64(slot)))
	}
	for i := range ops {
		op := &ops[i]
		all.note(op.ID, e.Seq, e.lowered == nil && op.Kind != lens.Create)
		earlier := min(all.first[op.ID], cmp.Or(all.unreadable, e.Seq))
		mayShow := func(set lens.Set) bool {
			return set.Base != "" && (all.unreadable != 0 || all.mixed || all.unsure[op.ID] || t.Catalog().Slot(set.Slot).Type.Keyed ||
				all.written[hash(op, set.Slot, set.Base.Apply(set.Value))])
		}
		hasBase := op.Kind == lens.Update && slices.ContainsFunc(op.Sets, func(set lens.Set) bool { return set.Base != "" })
		isSettled := e.lowered != nil && !all.rejected // such an edit starts a proposal, so the earlier ones have all been applied
		if hasBase && !isSettled && earlier != 0 && earlier < e.Seq && slices.ContainsFunc(op.Sets, mayShow) {
			op.Follows += lens.MakeFollows(lens.Followed{Seq: earlier, Shown: true})
		} else if hasBase && e.adrift {
			*op = lens.AfterRestore(ops[i : i+1])[0]
		}
		for _, set := range op.Sets {
			all.written[hash(op, set.Slot, set.Value)] = true
		}
	}
}

type unreadEdit struct {
	Seq     uint64          `json:"seq"`
	Version uint32          `json:"version"`
	Seen    model.Cursor    `json:"seen"`
	Ops     json.RawMessage `json:"ops"`

	weight  int            // of Ops, once it has been weighed
	lowered *reads.Lowered // if a replica had to resolve it
	// sentBack has, by the index of an op, the slots that it leaves as they are: see [lens.Translator.SentBack].
	sentBack map[int][]schema.Slot
	// Once it has been examined, needsRecords says whether a replica has to.
	examined, needsRecords bool
	// private says that it was resolved against records in another space, which the readers of this one must not see.
	private bool
	// adrift says that its bases may show writes which the cluster has lost.
	adrift bool
	// shared is set if its cursor is from such a history: see [reads.LostCursor].
	shared *uint64
	before uint64 // the position of that cursor
}

func (e *unreadEdit) tooLarge() bool { return len(e.Ops) > maxOpsBytes || e.weight > maxOpsWeight }

// draft returns what is kept of an edit that cannot be encoded.
func (e *unreadEdit) draft() space.Draft {
	if len(e.Ops) > maxDraftBytes {
		return space.Draft{}
	}
	draft := space.Draft{JSON: wire.Freeze(e.Ops)}
	if e.lowered != nil {
		draft.Items = wire.Freeze(e.lowered.Items)
	}
	return draft
}

type unreadEdits []unreadEdit

// UnmarshalJSON stops at the limit, before a body of empty objects can fill the memory.
func (edits *unreadEdits) UnmarshalJSON(data []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(data))
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return model.BadRequest.With("edits must be an array")
	}
	for *edits = (unreadEdits{}); decoder.More(); {
		if len(*edits) == MaxRequestEdits {
			return model.TooLarge.With("a request may hold %d edits", MaxRequestEdits)
		}
		var edit unreadEdit
		if err := decoder.Decode(&edit); err != nil {
			return model.BadRequest.With("edits[%d] cannot be read: %s", len(*edits), explainJSON(err))
		}
		*edits = append(*edits, edit)
	}
	return nil
}

// check returns an error unless every edit has a writer, a number and a version.
func (s *submission) check() error {
	switch {
	case s.Version == 0:
		return model.BadRequest.With("version is missing: give the caller's, such as 1")
	case s.Writer == "" || len(s.Writer) > wire.MaxAuthorBytes:
		return model.BadRequest.With("writer must be a name of 1 to %d bytes", wire.MaxAuthorBytes)
	case s.Edits == nil:
		return model.BadRequest.With("edits is missing")
	}
	for i := range s.Edits {
		edit := &s.Edits[i]
		if edit.Seq == 0 || edit.Seq >= value.MaxSafeInt {
			return model.BadRequest.With("edits[%d] needs a seq: a writer numbers its edits to a space from 1", i)
		}
		edit.Version = cmp.Or(edit.Version, s.Version)
	}
	return nil
}

// An encoded edit is ready for a shard: it has a body, or else is refused.
type encoded struct {
	body    string
	refused *lens.Error
	// digest tells a repeat from another edit under the same number. It covers the version and the
	// ops, however they were spaced, ordered or escaped, but not what the writer had seen.
	digest uint64
}

// encode needs t to have the edit's version.
func (e *unreadEdit) encode(t *lens.Translator, earlier *earlierEdits) encoded {
	named, refused := e.readOps()
	content := []byte(e.Ops)
	if refused == nil {
		content, _ = json.Marshal(named) // it has just come from JSON
	} else if !e.tooLarge() {
		content = canonical(content)
	}
	out := encoded{refused: refused, digest: xxh3.HashSeed(content, uint64(e.Version))}
	if refused != nil {
		earlier.unreadable = cmp.Or(earlier.unreadable, e.Seq)
		return out
	}
	edit, err := e.resolve(t, named)
	err = cmp.Or(earlier.checkTaken(t, e, named, edit.Ops), err)
	if earlier.follow(t, e, edit.Ops); err != nil {
		for _, op := range named {
			earlier.note(op.ID, e.Seq, false)
		}
		if out.refused, _ = errors.AsType[*lens.Error](err); out.refused == nil {
			out.refused = invalid(err.Error())
		}
		return out
	}
	earlier.identify(t.Catalog().Version(e.Version), e, edit.Ops)
	if body := edit.Fitted(t); len(body) <= wire.MaxEditBytes && len(edit.Ops) <= lens.MaxOps {
		out.body = wire.Freeze(body)
	} else {
		out.refused = errTooLarge
	}
	return out
}

var errTooLarge = &lens.Error{
	Code:   lens.TooLarge,
	Reason: fmt.Sprintf("an edit may have %d ops and take %d bytes", lens.MaxOps, wire.MaxEditBytes),
}

func invalid(reason string) *lens.Error { return &lens.Error{Code: lens.Invalid, Reason: reason} }

func (e *unreadEdit) readOps() (ops []lens.NamedOp, refused *lens.Error) {
	switch {
	case e.tooLarge():
		return nil, errTooLarge
	case !value.IsUnicodeJSON(e.Ops):
		return nil, invalid("it holds text that is not well-formed Unicode, such as half of a surrogate pair")
	}
	if number := value.FindTooLong(e.Ops); number != "" {
		return nil, invalid(fmt.Sprintf("%.60s has more digits than a number can hold: send it as a string", number))
	}
	decoder := json.NewDecoder(bytes.NewReader(e.Ops))
	decoder.DisallowUnknownFields() // a misspelt "set" must not pass for an op that sets nothing
	if token, _ := decoder.Token(); token != json.Delim('[') {
		return nil, invalid("ops must be an array")
	}
	for decoder.More() {
		if len(ops) == lens.MaxOps {
			return nil, errTooLarge
		}
		var op lens.NamedOp
		if err := decoder.Decode(&op); err != nil {
			return nil, invalid(fmt.Sprintf("op %d: %s", len(ops)+1, explainJSON(err)))
		}
		ops = append(ops, op)
	}
	return ops, nil
}

// canonical returns JSON that is not ops in a form that does not depend on spacing or on the order
// of keys. What it cannot decode without loss it leaves as it is.
func canonical(data []byte) []byte {
	var v any
	if !value.IsUnicodeJSON(data) || value.FindTooLong(data) != "" || json.Unmarshal(data, &v) != nil {
		return data
	}
	data, _ = json.Marshal(v)
	return data
}
