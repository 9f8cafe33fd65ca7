package client

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func TestADowngradeShowsEditsOfAVersionThatTheServerHasNotSent(t *testing.T) {
	storage := NewMemory()
	site := fields{"street": "1 High St", "city": "York", "postcode": "YO1"}
	create(t, offline(t, storage, bundle(t, 5)).Space(here), fields{"title": "Valve", "site": site})

	older := offline(t, storage, bundle(t, 1))
	if record, _ := older.Space(here).Get("inspections", "i1"); record["address"] != "1 High St, York, YO1" {
		t.Errorf("version 1 shows %v", record)
	}
	if ops := older.Pending()[0].Ops(); ops[0].Set["title"] != "Valve" {
		t.Errorf("the pending edit is %v", ops)
	}
}

// draft returns a sixth version that adds a field. Any two give the same slot to theirs.
func draft(t *testing.T, field string) schema.Bundle {
	path := filepath.Join(t.TempDir(), "006-draft.yaml")
	text := "version: 6\nsteps:\n  - add: inspections." + field + "\n    type: string\n"
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return bundle(t, 6, path)
}

func TestAnEditOfAnotherDraftIsNeitherShownNorMisnamed(t *testing.T) {
	storage := NewMemory()
	create(t, offline(t, storage, draft(t, "colour")).Space(here), fields{"title": "Valve", "colour": "red"})

	other := offline(t, storage, draft(t, "owner"))
	if record, _ := other.Space(here).Get("inspections", "i1"); record != nil {
		t.Errorf("the other draft shows %v", record)
	}
	if ops := other.Pending()[0].Ops(); ops[0].Set["colour"] != "red" {
		t.Errorf("the pending edit is %v", ops)
	}
}

func TestTheServersCellsOfAnotherDraftAreNotShown(t *testing.T) {
	storage := NewMemory()
	published := draft(t, "colour")
	c := offline(t, storage, published, here)
	publish(t, c, published)
	create(t, c.Space(here), fields{"title": "Valve", "colour": "red"})
	echo(t, c, c.Pending()[0])

	record, _ := offline(t, storage, draft(t, "owner")).Space(here).Get("inspections", "i1")
	if record["title"] != "Valve" || record["owner"] != nil {
		t.Errorf("the other draft shows %v", record)
	}
}

// publish sends a device the catalog of a bundle.
func publish(t *testing.T, c *Client, published schema.Bundle) {
	for _, v := range published.Versions {
		entry, err := json.Marshal(schema.Entry{Revision: uint64(v.Number), Kind: "publish", Number: v.Number, Version: v})
		if err = errors.Join(err, (*device)(c).Catalog(string(entry))); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAfterARestoreOldRecordsAreReadThroughTheFormerCatalog(t *testing.T) {
	// The record is another app's, so only the catalog knows its version.
	newer := offline(t, NewMemory(), draft(t, "colour"), here)
	site := fields{"street": "1 High St", "city": "York", "postcode": "YO1"}
	create(t, newer.Space(here), fields{"title": "Valve", "site": site, "colour": "red"})
	storage := NewMemory()
	c := offline(t, storage, bundle(t, 1), here)
	publish(t, c, draft(t, "colour"))
	edits := wire.MakeEdits(string(newer.Pending()[0].body))
	change := wire.Change{Space: here, Position: 1, Revision: 6, Author: "office", Writer: 1, Seq: 1, Version: 6, Edits: edits}
	if err := errors.Join((*device)(c).Change(&change), (*device)(c).Restored(firstEpoch+1)); err != nil {
		t.Fatal(err)
	}
	if record, _ := offline(t, storage, bundle(t, 1)).Space(here).Get("inspections", "i1"); record["address"] != "1 High St, York, YO1" {
		t.Errorf("version 1 shows %v", record)
	}
	record, _ := offline(t, storage, draft(t, "owner")).Space(here).Get("inspections", "i1")
	if record["title"] != "Valve" || record["owner"] != nil {
		t.Errorf("the version that took the lost one's number shows %v", record)
	}
}
