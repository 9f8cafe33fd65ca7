package routing_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

var hostileSeeds = flag.Uint64("hostile.seeds", 2, "how many seeds TestAnEditGetsOneVerdictWhateverItsOpsSay plays")

func oneOf[T any](dice *rand.Rand, all ...T) T { return all[dice.IntN(len(all))] }

// spoil changes one thing about an op, as a broken client might.
func spoil(dice *rand.Rand, op *lens.Op, version *schema.Version) {
	number := func() uint64 { return oneOf[uint64](dice, 0, 1, 2, 3, 40, value.MaxSafeInt) }
	cursor := func() lens.Cursor {
		return lens.Cursor{Epoch: oneOf(dice, op.Seen.Cursor.Epoch, number()), Position: number()}
	}
	key := func() lens.OpKey { return lens.OpKey{Writer: number(), Seq: number(), Index: uint32(dice.IntN(2))} }
	table := oneOf(dice, version.Tables...)
	slot := oneOf(dice, append(slices.Clone(table.Fields), schema.Field{Slot: lens.DeletedSlot}, schema.Field{Slot: table.Slot})...).Slot
	address := lens.Address{Key: lens.Key{Table: oneOf(dice, op.Table, table.Slot, 0), ID: oneOf(dice, "j", "k", "r", "s", "")}, Home: oneOf(dice, "", "", a, b, "z")}
	raw, _ := value.Encode(oneOf[any](dice, nil, "k", 5.0, true, map[string]any{"$id": "x"}, []any{map[string]any{"$id": "x"}}, []any{1.0}))
	switch dice.IntN(10) {
	case 0:
		op.Address = address
	case 1:
		op.Again = &lens.Again{Key: key(), First: cursor(), Former: []lens.Cursor{cursor()}, Rejected: oneOf[lens.Code](dice, "", "", lens.RuleUndecided, lens.Forbidden, "?")}
	case 2:
		op.Needs = key()
	case 3:
		op.Parents = append(op.Parents, lens.Parent{Slot: slot, Address: address, Needs: oneOf(dice, lens.OpKey{}, key())})
	case 4:
		op.Writes, op.Move = nil, &lens.ItemMove{Slot: slot, Item: "x", Value: raw, To: address, Order: []string{"x", "x"}}
	case 5:
		op.Writes, op.Settle = nil, &lens.Settlement{Lost: dice.IntN(2) == 0, In: address}
	case 6:
		op.Seen = lens.Sight{Cursor: cursor(), Except: []lens.Exception{{Slot: slot, NoCursor: dice.IntN(2) == 0}}}
	case 7:
		op.Create, op.WholeCopy, op.Program = dice.IntN(2) == 0, dice.IntN(2) == 0, dice.IntN(2) == 0
	case 8:
		op.Writes = append(op.Writes, lens.Write{Set: lens.Set{Slot: slot, Value: raw}})
	default:
		for i := range op.Writes {
			op.Writes[i].Base, op.Writes[i].Increment, op.Writes[i].Fill = value.MakeDiff(raw, op.Writes[i].Value), dice.IntN(4) == 0, dice.IntN(4) == 0
		}
	}
}

func TestAnEditGetsOneVerdictWhateverItsOpsSay(t *testing.T) {
	for seed := range *hostileSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			n, _ := withReading(t)
			dice, at := rand.New(rand.NewPCG(seed, 0)), a
			for step := range 200 {
				if to := oneOf(dice, a, b, c); step%25 == 24 && to != at {
					if _, err := n.Move(n.Context(), routing.Move{From: at, To: to, Record: n.key("j"), Seen: math.MaxUint32}, nil); err == nil {
						at = to
					}
				}
				d := n.tablet("mallory", at)
				e, id := d.next(), fmt.Sprint("new-", step)
				for range 1 + dice.IntN(2) {
					var op lens.NamedOp
					must.Do(t, json.Unmarshal([]byte(oneOf(dice, update("j", `"count": 3`), update("j", `"title": "`+id+`"`), create(id, `"parts": [{"sku": "a"}]`),
						newPhoto(id, "j"), named("create", "readings", id, `"job": "j"`), named("update", "readings", "r", `"note": "a"`))), &op))
					e.Ops = append(e.Ops, must.Get(lower.Resolve(n.Translator(), 1, []lens.NamedOp{op}))...)
				}
				for range 1 + dice.IntN(2) {
					spoil(dice, &e.Ops[dice.IntN(len(e.Ops))], n.Translator().Catalog().Version(1))
				}
				d.space = oneOf(dice, a, at)
				d.Runs = []routing.Run{d.run(e)}
				var verdicts [2]string
				for i := range verdicts {
					ctx, cancel := context.WithTimeout(n.Context(), 20*time.Second)
					outcomes, err := n.Submit(ctx, d.Submission)
					if cancel(); err != nil {
						t.Fatalf("step %d, sent to %s with the job in %s: %+v: %v", step, d.space, at, e.Ops, err)
					}
					verdicts[i] = codes(outcomes)
				}
				if verdicts[0] != verdicts[1] {
					t.Fatalf("step %d: %+v gets %v", step, e.Ops, verdicts)
				}
			}
			if ana := n.tablet("ana", at); n.field(at, "j", "id") == "j" {
				n.expect([]string{ana.push(ana.edit(update("j", `"title": "Pump"`))), n.field(at, "j", "title")}, []string{"ok", "Pump"})
			}
		})
	}
}
