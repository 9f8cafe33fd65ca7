package model

import (
	"fmt"
	"math"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Check is a request to try migration files without publishing them.
type Check struct {
	Files []File `json:"files"`
	// Amend says that the one file is an amendment.
	Amend bool `json:"amend,omitempty"`
	// All asks for the page of every record that follows After, instead of a sample.
	All   bool   `json:"all,omitempty"`
	After string `json:"after,omitempty"`
	// MaxFailing is the percentage of real values on which a lens may fail.
	MaxFailing *float64 `json:"maxFailing,omitempty"`
}

// DefaultMaxFailing is the MaxFailing of a check that gives none.
const DefaultMaxFailing = 1.0

// Checked is what a check found.
type Checked struct {
	Versions []CheckedVersion `json:"versions"`
	Records  uint64           `json:"records"`  // real ones that were looked at
	Complete bool             `json:"complete"` // no record is left out, or left to come
	Progress float64          `json:"progress"` // roughly, from 0 to 1
	Next     *string          `json:"next"`
}

// TriedEveryLens reports whether each lens has met a real value.
func (c *Checked) TriedEveryLens() bool {
	return !slices.ContainsFunc(c.Versions, func(v CheckedVersion) bool {
		return slices.ContainsFunc(v.Lenses, func(l CheckedLens) bool { return l.Real.Values == 0 })
	})
}

// Redact removes the real records and values from a report, and leaves their counts.
func (c *Checked) Redact() {
	for i := range c.Versions {
		v := &c.Versions[i]
		v.Previews = nil
		for j := range v.Lenses {
			v.Lenses[j].Real.Examples = nil
		}
	}
}

// A CheckedVersion is what a check found of one file.
type CheckedVersion struct {
	Version   uint32        `json:"version"`
	Parent    uint32        `json:"parent"`
	Amendment bool          `json:"amendment"`
	Lenses    []CheckedLens `json:"lenses"`
	Unseen    []Unseen      `json:"unseen,omitempty"`
	Warnings  []string      `json:"warnings,omitempty"`
	Hidden    []Hidden      `json:"hidden,omitempty"`
	Previews  []Preview     `json:"previews,omitempty"`
}

// Hidden names a collection of the parent version, some of whose records the new one cannot show.
type Hidden struct {
	Collection string `json:"collection"`
	Why        string `json:"why"`
	Records    uint64 `json:"records"` // how many of the real ones that were looked at
}

// A CheckedLens is what a check found of one lens.
type CheckedLens struct {
	Kind       schema.LensKind `json:"kind"`
	Collection string          `json:"collection"`
	From       []string        `json:"from"`
	To         []string        `json:"to"`
	// Mistake, unless it is empty, says why the lens is refused.
	Mistake   string   `json:"mistake,omitempty"`
	Warnings  []string `json:"warnings,omitempty"`
	Generated Tally    `json:"generated"`
	Real      Tally    `json:"real"`
}

// Unseen names fields that a version will not see. For the version being checked they are its
// parent's; for any other they are those of the version being checked.
type Unseen struct {
	Version uint32   `json:"version"`
	Fields  []string `json:"fields"`
}

// A Preview is a real record at the parent version and at the new one. For an amendment it is the
// record before and after, at the amended version or, if nothing changes there, at its parent.
type Preview struct {
	Space      string   `json:"space"`
	Collection string   `json:"collection"`
	ID         string   `json:"id"`
	Before     Document `json:"before"`
	After      Document `json:"after"`
}

// An Outcome is what became of a value that was sent across a lens and back.
type Outcome string

// The outcomes.
const (
	Exact    Outcome = "exact"     // it came back, but for the last digits of a number
	FellBack Outcome = "fell_back" // an enum does not list it
	Failed   Outcome = "failed"    // the other side shows it as untranslated
	Inexact  Outcome = "inexact"   // it came back as something else
	Changed  Outcome = "changed"   // besides one of the above: an amendment shows it differently
)

// An Example is one value's way across a lens and back, by field.
type Example struct {
	Outcome Outcome  `json:"outcome"`
	Space   string   `json:"space,omitempty"`
	ID      string   `json:"id,omitempty"`
	Before  Document `json:"before"`
	After   Document `json:"after"`
	Back    Document `json:"back,omitempty"`
}

// A Tally counts outcomes, and keeps the first few examples of each.
type Tally struct {
	Values   uint64    `json:"values"`
	FellBack uint64    `json:"fellBack"`
	Failed   uint64    `json:"failed"`
	Inexact  uint64    `json:"inexact"`
	Changed  uint64    `json:"changed"`
	Examples []Example `json:"examples,omitempty"`
}

// MaxExamples is how many examples of one outcome, and how many previews, a check keeps.
const MaxExamples = 3

// Count counts one outcome, and reports whether an example of it is wanted.
func (t *Tally) Count(outcome Outcome) (wanted bool) {
	switch outcome {
	case FellBack:
		t.FellBack++
	case Failed:
		t.Failed++
	case Inexact:
		t.Inexact++
	}
	if outcome == Changed {
		t.Changed++
	} else {
		t.Values++
	}
	return t.wants(outcome)
}

func (t *Tally) wants(outcome Outcome) bool {
	kept := 0
	for i := range t.Examples {
		if t.Examples[i].Outcome == outcome {
			kept++
		}
	}
	return kept < MaxExamples
}

func (t *Tally) add(u Tally) {
	t.Values, t.FellBack, t.Failed = t.Values+u.Values, t.FellBack+u.FellBack, t.Failed+u.Failed
	t.Inexact, t.Changed = t.Inexact+u.Inexact, t.Changed+u.Changed
	for _, example := range u.Examples {
		if t.wants(example.Outcome) {
			t.Examples = append(t.Examples, example)
		}
	}
}

// Add takes in what the same check found of other real records. It reports false, and c is of no
// more use, if part is of other lenses, as when the catalog has changed between two pages.
func (c *Checked) Add(part Checked) bool {
	if len(part.Versions) != len(c.Versions) {
		return false
	}
	c.Records += part.Records
	for i, from := range part.Versions {
		v := &c.Versions[i]
		if len(from.Lenses) != len(v.Lenses) || len(from.Hidden) != len(v.Hidden) {
			return false
		}
		for j := range from.Hidden {
			v.Hidden[j].Records += from.Hidden[j].Records
		}
		for j := range from.Lenses {
			v.Lenses[j].Real.add(from.Lenses[j].Real)
		}
		v.Previews = append(v.Previews, from.Previews[:min(len(from.Previews), MaxExamples-len(v.Previews))]...)
	}
	return true
}

// LimitFailures makes a mistake of each lens that fails on more of the real values than the request
// allows. The allowance is rounded up, so by default one odd value never holds up a release.
func (c *Checked) LimitFailures(request Check) {
	percent := DefaultMaxFailing
	if request.MaxFailing != nil {
		percent = *request.MaxFailing
	}
	for _, v := range c.Versions {
		for i := range v.Lenses {
			l := &v.Lenses[i]
			if l.Mistake == "" && float64(l.Real.Failed) > math.Ceil(float64(l.Real.Values)*percent/100) {
				l.Mistake = fmt.Sprintf("it fails on %d of %d real values, and --max-failing allows %g%%",
					l.Real.Failed, l.Real.Values, percent)
			}
		}
	}
}
