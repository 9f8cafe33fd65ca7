package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/lab/judge"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A Promise is one of the things that Shapeshift promises. lab/testing.md states each in full.
type Promise string

// The promises.
const (
	Durable          Promise = "P1 Durable"
	Visible          Promise = "P2 Visible"
	OneVerdict       Promise = "P3 One verdict"
	Preserved        Promise = "P4 Preserved"
	Ordered          Promise = "P5 Ordered"
	OwnReads         Promise = "P6 Own reads"
	Converged        Promise = "P7 Converged"
	OneState         Promise = "P8 One state"
	Window           Promise = "P9 Window"
	Rollback         Promise = "P10 Rollback"
	Log              Promise = "P11 Log"
	NoQuietOverwrite Promise = "P12 No quiet overwrite"
	WorkIsKept       Promise = "P16 Work is kept"

	// Incomplete stands in for a promise when the history lacks what a check needs. Such a history
	// does not pass.
	Incomplete Promise = "Incomplete history"
)

const (
	// shownPerPromise is how many violations of one promise a report spells out. One bug often
	// breaks a promise thousands of times.
	shownPerPromise = 2
	// shownEventBytes is where the text of one event is cut.
	shownEventBytes = 700
)

// A Violation is one broken promise, with the few events that show it.
type Violation struct {
	Promise Promise  `json:"promise"`
	Summary string   `json:"summary"`
	Events  []string `json:"events"`
}

func (v Violation) String() string {
	return strings.Join(append([]string{fmt.Sprintf("%s: %s", v.Promise, v.Summary)}, v.Events...), "\n    ")
}

// A Report is what [Check] found.
type Report struct {
	Spaces int `json:"spaces"`
	// Edits counts those that a client recorded, and that were found in a log and replayed.
	Edits    int `json:"edits"`
	Rejected int `json:"rejected"`
	Reads    int `json:"reads"`
	// Conflicts counts those that were open at the end.
	Conflicts int `json:"conflicts"`
	Faults    int `json:"faults"`
	// Moves counts those of records between spaces, and Forwarded the times that an edit followed one.
	Moves     int `json:"moves,omitempty"`
	Forwarded int `json:"forwarded,omitempty"`

	// Judged says how much the judge's rules have had to do.
	Judged judge.Tally `json:"judged"`
	// Broken counts all violations, and Violations spells out the first few of each promise.
	Broken     map[Promise]int `json:"broken"`
	Violations []Violation     `json:"violations"`
}

// OK reports whether the history is complete and keeps every promise.
func (r *Report) OK() bool { return len(r.Broken) == 0 }

// String is the report for people.
func (r *Report) String() string {
	var b strings.Builder
	for _, v := range r.Violations {
		fmt.Fprintln(&b, v)
	}
	fmt.Fprintf(&b, "%d edits (%d rejected), %d reads and %d conflicts in %d spaces, under %d faults: ",
		r.Edits, r.Rejected, r.Reads, r.Conflicts, r.Spaces, r.Faults)
	if r.Moves > 0 {
		fmt.Fprintf(&b, "%d moves, %d forwarded edits: ", r.Moves, r.Forwarded)
	}
	if r.OK() {
		return b.String() + "P1 to P12 hold"
	}
	var counts []string
	for _, p := range slices.Sorted(maps.Keys(r.Broken)) {
		counts = append(counts, fmt.Sprintf("%s (%d)", p, r.Broken[p]))
	}
	return b.String() + "FAILED " + strings.Join(counts, ", ")
}

type checker struct {
	*History
	versions *versions
	parents  map[string]string // by the id of a record; it leads to the name of its family

	mu     sync.Mutex
	report *Report // apart from the checker, so that keeping it does not keep the history
}

// Check checks h against every promise. It may be called once for a history.
func Check(h *History) *Report {
	c := &checker{History: h, report: &Report{Spaces: len(h.spaces) + len(h.cases), Faults: h.faults, Broken: map[Promise]int{}}}
	if c.report.Spaces == 0 {
		c.fail(Incomplete, "it has no edits and no reads")
	}
	if !c.checkCatalog() {
		return c.report
	}
	var spaces errgroup.Group
	spaces.SetLimit(runtime.GOMAXPROCS(0))
	var whole, moving []*space
	for _, name := range slices.Sorted(maps.Keys(h.spaces)) {
		if s := h.spaces[name]; c.checkLog(s) {
			whole = append(whole, s)
		}
	}
	for _, s := range whole {
		c.checkVerdicts(s)
	}
	c.findFamilies(whole)
	for _, s := range whole {
		c.dropReadsPastEnd(s)
		spaces.Go(func() error { c.checkTiming(s); return nil })
		if slices.ContainsFunc(s.log, func(p *place) bool { return p.isMove }) {
			moving = append(moving, s)
		} else {
			spaces.Go(func() error { c.replay(s); return nil })
		}
	}
	spaces.Go(func() error { c.replay(moving...); return nil })
	for _, filed := range h.cases {
		spaces.Go(func() error { c.checkCase(filed); return nil })
	}
	_ = spaces.Wait() // no check returns an error
	for _, name := range slices.Sorted(maps.Keys(h.authors)) {
		c.checkAuthor(h.authors[name])
	}
	c.checkRefusals()
	slices.SortStableFunc(c.report.Violations, func(a, b Violation) int { return cmp.Compare(a.Promise, b.Promise) })
	return c.report
}

// judging returns the settings of a judge whose findings go into the report.
func (c *checker) judging(space string, first *lens.Translator) judge.Config {
	promises := map[string]Promise{"P1": Durable, "P3": OneVerdict, "P4": Preserved, "P12": NoQuietOverwrite, judge.Incomplete: Incomplete}
	return judge.Config{Space: space, First: first, Last: c.versions.latest(), Fail: func(promise, format string, args ...any) {
		c.fail(promises[promise], fmt.Sprintf(format, args...))
	}}
}

func (c *checker) checkCase(filed *judge.Case) {
	tally, err := filed.Judge(c.judging(filed.Space, c.versions.at(filed.First)))
	if err != nil {
		c.fail(Incomplete, fmt.Sprintf("%s is damaged: %v", filed.Space, err))
	}
	c.count(func(r *Report) {
		r.Edits, r.Conflicts = r.Edits+tally.Edits, r.Conflicts+tally.Conflicts
		r.Judged.Add(tally)
	})
}

func (c *checker) count(add func(*Report)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	add(c.report)
}

// fail notes a violation. Each piece of evidence is an event, or a line of text.
func (c *checker) fail(p Promise, summary string, evidence ...any) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.report.Broken[p]++; c.report.Broken[p] > shownPerPromise {
		return
	}
	v := Violation{Promise: p, Summary: summary}
	for _, e := range evidence {
		if text := show(e); text != "" {
			v.Events = append(v.Events, text)
		}
	}
	c.report.Violations = append(c.report.Violations, v)
}

func show(event any) string {
	var kind string
	switch e := event.(type) {
	case string:
		return e
	case *edit:
		if kind = "edit"; e != nil {
			brief := *e
			brief.Body, event = nil, &brief
		}
	case *place:
		kind = "logged"
	case *read:
		kind = "read"
	default:
		_, kind, _ = strings.Cut(strings.ToLower(fmt.Sprintf("%T", e)), ".")
	}
	if text := compact(event); text != "null" {
		return fmt.Sprintf("%-8s %s", kind, text)
	}
	return ""
}

func compact(v any) string {
	text, err := json.Marshal(v)
	if err != nil {
		return err.Error()
	}
	if len(text) > shownEventBytes {
		return strings.ToValidUTF8(string(text[:shownEventBytes]), "") + "..."
	}
	return string(text)
}
