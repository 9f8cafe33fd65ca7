package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// A progressBar redraws one line of a terminal. To a log it writes a line for each tenth.
type progressBar struct {
	out    io.Writer
	drawn  bool
	tenths int
}

func (b *progressBar) show(part float64, records uint64) {
	const width = 30
	part = min(part, 1)
	done := int(part * width)
	line := fmt.Sprintf("[%s%s] %3.0f%%  %s", strings.Repeat("#", done), strings.Repeat(".", width-done),
		100*part, plural(records, "record"))
	if isTerminal(b.out) {
		fmt.Fprint(b.out, "\r", line)
		b.drawn = true
	} else if tenths := int(10 * part); tenths > b.tenths {
		fmt.Fprintln(b.out, line)
		b.tenths = tenths
	}
}

func (b *progressBar) end() {
	if b.drawn {
		fmt.Fprint(b.out, "\r\x1b[K")
	}
	b.drawn = false
}

func isTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
