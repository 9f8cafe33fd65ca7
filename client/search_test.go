package client_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/client/query"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestASearchFindsWhatItsGuideSays(t *testing.T) {
	t.Parallel()
	w := worldOf(t, `{create: jobs, fields: {title: string, number: int, due: timestamp, parts: {type: array, of: {name: string}}}}`)
	c, s := w.open(w.config(1, client.NewMemory()))
	for i, title := range []string{"Pressure relief valve", "Café Müller, Straße, Łódź", "PV-104, O'Brien", "PV 204, 2.5bar, 230V/50Hz", "1.5 bar", "检查主阀门"} {
		must.Get(s.Create(jobs, fmt.Sprint(i), fields{"title": title, "number": 7000 + i}))
	}
	must.Get(s.Update(jobs, "0", fields{"parts": []any{fields{"name": "Gasket"}}, "due": "1999-01-01T00:00:00Z"}))
	for _, state := range []string{"pending", "synced"} {
		for text, want := range map[string]string{
			"val pres": "0", "alve": "", "gasket relief": "0", "1999": "", "7001": "",
			"cafe muller": "1", "STRASSE": "1", "lodz": "1", "mueller": "",
			"pv104": "2", "pv 104": "2", "104": "2", "obrien": "2", "brien": "2",
			"pv-204": "3", "2.5 bar": "3", "230 v": "3", "1.5": "4", "1,5": "4", "15": "", "阀门": "5", "pv": "23", " ? ": "012345",
		} {
			got := ""
			for _, r := range must.Get(s.Find(jobs, query.Query{Search: text})) {
				got += r.ID()
			}
			if got != want {
				t.Errorf("%s, %q finds %q, want %q", state, text, got, want)
			}
		}
		w.sync(c)
	}
	byNumber := query.Query{Search: "700", SearchIn: []string{"number", "id"}, OrderBy: []string{"-number"}, Limit: 2}
	if ids := idsOf(must.Get(s.Find(jobs, byNumber))); !slices.Equal(ids, []string{"5", "4"}) {
		t.Errorf("by number it finds %v", ids)
	}
	if _, err := s.Find(jobs, query.Query{Search: "1999", SearchIn: []string{"due"}}); err == nil {
		t.Error("a timestamp was searched")
	}
}
