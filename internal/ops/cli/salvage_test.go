package cli

import (
	"regexp"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/shardtest"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/lower"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestSalvagePrintsEachEditInItsWritersWords(t *testing.T) {
	catalog := must.Get(migration.Catalog("../../../examples/fernhollow/migrations"))
	translator := must.Get(lens.New(catalog))
	body := func(verb, id string) string {
		op := lens.NamedOp{Op: verb, Collection: "inspections", ID: id, Set: map[string]any{"title": "Pump"}}
		return string((&wire.Edit{Ops: must.Get(lower.Resolve(translator, 1, []lens.NamedOp{op}))}).Append(nil))
	}
	shard := shardtest.New(t, catalog, shardtest.Config{Replicas: 1})
	decide.New(decide.Config{Leader: shard.Leader})
	var proposed []byte
	shard.Intercept = func(proposal []byte) ([]byte, error) {
		proposed = proposal
		return shard.Propose(proposal)
	}
	request := decide.Request{Caller: decide.Caller{Subject: "ana", Author: "tablet"}, AppVersion: 1, Runs: []decide.Run{{Run: wire.Run{
		Space: "north:crew-12", Writer: 7, Seq: 4, Version: 1, Fingerprint: catalog.Version(1).Fingerprint,
		Edits: wire.MakeEdits("", body("create", "pump-7"), body("update", "pump-8")).Pack(),
	}}}}
	must.Get(shard.Leader.Call(t.Context(), shardtest.ID, decide.Method, request.Encode()))
	join, parts := command.GroupOf([]*command.Transaction{must.Get(command.Decode(proposed)).(*command.Transaction)}, 64, func() uint64 { return 1 })
	inParts := append(parts, join...)

	const sender = `{"space":"north:crew-12","version":1,"subject":"ana","author":"tablet","launch":7,`
	const want = sender + `"seq":5,"ops":[{"op":"create","collection":"inspections","id":"pump-7","set":{"title":"Pump"}}]}` + "\n" +
		sender + `"seq":6,"rejected":"record_missing","ops":[{"op":"update","collection":"inspections","id":"pump-8","set":{"title":"Pump"}}]}` + "\n"
	for name, commands := range map[string][][]byte{
		"whole":    {must.Get(command.CatalogEntry(catalog.Entries()[0])), proposed},
		"in parts": inParts,
		"batched":  {(&command.Batch{{new(command.Transaction).Encode()}, {proposed}}).Encode()},
		"damaged":  {inParts[len(inParts)-1], proposed},
	} {
		var content []byte
		for _, c := range commands {
			content = wire.AppendString(content, string(c))
		}
		var out strings.Builder
		err := salvage(&out, translator, content)
		if regexp.MustCompile(`"time":"2[^"]+",`).ReplaceAllString(out.String(), "") != want || (err != nil) != (name == "damaged") {
			t.Errorf("%s: it printed %s, and ended with %v", name, out.String(), err)
		}
	}
}
