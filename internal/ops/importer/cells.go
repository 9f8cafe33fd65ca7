package importer

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A cellReader splits lines into cells. Package csv would not do: it knows no lines that end in CR alone, changes the line
// endings within a cell, and cannot go on from the line after a quote that is never closed.
type cellReader struct {
	*lineReader
	separator string
	// bare says that a quote is an ordinary character.
	bare bool
	// padded says that the spaces around a cell are there for looks.
	padded bool
	// width is how many cells the header has, if that is known.
	width int
}

// A tableRow is the cells of one row of a file.
type tableRow struct {
	line  int
	cells []string
	err   error
	// isApart says that an empty row comes before it.
	isApart bool
}

// width leaves out the empty cells at the end.
func (r tableRow) width() int {
	for i, text := range slices.Backward(r.cells) {
		if strings.TrimSpace(text) != "" {
			return i + 1
		}
	}
	return 0
}

// looksQuoted matches a cell that a spreadsheet may have put in quotes, or the first line of one.
var looksQuoted = regexp.MustCompile(`^"([^"]|"")+"?$|^""$`)

var errQuote = errors.New(`extraneous or missing " in quoted-field`)

// nextRow passes over rows whose cells are all empty.
func (r *cellReader) nextRow() (tableRow, bool) {
	isApart := false
	for line, ok := r.next(); ok; line, ok = r.next() {
		if row := r.split(line); row.err != nil || row.width() > 0 {
			row.isApart = isApart
			return row, true
		}
		isApart = true
	}
	return tableRow{}, false
}

func (r *cellReader) split(line fileLine) tableRow {
	row, rest, taken := tableRow{line: line.number}, line.text, []fileLine{line}
	for more := true; more; {
		var text string
		if inside, quoted := strings.CutPrefix(r.unpad(rest), `"`); quoted && !r.bare {
			var closed, hasStray bool
			text, rest, closed, hasStray = r.readQuoted(inside, &taken)
			if _, rest, more = strings.Cut(rest, r.separator); closed && hasStray {
				row.err = errQuote
			} else if !closed {
				r.again = append(taken[1:], r.again...) // or a quote that is never closed would take the next rows with it
				return tableRow{line: line.number, err: errQuote}
			}
		} else if text, rest, more = strings.Cut(rest, r.separator); r.padded {
			text = strings.Trim(text, " ")
		}
		if r.bare && row.err == nil && looksQuoted.MatchString(text) {
			row.err = fmt.Errorf("the quotes of %.60s may or may not be part of the cell: if they are not, give --format quoted-tsv", text)
			if !more && strings.Count(text, `"`)%2 == 1 {
				taken = r.takeQuoted(text[1:], taken)
			}
		}
		row.cells = append(row.cells, text)
	}
	if last := taken[len(taken)-1].number; row.err != nil && last > row.line {
		row.err = fmt.Errorf("%w; the row goes on to line %d", row.err, last)
	}
	return row
}

// takeQuoted adds the further lines of a cell that is bad, if its quote is closed, so that none of them is read as a row.
func (r *cellReader) takeQuoted(inside string, taken []fileLine) []fileLine {
	if _, _, closed, _ := r.readQuoted(inside, &taken); !closed {
		r.again, taken = slices.Concat(taken[1:], r.again), taken[:1]
	}
	return taken
}

func (r *cellReader) unpad(text string) string {
	if r.separator == " " {
		return text
	}
	return strings.TrimLeft(text, " ")
}

// readQuoted reads on from after an opening quote, and adds any more lines that it needs to taken. A quote that is not doubled
// and does not end the cell is a stray. If one begins a cell of a later line, this cell was never closed.
func (r *cellReader) readQuoted(rest string, taken *[]fileLine) (text, after string, closed, hasStray bool) {
	var cell strings.Builder
	for first := len(*taken); cell.Len() <= windowBytes; {
		before, after, found := strings.Cut(rest, `"`)
		cell.WriteString(before)
		if found {
			var isDoubled bool
			rest, isDoubled = strings.CutPrefix(after, `"`)
			switch before = strings.TrimRight(before, " "); {
			case isDoubled:
			case len(*taken) > first && (hasStray || r.bare) && r.standsAlone((*taken)[len(*taken)-1].text):
				return "", "", false, true
			case r.endsCell(after):
				return cell.String(), after, true, hasStray
			case len(*taken) > first && (before == "" || strings.HasSuffix(before, r.separator)):
				return "", "", false, true
			default:
				hasStray = true
			}
			cell.WriteByte('"')
			continue
		}
		line, ok := r.next()
		if !ok {
			break
		}
		cell.WriteString((*taken)[len(*taken)-1].ending)
		*taken, rest = append(*taken, line), line.text
	}
	return "", "", false, hasStray
}

var inchMark = regexp.MustCompile(`\d"`)

// standsAlone reports whether a line with a quote is a whole row, rather than the end of an earlier row's cell.
func (r *cellReader) standsAlone(line string) bool {
	return strings.Count(line, r.separator) >= r.width-1 && (strings.Count(line, `"`)%2 == 0 || inchMark.MatchString(line))
}

// endsCell reports whether only spaces come before the next separator.
func (r *cellReader) endsCell(rest string) bool {
	between, _, _ := strings.Cut(rest, r.separator)
	return strings.TrimSpace(between) == ""
}
