package space

import (
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	"github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	"github.com/shapeshift-sync/shapeshift/internal/release01/wire"
)

// A rejected edit is kept (P16), but without what has been erased (P18), so Apply searches it. Nothing has bounded such an edit
// but its size. To search one with 250,000 ids would hold up the shard for a second (P17).
//
// So Apply refuses a run that has such a draft as [Unsearched]. The proposer has a read search it, at the writer's expense, and
// proposes what is left. If the space has announced an erasure in between, that is refused again. One that is announced
// later redacts the kept edit, as it does any other.

// A Search says that the large drafts of a run have been searched, and what was taken out of them.
type Search struct {
	Announced uint64 // the position of the space's last erasure then
	Slots     int    // how many fields had been erased
	Fields    bool   // it took out some of those
	Files     []string
}

func (s *Search) append(b []byte) []byte {
	return wire.AppendList(wire.AppendBool(wire.AppendUint(wire.AppendUint(b, s.Announced), s.Slots), s.Fields), s.Files, appendText)
}

func (s *Search) read(r *wire.Reader) {
	s.Announced, s.Slots, s.Fields, s.Files = r.Uint(), int(r.Uint32()), r.Bool(), wire.ReadList(r, readText)
	if slices.ContainsFunc(s.Files, func(hash string) bool { return !schema.IsHash(hash) }) {
		r.Fail()
	}
}

// isTooLargeToSearch reports whether Apply leaves the search of a draft to a read. Any member of an object in JSON
// may be an id, which is looked up twice in each table.
func (d *Draft) isTooLargeToSearch(tables int) bool {
	return d.isUnwieldy() || 2*strings.Count(d.JSON, ":")*tables > maxDraftLookups
}

// checkSearch refuses a run with large drafts that may hold erased values. Otherwise it acts on what the search has found.
func (d *decision) checkSearch(isFirst bool) (Refusal, error) {
	s, erased, search := d.space, d.catalog().Erased(), d.of.Search
	isLarge := func(draft Draft) bool { return draft.isTooLargeToSearch(d.links.Load().tables) }
	if (s.aging.erased || len(erased) > 0) && slices.ContainsFunc(d.run.Drafts, isLarge) {
		var summary erasures
		err := d.recall(s.erasureKey(erasureSummary), summary.read)
		if err != nil || !isFirst || search == nil || search.Announced != summary.announced || search.Slots != len(erased) {
			return Unsearched, err
		}
	}
	if !isFirst || search == nil {
		return NotRefused, nil
	}
	if search.Fields {
		s.extendErasure(&Erasure{Time: d.time, Slots: erased})
	}
	d.eraseHashes(search.Files)
	return NotRefused, nil
}

// A SearchQuestion has the large drafts of a run.
type SearchQuestion struct {
	PaidFor
	Space   string
	Version uint32
	Drafts  []searchedDraft
	// Bodies are those of the run's other edits. One that creates a child of an erased record erases that child too.
	Bodies [][]byte
}

// A searchedDraft is one of a run's drafts. It has bytes, since a question travels as JSON.
type searchedDraft struct {
	Index             int
	Body, JSON, Items []byte
	Record            string // in an answer, the id of an erased record that it named, if there was one
}

func (d *searchedDraft) draft() Draft { return Draft{string(d.Body), string(d.JSON), string(d.Items)} }

// A SearchAnswer has those of the drafts that held erased values, without them.
type SearchAnswer struct {
	Search
	Drafts []searchedDraft
}

// SearchQuestion returns the question to ask once the batch's first run has been refused as [Unsearched].
func (b *Batch) SearchQuestion(catalog *schema.Catalog, payer PaidFor) SearchQuestion {
	run, tables := &b.Runs[0], len(tablesOf(catalog))
	q := SearchQuestion{PaidFor: payer, Space: run.Space, Version: run.Version}
	for i, draft := range run.Drafts {
		if draft.isTooLargeToSearch(tables) {
			q.Drafts = append(q.Drafts, searchedDraft{Index: i, Body: []byte(draft.Body), JSON: []byte(draft.JSON), Items: []byte(draft.Items)})
		}
	}
	bodies, _ := run.Edits.Unpack() // they have been vetted
	refused := wire.Rejections(run.Refused)
	for i, body := range bodies.All {
		if known := refused.Seek(run.Seq + uint64(i)); known != nil {
			if j := len(run.Refused) - len(refused); j < len(run.Drafts) && !run.Drafts[j].isTooLargeToSearch(tables) {
				body = run.Drafts[j].Body
			}
		}
		q.Bodies = append(q.Bodies, []byte(body))
	}
	return q
}

// TakeSearch gives the batch's first run what is left of its drafts.
func (b *Batch) TakeSearch(answer SearchAnswer) {
	run := &b.Runs[0]
	run.Drafts, run.Refused = slices.Clone(run.Drafts), slices.Clone(run.Refused)
	for _, left := range answer.Drafts {
		if run.Drafts[left.Index] = left.draft(); left.Index >= len(run.Refused) {
			continue
		} else if j := &run.Refused[left.Index]; left.Record != "" {
			j.Code, j.Reason = lens.RecordErased, erasedRecordReason(left.Record)
		} else if j.Code != lens.RecordErased {
			j.Reason = erasedReason
		}
	}
	if earlier := b.Search; earlier != nil { // what that took out is not found again
		answer.Fields, answer.Files = answer.Fields || earlier.Fields, union(answer.Files, earlier.Files)
	}
	b.Search = &answer.Search
}

// SearchDrafts is the read that takes erased records and fields out of drafts.
var SearchDrafts = Read[SearchQuestion, SearchAnswer]{Name: "search drafts", Run: func(r *Reader, q SearchQuestion) (a SearchAnswer, _ error) {
	v, catalog := r.Space(q.Space), r.translator.Catalog()
	a.Announced, a.Slots = v.erasures().announced, len(catalog.Erased())
	erased, prefix := map[wire.Key]bool{}, v.erasureKey(erasureID)
	for k := range r.scan(prefix, nil) {
		erased[k.recordKey(len(prefix))] = true
	}
	known, prefix := map[wire.Key]tenures{}, v.movesKey(movesTenures)
	for k, stored := range r.scan(prefix, nil) {
		var all tenures
		r.fail(decode(string(stored), all.read))
		if record := k.recordKey(len(prefix)); erased[record] || all.anyErased() {
			known[record] = all
		}
	}
	fields, records := newRedaction(catalog, Erasure{Slots: catalog.Erased()}), newRedaction(catalog)
	records.files, records.links, records.pasts = fields.files, r.links, v
	erasedFor := func(edit *wire.Edit) func(wire.Key) bool {
		namings := r.links.namings(edit)
		return func(record wire.Key) bool {
			h := history{tenures: known[record]}
			if namings[record].Identity != 0 && (erased[record] || h.anyErased()) {
				h = v.historyOf(record)
			}
			isErased, _ := h.erased(namings[record], edit.Reached(), erased[record])
			return isErased
		}
	}
	noteOrphans := func(edit *wire.Edit, isNew func(wire.Key) bool) { // as [decision.dropErasedRecords] does
		isErased := erasedFor(edit)
		for i := range edit.Ops {
			if op := &edit.Ops[i]; op.Kind == lens.Create && slices.ContainsFunc(r.links.parentsIn(op), isErased) && isNew(recordOf(op)) {
				erased[recordOf(op)] = true
			}
		}
	}
	for _, body := range q.Bodies {
		var edit wire.Edit
		if err := r.Use(len(body)); err != nil {
			return a, err
		} else if edit.Decode(string(body)) == nil {
			noteOrphans(&edit, func(record wire.Key) bool { _, exists := r.lookUp(v.spaceKeys, record); return !exists })
		}
	}
	for _, given := range q.Drafts {
		if err := r.Use(len(given.Body) + len(given.JSON)); err != nil {
			return a, err
		}
		draft, left := given.draft(), searchedDraft{Index: given.Index}
		var edit wire.Edit
		if edit.Decode(draft.Body) != nil {
			edit = wire.Edit{}
		}
		isErased := erasedFor(&edit)
		records.covers = func(record wire.Key, position uint64) bool {
			found := isErased(record)
			if position != 0 { // it is that of an [itemNote]
				found = known[record].erasedAt(position, erased[record])
			}
			if found && left.Record == "" {
				left.Record = record.ID
			}
			return found
		}
		records.isErasedItem = func(id, mark string) bool {
			found := erased[itemMark(mark)]
			if found && left.Record == "" {
				left.Record = id
			}
			return found
		}
		noteOrphans(&edit, func(wire.Key) bool { return true })
		hadFields := len(fields.slots) > 0 && fields.draft(&draft, q.Version, 0)
		if hadRecords := len(erased)+len(known) > 0 && records.draft(&draft, q.Version, 0); !hadFields && !hadRecords {
			continue
		}
		for _, hash := range schema.HashesOfRefs(draft.Body + draft.JSON) { // which the kept edit would spare
			delete(fields.files, hash)
		}
		left.Body, left.JSON, left.Items = []byte(draft.Body), []byte(draft.JSON), []byte(draft.Items)
		a.Fields, a.Drafts = a.Fields || hadFields, append(a.Drafts, left)
	}
	a.Files = slices.Sorted(maps.Keys(fields.files))
	return a, nil
}}
