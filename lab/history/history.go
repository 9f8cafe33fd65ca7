package history

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// A History is the events of one run, filed by space and by author.
type History struct {
	parts    int
	spaces   map[string]*space
	authors  map[string]*author
	catalog  []stamped[Catalog]
	refusals []stamped[Refusal]
	faults   int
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
		Ops json.RawMessage `json:"ops"`

		part    int
		place   *place   // in the log; nil if it is not there
		verdict *Verdict // the first that its client was told

		forwarded        []*place // in the spaces to which it has followed its records
		made             *edit    // in a family's log, the edit that this is a part of
		refusedElsewhere bool     // no part of it was applied there or here
		partlyApplied    bool     // some part was, and some other was rejected
	}

	place struct {
		Logged
		Ops json.RawMessage `json:"ops,omitempty"`

		part int
		edit *edit  // nil if no recorded client made it
		in   string // the space whose log it is in, if records move there
	}

	read struct {
		Read
		Records json.RawMessage `json:"records"`

		part     int
		made     int // how many edits its device had made in the space
		launches int // how many times its device had been launched
		// onItsWay has, in the read of a family, the device's edits that its copy did not hold.
		onItsWay []*edit
		blind    []*edit // those of them that it sent to another space, in which it did not have the record
	}
)

type space struct {
	name     string
	edits    map[EditID]*edit
	byAuthor map[string][]*edit // in the order made
	verdicts []stamped[Verdict]
	sighted  []*place // as recorded
	log      []*place // by position, from 1 at index 0
	reads    []*read
	audit    *Audit
	bounds   map[int]*bounds // by part

	// moved is set for a family's stays, joined into one space. told then has its conflicts, by who has told of them.
	moved  bool
	endsIn string // the space of the last stay
	told   map[string][]Conflict
}

type author struct {
	edits    []*edit // in the order made, in all spaces
	launches []Launch
	settled  *Settled
	touches  map[string][]*edit // by family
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
	Edit   *edit  `json:"edit"`
	Logged *place `json:"logged"`
	Read   *read  `json:"read"`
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
		s := h.space(l.Logged.Space)
		l.Logged.part = part
		s.sighted = append(s.sighted, l.Logged)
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
	s.byAuthor[e.Author] = append(s.byAuthor[e.Author], e)
	a.edits = append(a.edits, e)
	return nil
}

func (h *History) addRead(r *read, part int) {
	s := h.space(r.Space)
	r.part = part
	if r.Author != "" {
		r.made, r.launches = len(s.byAuthor[r.Author]), len(h.author(r.Author).launches)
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
	return &space{name: name, edits: map[EditID]*edit{}, byAuthor: map[string][]*edit{}, bounds: map[int]*bounds{}}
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

// diverged reports whether the device made one of two edits after it had forgotten the other.
func (a *author) diverged(e, f *edit) bool {
	first, second := min(e.Start, f.Start), max(e.Start, f.Start)
	return slices.ContainsFunc(a.launches, func(l Launch) bool {
		return l.Backup != 0 && l.Backup < first && first < l.Time && l.Time < second
	})
}

// mayLack reports whether the log may lack e although its device went on: the device either never
// saved it, or went back to a copy without it.
func (a *author) mayLack(e *edit) bool { return e.Unsure || a.forgot(e.Start, len(a.launches)) }

// forbidden reports whether e was to be rejected without a place in the log, which a client that
// may not write must not be able to fill.
func (e *edit) forbidden() bool { return e.Expect == "forbidden" && e.place == nil }

// rejected reports whether e was, or would have been, rejected.
func (e *edit) rejected() bool {
	return e.forbidden() || e.place != nil && !e.place.applied() || e.refusedElsewhere
}

func (p *place) applied() bool { return len(p.Ops) > 0 }
