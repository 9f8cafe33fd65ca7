package importer

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// An example is a value that a file has, and where.
type example struct {
	line         int
	column, text string
}

func (e example) String() string { return fmt.Sprintf("line %d: %s", e.line, e.column) }

// evidence is what the values of a column of numbers or dates show of how they are written.
type evidence struct {
	// only has, for each way, the first value that can be read in no other. either is the first that means two things.
	only   [2]example
	either example
}

// A survey is what a first reading of a file has found.
type survey struct {
	*run
	evidence map[string]*evidence // by column
	// maybeNull has the first of each cell in a column of text that may stand for no value, and nulls those that do so in other columns.
	maybeNull map[string]example
	nulls     map[string]bool
	// otherIDs says that not every id is a floatID.
	anID     example
	otherIDs bool
	// summary is the first row that may be no record.
	summary error
	// escape is the first cell that may have an escape, and hasBackslash says that some backslash cannot be one.
	escape       example
	hasBackslash bool
}

// survey reads a whole source before anything is written. It settles how each column is spelled, or says why it cannot.
func (r *run) survey(source Source) error {
	s := &survey{run: r, evidence: map[string]*evidence{}, maybeNull: map[string]example{}, nulls: map[string]bool{}}
	var failure error
	var last Row
	isSpaced := false // so the row before the last is apart too
	err := source.read(r.isColumn, func(row Row) bool {
		if failure, isSpaced, last = r.begin(row), last.isApart || last.Line == 0, row; failure == nil && row.Err == nil {
			failure = s.add(row)
		}
		return failure == nil
	})
	return cmp.Or(failure, err, r.checkFlags(), s.checkEscapes(), s.settleSpellings(), s.settleNulls(), s.checkIDs(), s.checkLast(last, isSpaced))
}

func (s *survey) add(row Row) error {
	if s.summary == nil {
		s.summary = s.checkTotals(row, false)
	}
	for column, v := range row.Values {
		t, err := s.targetOf(column)
		if err != nil && row.Columns != nil {
			return err
		}
		text, isText := textOf(v)
		_, isCell := v.(cell)
		_, isNumber := v.(json.Number)
		if err != nil || !isText || t.ignored && !t.isID {
			continue
		}
		found := example{row.Line, column, strings.TrimSpace(text)}
		if row.isBare && text != `\N` && strings.Contains(text, `\`) {
			s.escape, s.hasBackslash = cmp.Or(s.escape, found), s.hasBackslash || !escaped.MatchString(text)
		}
		if t.isID {
			s.firstID = cmp.Or(s.firstID, row.Line)
		}
		if t.isID && (isCell || isNumber) && s.IDColumn == "" && !s.isNull(t, v) {
			s.otherIDs = s.otherIDs || !floatID.MatchString(text)
			s.anID = cmp.Or(s.anID, found)
		}
		if isNumber {
			continue
		}
		if err := s.checkZone(t, found); err != nil && !s.isNull(t, v) {
			return fmt.Errorf("%v: %w", found, err)
		}
		if s.isNull(t, v) {
			s.nulls[found.text] = true
		} else if c := conventionOf(t.Kind); c != nil && t.way == "" {
			s.weigh(t, found, row.commaIsCommon)
		} else if isCell && t.holdsText() && (t.Kind != schema.JSON || !json.Valid([]byte(text))) && found.text != "" && isUsualNull(text) {
			s.maybeNull[found.text] = cmp.Or(s.maybeNull[found.text], found)
		}
	}
	return nil
}

// checkZone refuses a time that could be in any zone.
func (s *survey) checkZone(t *target, found example) (err error) {
	if t.Kind == schema.Timestamp && s.Zone == nil {
		if both := dateOrders.readings(found.text); both != [2]string{} {
			_, err = withZone(cmp.Or(both[0], both[1]), nil)
		}
	}
	return err
}

func (s *survey) weigh(t *target, found example, commaIsCommon bool) {
	e := cmp.Or(s.evidence[found.column], new(evidence))
	s.evidence[found.column] = e
	both := conventionOf(t.Kind).readings(found.text)
	switch {
	case both[0] == both[1]:
	case both[0] != "" && both[1] != "":
		// JSON, and files with commas between their cells, come from programs that write a decimal point.
		if hasPoint := strings.Contains(both[0], "."); hasPoint && !commaIsCommon && (t.Kind == schema.Number || t.Kind == schema.Decimal) {
			e.only[0] = cmp.Or(e.only[0], found)
		} else {
			e.either = cmp.Or(e.either, found)
		}
	case t.Kind == schema.Int && strings.Contains(withoutZeros(both[0]+both[1]), "."): // a mistake shows nothing
	case both[0] != "":
		e.only[0] = cmp.Or(e.only[0], found)
	default:
		e.only[1] = cmp.Or(e.only[1], found)
	}
}

func (s *survey) settleSpellings() error {
	for _, column := range slices.Sorted(maps.Keys(s.evidence)) {
		e, t := s.evidence[column], s.targets[column]
		switch c := conventionOf(t.Kind); {
		case e.only[0].line > 0 && e.only[1].line > 0:
			return fmt.Errorf("%v: %.60q is written in another way than %.60q on line %d: correct one, or %s",
				e.only[1], e.only[1].text, e.only[0].text, e.only[0].line, c.advice())
		case e.only[0].line > 0:
			t.way = c.ways[0]
		case e.only[1].line > 0:
			t.way = c.ways[1]
		case e.either.line > 0:
			return fmt.Errorf("%v: %w", e.either, c.doubt(e.either.text))
		}
	}
	return nil
}

func (s *survey) settleNulls() error {
	for _, text := range slices.Sorted(maps.Keys(s.maybeNull)) {
		if s.Nulls == nil && (s.nulls[text] || slices.Contains(databaseNulls, text)) {
			return fmt.Errorf("%v: %s may be text, or stand for no value: give --null '%[2]s', or --null '' to keep it as text", s.maybeNull[text], text)
		}
	}
	return nil
}

// escaped matches a cell in which every backslash is an escape that PostgreSQL or MySQL writes.
var escaped = regexp.MustCompile(`^([^\\]|\\[\\bfnrtv0])*$`)

func (s *survey) checkEscapes() error {
	if s.escape.line > 0 && !s.hasBackslash {
		return fmt.Errorf("%v: the backslashes of %.60s may be a database's escapes: export the table as CSV, or give --format quoted-tsv if they are plain text", s.escape, s.escape.text)
	}
	return nil
}

// floatID matches a whole number that a data frame has written as a fraction. As an id, it would double the record.
var floatID = regexp.MustCompile(`^\d+[.,]0$`)

func (s *survey) checkIDs() error {
	if s.anID.line > 0 && !s.otherIDs {
		return fmt.Errorf("%v: every id ends as %s does, and may be a whole number that a program has rewritten: correct them, or give --id-column '%s' to keep them",
			s.anID, s.anID.text, s.anID.column)
	}
	return nil
}

var totalLabel = regexp.MustCompile(`(?i)^\s*((grand |sub-?)?totals?|sum):?\s*$`)

// checkLast refuses a file with the sums of its columns or with a footer, which would become records.
func (s *survey) checkLast(row Row, isSpaced bool) error {
	if s.KeepTotals {
		return nil
	} else if err := cmp.Or(s.summary, s.checkTotals(row, true)); err != nil {
		return err
	} else if row.isApart && !isSpaced && len(row.Values) == 1 && len(row.Columns) > 1 {
		return fmt.Errorf("line %d looks like a footer: delete it, or give --keep-totals if it is a record", row.Line)
	}
	return nil
}

// unitSigns matches what a spreadsheet's formats put beside a number.
var unitSigns = regexp.MustCompile(`[%\p{Sc}]`)

// isFigure reports whether a cell could be the sum of a column, or say that it has none.
func isFigure(text string) bool {
	text = strings.TrimSpace(unitSigns.ReplaceAllString(text, ""))
	return text == "" || text == "-" || decimalMarks.readings(text) != [2]string{}
}

// checkTotals refuses a row of a label and numbers. One with an id of its own is a record, unless it is the last.
func (s *survey) checkTotals(row Row, isLast bool) error {
	labels := 0
	for column, v := range row.Values {
		if text, isCell := v.(cell); !isCell {
			return nil
		} else if totalLabel.MatchString(string(text)) {
			labels++
		} else if !isFigure(string(text)) || !isLast && s.isID(column) {
			return nil
		}
	}
	if labels == 1 && len(row.Values) > 1 {
		return fmt.Errorf("line %d looks like a row of totals: delete it, or give --keep-totals if it is a record", row.Line)
	}
	return nil
}
