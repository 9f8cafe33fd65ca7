package client_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/shapeshift-sync/shapeshift/client"
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/internal/must"
)

func TestADeviceWithAPartOpensTheFilesOfItsOwnJobsAlone(t *testing.T) {
	t.Parallel()
	d := depotWith(t, "{version: 1, scopes: [{collection: jobs, match: [{record: tech, token: auth.sub}]}]}")
	office, all := d.user("office", crewA)
	refs, contents := map[string]string{}, map[string][]byte{"ana": photo(1, 300_000), "bo": photo(2, 1000)}
	for tech, content := range contents {
		refs[tech] = must.Get(office.AddFile(bytes.NewReader(content), "image/jpeg"))
		must.Get(all.Create(jobs, tech, fields{"tech": tech, "recall": refs[tech]}))
	}
	d.syncsOnce(office)
	ana, hers := d.open(d.configFor(auth.Grant{Subject: "ana", WritePart: []string{crewA}}, client.NewMemory(), crewA))
	d.sync(ana)
	d.hasFile(hers, refs["ana"], contents["ana"])
	if _, err := hers.OpenFile(d.ctx, refs["bo"]); !errors.Is(err, client.ErrNotArrived) {
		t.Errorf("a colleague's file gives %v", err)
	}
}
