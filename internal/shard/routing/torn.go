package routing

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/budget"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A traceQuestion asks which of some records have had an edit.
type traceQuestion struct {
	Space, Subject string
	Writer, Seq    uint64
	IsProgram      bool `json:",omitempty"`
	// Mark is [decide.Run.Mark].
	Mark uint64 `json:",omitempty"`
	// Addresses are as in a seatQuestion. Each has the key of the op that writes it.
	Addresses []byte
	Keys      []lens.OpKey
}

// A trace is what one record has of an edit. Applied is nil if it has nothing.
type trace struct {
	HasLeft bool
	Applied *wire.Verdict
	// Lately is where it has had the op in this epoch under another number, if it has.
	Lately *wire.Verdict `json:",omitempty"`
}

// readTraces looks for a receipt on each seat, which a guest leaves for ever. An edit that was decided in its own space has left none.
// But if that space has lost its receipt, the edit is recent, and so the record's history has the op. One that it has had only
// since the recovery shows no tear, as it may be the retry of a part.
var readTraces = query.Read[traceQuestion, []trace]{
	Name: "traces of an edit",
	Only: func(q traceQuestion) string { return q.Space },
	Run: func(r *space.Reader, q traceQuestion) ([]trace, error) {
		v, in, traces := r.Space(q.Space), wire.NewReader(string(q.Addresses)), make([]trace, len(q.Keys))
		for i, key := range q.Keys {
			a := seat.Rebase(wire.ReadAddress(&in), "", q.Space)
			traces[i].HasLeft = seat.Read(v, a.Key).Of(a.Home).Pointer != ""
			if receipt, found := seat.Next(v, a, q.Subject, q.Writer, q.Seq); found && receipt.Seq == q.Seq && receipt.Code == "" && !receipt.IsOfOther(q.Mark) {
				traces[i].Applied = &receipt.Verdict
			} else if at := v.Whole(a.Key).Applied(q.Subject, key, q.IsProgram); at.Position != 0 && at.Epoch != r.Epoch() {
				traces[i].Applied = &wire.Verdict{Seq: q.Seq, Count: 1, At: at, Space: q.Space}
			} else if at.Position != 0 {
				traces[i].Lately = &wire.Verdict{Seq: q.Seq, Count: 1, At: at, Space: q.Space}
			}
		}
		return traces, in.Err()
	},
}

// trace returns the trace of a run's one edit on each target.
func (k *carrier) trace(ctx context.Context, run *Run, found *finding, targets []decide.Target) ([]trace, error) {
	traces, bySpace := make([]trace, len(targets)), map[string][]int{}
	for i, t := range targets {
		bySpace[found.places[t.Address].Space] = append(bySpace[found.places[t.Address].Space], i)
	}
	for name, asked := range bySpace {
		q := traceQuestion{Space: name, Subject: k.Subject, Writer: run.Writer, Seq: run.Seq, IsProgram: len(run.Drafts) > 0, Mark: run.Mark(0)}
		for _, i := range asked {
			q.Addresses, q.Keys = wire.AppendAddress(&targets[i].Address, q.Addresses), append(q.Keys, targets[i].Key)
		}
		if err := k.Account.Pace(ctx, budget.Query+budget.Ops(len(asked))); err != nil {
			return nil, err
		}
		answers, err := AskAbout(ctx, k.Client, name, readTraces, q)
		if err != nil {
			return nil, err
		}
		for j, i := range asked {
			traces[i] = answers[j]
		}
	}
	return traces, nil
}

// complete makes whole an edit that a recovery may have torn (decide/torn.go), and returns its verdict. That is nil if no record has had it.
// Each part leaves receipts on its seats, so a carrier that stops half way loses nothing.
func (k *carrier) complete(ctx context.Context, run Run, found *finding, targets []decide.Target) (verdict *wire.Verdict, _ decide.Stop, _ error) {
	if len(targets) == 0 {
		return nil, decide.NotStopped, nil
	}
	traces, err := k.trace(ctx, &run, found, targets)
	if err != nil || slices.ContainsFunc(traces, func(t trace) bool { return t.HasLeft }) {
		return nil, decide.Moving, err
	}
	if found.apart && !slices.ContainsFunc(traces, func(t trace) bool { return t.Lately == nil }) { // so it is not parted
		return traces[0].Lately, decide.NotStopped, nil
	}
	// An op that writes several records is divided if it has been lost from only some, or they are now apart.
	isDivided, lost := map[int]bool{}, map[string][]decide.Target{}
	for i, t := range targets {
		if place := found.places[t.Address]; traces[i].Applied != nil {
			isDivided[t.Op], verdict = true, cmp.Or(verdict, traces[i].Applied)
		} else if place.Exists || len(run.Drafts) == 0 { // the new entries of a program's lists get other ids in each epoch
			lost[place.Space] = append(lost[place.Space], t)
			isDivided[t.Op] = isDivided[t.Op] || i > 0 && targets[i-1].Op == t.Op && found.places[targets[i-1].Address].Space != place.Space
		}
	}
	if verdict == nil {
		return nil, decide.NotStopped, nil
	}
	first := verdict.At
	for _, name := range slices.Sorted(maps.Keys(lost)) {
		// Neither an item's move nor a program's edit can be made again for one record alone.
		if slices.ContainsFunc(lost[name], func(t decide.Target) bool { return isDivided[t.Op] }) {
			return &wire.Verdict{Seq: run.Seq, Count: 1, Code: lens.Parted, Space: name, Reason: tornReason}, decide.NotStopped, nil
		}
		part, err := partOf(run, lost[name], first)
		if err != nil {
			return nil, decide.NotStopped, err
		}
		visit := decide.Visit{Space: name, Stay: found.places[lost[name][0].Address].Stay, Apart: found.apart, Allowed: found.allowed, IsPart: true}
		reply, err := k.send(ctx, name, []Run{part}, &visit)
		if err != nil || reply.Stop != decide.NotStopped {
			return nil, reply.Stop, err
		} else if verdict.Code == "" {
			verdict = &reply.Outcomes[0].Verdicts[0]
		}
	}
	return verdict, decide.NotStopped, nil
}

const tornReason = "the edit was applied, but an unsafe recovery has kept it on only some of its records: read them, and make the rest again"

// partOf returns a run of one edit with only the ops of some targets. They keep their keys, and undo nothing that came after first.
func partOf(run Run, targets []decide.Target, first lens.Cursor) (Run, error) {
	var whole, part wire.Edit
	if err := whole.Decode(new(wire.NewReader(run.Edits.Joined())).Text()); err != nil {
		return run, err
	}
	for _, t := range slices.CompactFunc(slices.Clone(targets), func(a, b decide.Target) bool { return a.Op == b.Op }) {
		op := whole.Ops[t.Op]
		op.Again = cmp.Or(op.Again, &lens.Again{Key: t.Key})
		op.Again.First = cmp.Or(op.Again.First, first)
		part.Ops = append(part.Ops, op)
	}
	part.Time = whole.Time
	run.Edits = wire.MakeEdits(wire.Freeze(part.Append(nil)))
	return run, nil
}
