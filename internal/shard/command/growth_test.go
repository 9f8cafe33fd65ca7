package command

import (
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestEveryCommandCanGainAField(t *testing.T) {
	for _, c := range []Command{
		transactionOf(100), &Part{"crew", 1, 2, 3, "data"}, &Join{"crew", 2, 4}, &Catalog{"{}"}, &Epochs{7},
		&Batch{{[]byte("a"), []byte("b")}, {[]byte("c")}}, &HandOver{Closed, 9}, &Import{Backup: "id", Step: ImportEnd},
	} {
		longer := wire.AppendString(wire.AppendUint(c.Encode(), 1), "a later field")
		if got, err := Decode(longer); err != nil || !reflect.DeepEqual(got, c) {
			t.Errorf("%+v became %+v, %v", c, got, err)
		}
		if _, err := Decode(longer[:len(longer)-1]); err == nil {
			t.Errorf("%T was read with a field cut short", c)
		}
	}
}

// transactionOf returns what one run becomes: its writer's receipt, and an entry of the log.
func transactionOf(frameBytes int) *Transaction {
	return &Transaction{
		Space: "north:crew-12", Basis: Basis{52_000, 7, 1},
		Rows:    []Row{{Key: strings.Repeat("k", 20), Value: strings.Repeat("v", 60)}},
		Entries: []Entry{{Last: 900_000, End: 40_000_000, Loose: true, Frame: strings.Repeat("f", frameBytes), Note: "note"}},
	}
}

// BenchmarkEncodings writes and reads a transaction as we do, and as protobuf would at its best. See journal/growing-nodes.md.
func BenchmarkEncodings(b *testing.B) {
	for name, t := range map[string]*Transaction{"live": transactionOf(120), "backlog": transactionOf(20_000)} {
		measure := func(encoding string, encode func(*Transaction) []byte, decode func([]byte) Command) {
			b.Run(name+"/"+encoding, func(b *testing.B) {
				if got := decode(encode(t)); !reflect.DeepEqual(got, t) {
					b.Fatalf("got %+v", got)
				}
				for b.Loop() {
					decode(encode(t))
				}
				b.ReportMetric(float64(len(encode(t))), "bytes")
			})
		}
		measure("ours", (*Transaction).Encode, func(encoded []byte) Command { return must.Get(Decode(encoded)) })
		measure("protowire", encodeTagged, decodeTagged)
	}
}

func tagNumbers(b []byte, numbers ...uint64) []byte {
	for i, n := range numbers {
		if n != 0 {
			b = protowire.AppendVarint(protowire.AppendTag(b, protowire.Number(1+i), protowire.VarintType), n)
		}
	}
	return b
}

func tagText(b []byte, tag protowire.Number, s string) []byte {
	return protowire.AppendString(protowire.AppendTag(b, tag, protowire.BytesType), s)
}

// tagNested appends a message of some numbers and two strings, and copies the strings only once.
func tagNested(b []byte, tag protowire.Number, first, second string, numbers ...uint64) []byte {
	head := tagNumbers(make([]byte, 0, 40), numbers...)
	size := len(head) + 2 + protowire.SizeBytes(len(first)) + protowire.SizeBytes(len(second))
	b = protowire.AppendVarint(protowire.AppendTag(b, tag, protowire.BytesType), uint64(size))
	return tagText(tagText(append(b, head...), 4, first), 5, second)
}

func encodeTagged(t *Transaction) []byte {
	b := tagText(tagNumbers(make([]byte, 0, 170+len(t.Entries[0].Frame)), t.Revision, t.Catalog, t.Epochs), 4, t.Space)
	for _, row := range t.Rows {
		b = tagNested(b, 6, row.Key, row.Value, protowire.EncodeBool(row.Deleted))
	}
	for _, e := range t.Entries {
		b = tagNested(b, 7, e.Frame, e.Note, e.Last, e.End, protowire.EncodeBool(e.Loose))
	}
	return b
}

// readTagged returns a message's numbers and strings, and adds to t the rows and entries that it has.
func readTagged(b []byte, t *Transaction) (numbers [3]uint64, texts [2]string) {
	for len(b) > 0 {
		tag, kind, size := protowire.ConsumeTag(b)
		var field []byte
		if b = b[size:]; kind == protowire.VarintType {
			numbers[tag-1], size = protowire.ConsumeVarint(b)
		} else {
			field, size = protowire.ConsumeBytes(b)
		}
		switch b = b[size:]; tag {
		case 4, 5:
			texts[tag-4] = wire.Freeze(field)
		case 6:
			n, s := readTagged(field, nil)
			t.Rows = append(t.Rows, Row{s[0], s[1], n[0] != 0})
		case 7:
			n, s := readTagged(field, nil)
			t.Entries = append(t.Entries, Entry{n[0], n[1], n[2] != 0, s[0], s[1]})
		}
	}
	return numbers, texts
}

func decodeTagged(b []byte) Command {
	t := new(Transaction)
	n, s := readTagged(b, t)
	t.Space, t.Basis = s[0], Basis{n[0], n[1], n[2]}
	return t
}
