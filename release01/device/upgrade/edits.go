package upgrade

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// An Edit is one of the device's own. It keeps its launch as its writer, and its number, so the server knows it if it has decided
// it already. Each op keeps its index too, by which the server knows its retries.
type Edit struct {
	pending.Edit
	// ID is its place among the device's edits.
	ID                uint64
	User, Fingerprint string
	Aside             bool
	// InCopy says that the device's copy holds whatever effect it had.
	InCopy bool
}

// An entry is a stored edit.
type entry struct {
	Space, User, Fingerprint string
	Launch, Seq              uint64
	Version                  uint32
	Body                     []byte
	Verdict                  *struct{ Code, Reason string }
	// Parts are the records whose ops were rejected, if the others were applied.
	Parts []oldwire.RejectedPart
	// Through is a position at or before which it was applied.
	Through uint64
	// Logged says that the copy holds it, and InFormer that one from before a restore does.
	Logged, InFormer bool
	// Outdated says that its cursor is of a history that has been lost.
	Outdated, Aside bool
	// Gone are its records that have left its space.
	Gone []oldwire.Key

	body oldwire.Edit
}

func (r *reader) edits() error {
	queues := map[string]*queue{}
	return r.each("edit", func(number string, data []byte) error {
		var old entry
		id, err := strconv.ParseUint(number, 16, 64)
		if err = cmp.Or(err, json.Unmarshal(data, &old)); err != nil {
			return err
		}
		converter, err := r.converterFor(&old)
		if err = cmp.Or(err, old.body.Decode(string(old.Body))); err != nil {
			return err
		}
		e := &Edit{
			Edit: pending.Edit{Space: old.Space, Writer: old.Launch, Seq: old.Seq, Version: old.Version, Time: old.body.Time},
			ID:   id, User: old.User, Fingerprint: old.Fingerprint, Aside: old.Aside,
			InCopy: old.Logged || old.InFormer && r.Spaces[old.Space] != nil && r.Spaces[old.Space].Former != nil,
		}
		if v := old.Verdict; v != nil && v.Code == "" {
			e.Verdict = &wire.Verdict{At: lens.Cursor{Epoch: r.Epoch, Position: old.Through}}
		} else if v != nil {
			e.Verdict, e.InCopy = &wire.Verdict{Code: lens.Code(v.Code), Reason: v.Reason}, false
		}
		if queues[old.User] == nil {
			queues[old.User] = r.newQueue()
		}
		isShown := converter == &r.Converter && !e.Aside && !e.InCopy && (e.Verdict == nil || e.Verdict.Code == "")
		if e.Ops = queues[old.User].convert(converter, &old, isShown); old.Parts != nil {
			e.Ops = slices.DeleteFunc(slices.Concat(e.Retry()...), func(op lens.Op) bool {
				return !slices.ContainsFunc(old.Parts, func(p oldwire.RejectedPart) bool { return cells.KeyOf(p.Table, p.ID) == op.Key })
			})
		}
		r.Edits = append(r.Edits, e)
		return nil
	})
}

// converterFor returns one that knows an edit's slots. That of a test build may have other ones than the app has under its number.
func (r *reader) converterFor(old *entry) (*cells.Converter, error) {
	if v := r.Old.Catalog().Version(old.Version); v != nil && v.Fingerprint == old.Fingerprint {
		return &r.Converter, nil
	}
	var bundle oldschema.Bundle
	if err := json.Unmarshal(r.stored[fmt.Sprintf("bundle/%08x.%s", old.Version, old.Fingerprint)], &bundle); err != nil {
		return nil, fmt.Errorf("the bundle of its version: %w", err)
	}
	c, err := converterOf(oldschema.NewCatalog().WithBundle(bundle), r.Epoch)
	return &c, err
}

// retried returns the first edit that had an op with a ticket. That is the sum of its launch and its number. The ticket of a launch
// which the device no longer knows stands for itself, with a number that no edit has.
func retried(old *entry, op *oldlens.Op) lens.OpKey {
	const ticketSpan, seqSpan = 1 << 52, 1 << 32
	ticket := op.Repeats()
	for _, known := range append(slices.Collect(op.Follows.All), oldlens.Followed{Launch: old.Launch}) {
		if seq := (ticket - known.Launch) % ticketSpan; known.Launch != 0 && seq != 0 && seq < seqSpan {
			return lens.OpKey{Writer: known.Launch, Seq: seq}
		}
	}
	return lens.OpKey{Writer: ticket, Seq: seqSpan}
}
