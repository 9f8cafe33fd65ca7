package main

import (
	"fmt"
	"io"
	"os"
	"strings"
)

// A style is the parameter of an ANSI escape sequence.
type style string

const (
	bold   style = "1"
	faint  style = "2"
	red    style = "31"
	green  style = "32"
	yellow style = "33"
	cyan   style = "36"
)

const (
	labelColumns = 10
	fieldColumns = 68 // beside the label, so that a line fits in 84
)

// A narrator lays out the story: prose, and lines with a label in the margin.
type narrator struct {
	out      io.Writer
	colour   bool
	chapters int
}

// newNarrator uses colour on a terminal, unless NO_COLOR is set.
func newNarrator(out *os.File) *narrator {
	info, err := out.Stat()
	terminal := err == nil && info.Mode()&os.ModeCharDevice != 0
	return &narrator{out: out, colour: terminal && os.Getenv("NO_COLOR") == ""}
}

func (n *narrator) paint(s style, text string) string {
	if !n.colour {
		return text
	}
	return "\x1b[" + string(s) + "m" + text + "\x1b[0m"
}

func (n *narrator) title(title, subtitle string) {
	fmt.Fprintf(n.out, "\n%s\n   %s\n", n.paint(bold, title), subtitle)
}

func (n *narrator) chapter(title string) {
	n.chapters++
	fmt.Fprintf(n.out, "\n%s\n", n.paint(bold, fmt.Sprintf("%d. %s", n.chapters, title)))
}

func (n *narrator) say(format string, args ...any) {
	fmt.Fprintf(n.out, "   %s\n", fmt.Sprintf(format, args...))
}

// pause says something after an empty line.
func (n *narrator) pause(text string) {
	fmt.Fprintf(n.out, "\n   %s\n", text)
}

func (n *narrator) command(command string) {
	n.say("    %s", n.paint(cyan, command))
}

func (n *narrator) event(s style, label, format string, args ...any) {
	margin := n.paint(s, fmt.Sprintf("%-*s", labelColumns, label))
	n.say("%s %s", margin, fmt.Sprintf(format, args...))
}

type field struct{ name, value string }

// fields prints as many to a line as fit.
func (n *narrator) fields(s style, label string, fields []field) {
	const gap = "  "
	var line []string
	columns := 0
	for _, f := range fields {
		width := len(f.name) + 1 + len(f.value) + len(gap)
		if columns+width > fieldColumns {
			n.event(s, label, "%s", strings.Join(line, gap))
			label, line, columns = "", nil, 0
		}
		line = append(line, n.paint(faint, f.name)+" "+f.value)
		columns += width
	}
	n.event(s, label, "%s", strings.Join(line, gap))
}
