package importer

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// sampleRows is how many rows are read to find the separator and the header.
const sampleRows = 50

// A Table says how a file of cells is laid out. What it leaves out is found from the file.
type Table struct {
	Separator  string
	HeaderLine int
	// BareTabs says that in a file with tabs a quote is an ordinary character. Some programs quote such files as they do CSV,
	// so a cell that could be read both ways is then bad.
	BareTabs bool
	// KeepHeaders takes a row that looks like a different header for a record.
	KeepHeaders bool
}

// A layout is one way to read a file, and how well it fits.
type layout struct {
	separator string
	header    tableRow
	titles    []tableRow
	below     []tableRow
	// named is how many headings are expected ones, and even how many rows have as many cells as the header.
	named, even int
}

// separatorLine is the first line with which a file can tell a spreadsheet its separator.
var separatorLine = regexp.MustCompile(`(?i)^"?sep=(.)"?$`)

// underline matches the dashes that database clients print below each heading, once commas join them.
var underline = regexp.MustCompile(`^-+(,-+)+$|^--+$`)

func (t Table) reader(file *File, separator string) *cellReader {
	r := &cellReader{lineReader: file.lines(), separator: separator, bare: t.BareTabs && separator == "\t"}
	for line, ok := r.next(); ok; line, ok = r.next() {
		if line.number >= t.HeaderLine && !separatorLine.MatchString(line.text) {
			r.again = []fileLine{line}
			break
		}
	}
	return r
}

// try takes for the header the first row that has the most expected headings. If none has any, it takes the
// first that is over half as wide as the middle row, which a title is not.
func (t Table) try(file *File, separator string, isColumn func(string) bool) (layout, error) {
	in, l := t.reader(file, separator), layout{separator: separator}
	var rows []tableRow
	var widths []int
	for row, ok := in.nextRow(); ok && len(rows) < sampleRows; row, ok = in.nextRow() {
		rows, widths = append(rows, row), append(widths, row.width())
	}
	if in.err != nil || len(rows) == 0 {
		return l, cmp.Or(in.err, errors.New("the file has no line that names the columns"))
	}
	slices.Sort(widths)
	at := max(0, slices.IndexFunc(rows, func(row tableRow) bool { return 2*row.width() > widths[len(widths)/2] }))
	candidates := rows
	if t.HeaderLine > 0 {
		at, candidates = 0, rows[:1]
	}
	for i, row := range candidates {
		named := map[string]bool{}
		for _, text := range row.cells {
			if isColumn != nil && isColumn(strings.TrimSpace(text)) {
				named[text] = true
			}
		}
		if len(named) > l.named {
			at, l.named = i, len(named)
		}
	}
	l.titles, l.header, l.below = rows[:at], rows[at], rows[at+1:]
	for _, row := range rows[at:] {
		if len(l.header.cells) > 1 && len(row.cells) >= len(l.header.cells) && row.width() <= len(l.header.cells) {
			l.even++
		}
	}
	return l, nil
}

func (t Table) findLayout(file *File, isColumn func(string) bool) (layout, error) {
	separators := []string{",", ";", "\t", "|"}
	if t.BareTabs {
		separators = []string{"\t", ",", ";", "|"}
	}
	if first, _ := file.lines().next(); t.Separator != "" {
		separators = []string{t.Separator}
	} else if told := separatorLine.FindStringSubmatch(first.text); told != nil {
		separators = told[1:]
	}
	var all []layout
	for _, separator := range separators {
		l, err := t.try(file, separator, isColumn)
		if err != nil {
			return l, err
		}
		all = append(all, l)
	}
	better := func(a, b layout) int { return cmp.Or(b.named-a.named, b.even-a.even) }
	slices.SortStableFunc(all, better)
	best := all[0]
	if len(all) > 1 && better(best, all[1]) == 0 && best.even > 0 {
		return best, fmt.Errorf("the separator may be %q or %q: give --separator", best.separator, all[1].separator)
	} else if best.header.err != nil {
		return best, fmt.Errorf("line %d, the header: %w", best.header.line, best.header.err)
	}
	for _, title := range best.titles {
		if title.width() >= best.header.width() {
			return best, fmt.Errorf("line %d looks like the header, but line %d, above it, may be a row: give --header-line",
				best.header.line, title.line)
		}
	}
	return best, nil
}

// columns are as many as the header has, or more if every row ends in more separators.
func (l layout) columns() (columns []Column) {
	header := l.header.cells
	if len(l.below) > 0 && !slices.ContainsFunc(l.below, func(row tableRow) bool {
		return row.width() > len(header) || len(row.cells) != len(l.below[0].cells)
	}) {
		header = append(slices.Clone(header), make([]string, max(0, len(l.below[0].cells)-len(header)))...)
	}
	for i, name := range header {
		name = strings.TrimSpace(name)
		columns = append(columns, Column{Name: cmp.Or(name, fmt.Sprint("#", i+1)), unheaded: name == ""})
	}
	return columns
}

// Rows reads a file that has a header. An empty cell is left out of its row.
func (t Table) Rows(file *File) Source {
	return Source{hasCells: true, read: func(isColumn func(string) bool, yield func(Row) bool) error {
		l, err := t.findLayout(file, isColumn)
		if err != nil {
			return err
		}
		in, columns := t.reader(file, l.separator), l.columns()
		in.padded = slices.ContainsFunc(l.header.cells, func(text string) bool { return text != strings.Trim(text, " ") })
		in.width = len(l.header.cells)
		isHeading := func(text, heading string) bool { return fold(text) == fold(heading) }
		headings := map[string]bool{}
		for _, text := range l.header.cells {
			headings[fold(text)] = fold(text) != ""
		}
		for found, ok := in.nextRow(); ok; found, ok = in.nextRow() {
			// Files that were joined repeat their header.
			if found.line <= l.header.line || len(columns) > 1 && slices.EqualFunc(found.cells, l.header.cells, isHeading) {
				continue
			} else if !t.KeepHeaders && found.isHeader(headings, isColumn) {
				return fmt.Errorf("line %d looks like a header with other columns than line %d, or in another order: import each part by itself, or give --keep-totals if it is a record",
					found.line, l.header.line)
			}
			if len(l.below) > 0 && found.line == l.below[0].line && underline.MatchString(strings.Join(found.cells, ",")) {
				continue
			}
			row := rowOf(columns, found)
			row.isBare = in.bare
			if row.Progress, row.titles, row.commaIsCommon = in.progress(), len(l.titles), l.separator != ","; !yield(row) {
				break
			}
		}
		return in.err
	}}
}

// isHeader reports whether a row repeats one of a file's folded headings, and its cells name different columns.
// Most of them will do, if they include the id's or are as many as the file has.
func (r tableRow) isHeader(headings map[string]bool, isColumn func(string) bool) bool {
	if !slices.ContainsFunc(r.cells, func(text string) bool { return headings[fold(text)] }) {
		return false
	}
	named := map[string]bool{}
	for _, text := range r.cells {
		if headings[fold(text)] || isColumn != nil && isColumn(strings.TrimSpace(text)) {
			named[fold(text)] = true
		}
	}
	return len(named) > 1 && (len(named) >= min(r.width(), len(headings)) || named["id"] && 2*len(named) > r.width())
}

func rowOf(columns []Column, found tableRow) Row {
	row := Row{Line: found.line, Columns: columns, Values: map[string]any{}, Err: found.err, isApart: found.isApart}
	headed := len(columns)
	for headed > 0 && columns[headed-1].unheaded {
		headed--
	}
	if row.Err == nil && (len(found.cells) < headed || len(found.cells) > len(columns)) {
		row.Err = fmt.Errorf("it has %d cells, and the header has %d", len(found.cells), len(columns))
	}
	for i := 0; i < len(found.cells) && row.Err == nil; i++ {
		if found.cells[i] != "" {
			row.Values[columns[i].Name] = cell(found.cells[i])
		}
	}
	return row
}
