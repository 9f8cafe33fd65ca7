package wire

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// The fields of an op's details. Those about a write start with its index among the op's writes.
const (
	opHome tag = iota + 1
	opCursor
	opMine
	opException
	opNeeds
	opParent
	opMove
	opSettle
	opAgain
	opIncrement
	opFill
	opItems
	opThrough
	opConfirmed
	opRetyped
	opTie
	opTransfer
)

func appendOpDetails(b []byte, op *lens.Op, shared lens.Cursor) []byte {
	if b = appendTextField(b, opHome, op.Home); op.Seen.Cursor != shared {
		b = appendField(b, opCursor, &op.Seen.Cursor, AppendCursor)
	}
	b = appendFields(b, opMine, op.Seen.Mine, appendNumbered)
	if b = appendFields(b, opException, op.Seen.Except, appendException); !op.Needs.IsZero() {
		b = appendField(b, opNeeds, &op.Needs, AppendOpKey)
	}
	if b = appendFields(b, opParent, op.Parents, appendParent); op.Move != nil {
		b = appendField(b, opMove, op.Move, appendItemMove)
	}
	if op.Settle != nil {
		b = appendField(b, opSettle, op.Settle, appendSettlement)
	}
	if op.Again != nil {
		b = appendField(b, opAgain, op.Again, appendAgain)
	}
	for i := range op.Writes {
		if w := &op.Writes[i]; w.Increment || w.Fill || w.Items != nil {
			b = appendWriteDetails(b, w, uint64(i))
		}
	}
	if b = appendNumberField(b, opThrough, uint64(op.Through)); op.Confirmed != (lens.Cursor{}) {
		b = appendField(b, opConfirmed, &op.Confirmed, AppendCursor)
	}
	if b = appendFields(b, opTie, op.Ties, appendTie); op.Transfer != nil {
		b = appendField(b, opTransfer, op.Transfer, appendTransfer)
	}
	return append(b, op.Extra...)
}

func appendWriteDetails(b []byte, w *lens.Write, index uint64) []byte {
	if w.Increment {
		b = appendField(b, opIncrement, &index, appendNumber)
	}
	if w.Retyped {
		b = appendField(b, opRetyped, &index, appendNumber)
	} else if w.Fill {
		b = appendField(b, opFill, &index, appendNumber)
	}
	if w.Items != nil {
		b = appendField(b, opItems, w.Items, func(n *lens.ItemNotes, b []byte) []byte {
			b = AppendList(AppendList(AppendUint(b, index), n.Guessed, appendText), n.Returned, appendText)
			return AppendList(b, n.Presumed, appendText)
		})
	}
	return b
}

// readOpDetails completes an op whose writes have been read, and reports whether the details were sound.
func (e *Edit) readOpDetails(op *lens.Op, details string) bool {
	r, firstMine := &e.field, len(e.mine)
	*r = Reader{}
	op.Extra = readDetails(r, details, func(t tag, r *Reader) bool {
		switch t {
		case opHome:
			op.Home = r.Rest()
		case opCursor:
			op.Seen.Cursor = ReadCursor(r)
		case opMine:
			e.mine = append(e.mine, lens.Numbered{Writer: r.Uint(), Seq: r.Uint()})
			op.Seen.Mine = e.mine[firstMine:len(e.mine):len(e.mine)]
		case opException:
			op.Seen.Except = append(op.Seen.Except, readException(r))
		case opNeeds:
			op.Needs = ReadOpKey(r)
		case opParent:
			op.Parents = append(op.Parents, lens.Parent{Slot: readSlot(r), Address: ReadAddress(r), Needs: ReadOpKey(r)})
		case opMove:
			op.Move = readItemMove(r)
		case opSettle:
			op.Settle = &lens.Settlement{Conflict: ReadConflictID(r), Lost: r.Bool(), In: ReadAddress(r), Digest: ReadConflictDigest(r)}
		case opAgain:
			op.Again = &lens.Again{Key: ReadOpKey(r), First: ReadCursor(r), Former: readCursors(r), Rejected: lens.Code(r.Text())}
		case opIncrement, opFill, opRetyped, opItems:
			readWriteDetail(op.Writes, t, r)
		case opThrough:
			op.Through = readSlot(r)
		case opConfirmed:
			op.Confirmed = ReadCursor(r)
		case opTie:
			op.Ties = append(op.Ties, lens.Tie{Child: ReadAddress(r), Slot: readSlot(r), Parent: ReadAddress(r), At: ReadCursor(r)})
		case opTransfer:
			op.Transfer = &lens.Transfer{To: r.Text(), CutOff: r.Bool(), After: ReadList(r, readText)}
		default:
			return false
		}
		return true
	})
	return !r.failed
}

func readWriteDetail(writes []lens.Write, t tag, r *Reader) {
	switch i := r.Uint(); {
	case i >= uint64(len(writes)):
		r.Fail()
	case t == opIncrement:
		writes[i].Increment = true
	case t == opFill || t == opRetyped:
		writes[i].Fill, writes[i].Retyped = true, t == opRetyped
	default:
		writes[i].Items = &lens.ItemNotes{Guessed: ReadList(r, readText), Returned: ReadList(r, readText), Presumed: ReadList(r, readText)}
	}
}

func appendNumbered(n *lens.Numbered, b []byte) []byte {
	return AppendUint(AppendUint(b, n.Writer), n.Seq)
}

func appendException(x *lens.Exception, b []byte) []byte {
	b = AppendUint(AppendKey(b, x.Record), x.Slot)
	return AppendBool(AppendCursor(&x.Cursor, b), x.NoCursor)
}

func readException(r *Reader) lens.Exception {
	return lens.Exception{Record: ReadKey(r), Slot: readSlot(r), Cursor: ReadCursor(r), NoCursor: r.Bool()}
}

func appendParent(p *lens.Parent, b []byte) []byte {
	return AppendOpKey(&p.Needs, AppendAddress(&p.Address, AppendUint(b, p.Slot)))
}

func appendTie(t *lens.Tie, b []byte) []byte {
	return AppendCursor(&t.At, AppendAddress(&t.Parent, AppendUint(AppendAddress(&t.Child, b), t.Slot)))
}

func appendTransfer(t *lens.Transfer, b []byte) []byte {
	return AppendList(AppendBool(AppendString(b, t.To), t.CutOff), t.After, appendText)
}

func appendItemMove(m *lens.ItemMove, b []byte) []byte {
	b = append(AppendString(AppendUint(b, m.Slot), m.Item), m.Value...)
	return AppendBool(AppendList(AppendOpKey(&m.ToNeeds, AppendAddress(&m.To, b)), m.Order, appendText), m.Presumed)
}

func readItemMove(r *Reader) *lens.ItemMove {
	return &lens.ItemMove{Slot: readSlot(r), Item: r.Text(), Value: r.Value(), To: ReadAddress(r), ToNeeds: ReadOpKey(r), Order: ReadList(r, readText), Presumed: r.Bool()}
}

func appendSettlement(s *lens.Settlement, b []byte) []byte {
	return AppendUint(AppendAddress(&s.In, AppendBool(AppendConflictID(&s.Conflict, b), s.Lost)), s.Digest)
}

func appendAgain(a *lens.Again, b []byte) []byte {
	return AppendString(AppendList(AppendCursor(&a.First, AppendOpKey(&a.Key, b)), a.Former, AppendCursor), a.Rejected)
}
