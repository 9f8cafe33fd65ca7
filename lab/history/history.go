package history

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A History is the events of one run, filed by space and by author.
type History struct {
	parts    int
	spaces   map[string]*space
	authors  map[string]*author
	catalog  []stamped[Catalog]
	refusals []stamped[Refusal]
	faults   int
	cases    []*judge.Case
}

// A stamped event knows which part's clock its times are from.
type stamped[E any] struct {
	event E
	part  int
}

// Ops and records are most of a history's bytes, so they stay encoded until their space's turn.
type (
	edit struct {
		Edit
		Ops     json.RawMessage `json:"ops"`
		part    int
		place   *place   // in the log of the space that decided it; nil if it is in none
		verdict *Verdict // the first that its client was told
		told    []Time   // each time that it was
	}
	place struct {
		EditID // as its client names it, and empty in an entry of the server's own
		// In is the space whose log has it.
		In       string    `json:"in"`
		Position uint64    `json:"position"`
		Version  uint32    `json:"version"`
		Revision uint64    `json:"revision"` // of the shard's catalog when the edit was decided
		Code     lens.Code `json:"code,omitempty"`
		Time     Time      `json:"time"`

		frame   string // empty for a position that the log has jumped over
		skipped uint64
		writer  uint64
		body    string
		isMove  bool
		part    int
		edit    *edit // nil if no recorded client made it
	}
	read struct {
		Read
		Records  json.RawMessage `json:"records"`
		part     int
		made     int // how many edits its device had made, in all spaces
		launches int // how many times its device had been launched
	}
)

type space struct {
	name     string
	edits    map[EditID]*edit
	verdicts []stamped[Verdict]
	sighted  []*place // as recorded
	log      []*place // by position, from 1 at index 0
	reads    []*read
	audit    *Audit
	bounds   map[int]*bounds // by part

}

type author struct {
	edits    []*edit // in the order made, in all spaces
	launches []Launch
	settled  *Settled
	touches  map[string][]int // by family, the indexes of its edits
}

// New returns an empty history.
func New() *History { return &History{spaces: map[string]*space{}, authors: map[string]*author{}} }

// Load reads a history. Each path is a part, or a directory that holds parts at any depth, in
// files named *.jsonl or *.jsonl.zst.
func Load(paths ...string) (*History, error) {
	h := New()
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry os.DirEntry, err error) error {
			isPart := path == root || strings.HasSuffix(strings.TrimSuffix(path, compressedSuffix), ".jsonl")
			if err != nil || entry.IsDir() || !isPart {
				return err
			}
			if err := h.loadFile(path); err != nil {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	return h, nil
}

func (h *History) loadFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if !strings.HasSuffix(path, compressedSuffix) {
		return h.AddPart(file)
	}
	unpacker, err := zstd.NewReader(file)
	if err != nil {
		return err
	}
	defer unpacker.Close()
	return h.AddPart(unpacker)
}

// line is an [Event] as it is read.
type line struct {
	Event
	Edit *edit `json:"edit"`
	Read *read `json:"read"`
}

// AddPart adds the events in r, whose times all come from one clock.
func (h *History) AddPart(r io.Reader) error {
	h.parts++
	lines := json.NewDecoder(r)
	lines.DisallowUnknownFields()
	for n := 1; ; n++ {
		var l line
		if err := lines.Decode(&l); err == io.EOF {
			return nil
		} else if err != nil {
			return fmt.Errorf("event %d: %w", n, err)
		}
		if err := h.add(&l, h.parts); err != nil {
			return fmt.Errorf("event %d: %w", n, err)
		}
	}
}

func (h *History) add(l *line, part int) error {
	switch {
	case l.Edit != nil:
		return h.addEdit(l.Edit, part)
	case l.Verdict != nil:
		s := h.space(l.Verdict.Space)
		s.verdicts = append(s.verdicts, stamped[Verdict]{*l.Verdict, part})
	case l.Logged != nil:
		return h.addPlace(l.Logged, part)
	case l.Case != nil:
		h.cases = append(h.cases, l.Case)
	case l.Read != nil:
		h.addRead(l.Read, part)
	case l.Audit != nil:
		h.space(l.Audit.Space).audit = l.Audit
	case l.Launch != nil:
		a := h.author(l.Launch.Author)
		a.launches = append(a.launches, *l.Launch)
	case l.Settled != nil:
		h.author(l.Settled.Author).settled = l.Settled
	case l.Refusal != nil:
		h.refusals = append(h.refusals, stamped[Refusal]{*l.Refusal, part})
	case l.Catalog != nil:
		h.catalog = append(h.catalog, stamped[Catalog]{*l.Catalog, part})
	case l.Fault != nil:
		h.faults++
	}
	return nil
}

func (h *History) addEdit(e *edit, part int) error {
	s, a := h.space(e.Space), h.author(e.Author)
	if s.edits[e.EditID] != nil {
		return fmt.Errorf("two edits are both %+v", e.EditID)
	}
	if len(a.edits) > 0 && a.edits[0].part != part {
		return fmt.Errorf("the edits of %s are in more than one part", e.Author)
	}
	e.part = part
	s.edits[e.EditID] = e
	a.edits = append(a.edits, e)
	return nil
}

func (h *History) addPlace(l *Logged, part int) error {
	p, change := &place{frame: string(l.Frame), Time: l.Time, part: part}, new(wire.Change)
	if _, err := wire.DecodeChange(p.frame, change); err != nil || change.Edits.Count != 1 {
		return errors.New("an entry of the log is not a change of one edit")
	}
	p.In, p.Position, p.skipped, p.Version, p.Revision = change.Space, change.Position, change.Skipped, change.Version, change.Revision
	if p.writer = change.Writer; !change.IsOwn() {
		p.EditID = EditID{cmp.Or(change.Via, change.Space), change.Author, change.Writer, change.Seq}
	}
	if p.writer == program.Writer(change.Subject, p.Author, p.Space) {
		p.Launch = 0
	}
	s := h.space(p.In)
	s.sighted = append(s.sighted, p)
	return change.Each(nil, new(wire.Entry), func(e *wire.Entry) error {
		p.Code, p.body = e.Code, e.Body
		p.isMove = change.Via != "" || slices.ContainsFunc(e.Effects, func(e lens.Effect) bool { return e.Space != "" || e.Kind == lens.Freeze })
		return nil
	})
}

// entry decodes a place again.
func (p *place) entry() *wire.Entry {
	var change wire.Change
	e := new(wire.Entry)
	if _, err := wire.DecodeChange(p.frame, &change); err == nil {
		_ = change.Each(nil, e, func(*wire.Entry) error { return nil })
	}
	return e
}

// opsIn returns the ops of an edit's body, or none if it cannot be read.
func opsIn(body string) []lens.Op {
	var e wire.Edit
	if e.Decode(body) != nil {
		return nil
	}
	return e.Ops
}

// made returns an edit's ops as its device has them, or none if the record of them makes no sense.
func (e *edit) made() []lens.Op {
	made := pending.Edit{Ops: opsIn(wire.Freeze(e.Body))}
	if made.SetStarts(e.Starts) != nil {
		return nil
	}
	return made.Ops
}

func (h *History) addRead(r *read, part int) {
	s := h.space(r.Space)
	r.part = part
	if r.Author != "" {
		r.made, r.launches = len(h.author(r.Author).edits), len(h.author(r.Author).launches)
	}
	s.reads = append(s.reads, r)
}

func (h *History) space(name string) *space {
	if h.spaces[name] == nil {
		h.spaces[name] = newSpace(name)
	}
	return h.spaces[name]
}

func newSpace(name string) *space {
	return &space{name: name, edits: map[EditID]*edit{}, bounds: map[int]*bounds{}}
}

func (h *History) author(name string) *author {
	if h.authors[name] == nil {
		h.authors[name] = &author{}
	}
	return h.authors[name]
}

// forgot reports whether one of the device's first n launches put it back to a copy from before t.
func (a *author) forgot(t Time, n int) bool {
	for _, l := range a.launches[:n] {
		if l.Backup != 0 && l.Backup < t && t < l.Time {
			return true
		}
	}
	return false
}

// mayLack reports whether the log may lack e although its device went on: the device either never
// saved it, or went back to a copy without it.
func (a *author) mayLack(e *edit) bool { return e.Unsure || a.forgot(e.Start, len(a.launches)) }

// forbidden reports whether e was to be rejected without a place in the log, which a client that
// may not write must not be able to fill.
func (e *edit) forbidden() bool { return e.Expect == "forbidden" && e.place == nil }

// rejected reports whether e was, or would have been, rejected.
func (e *edit) rejected() bool { return e.forbidden() || e.place != nil && e.place.Code != "" }
