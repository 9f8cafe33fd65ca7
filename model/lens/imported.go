package lens

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// In every release, each run of an import has written under the name ImportPrefix, followed by ImportDigits random digits of base 32.
const (
	ImportPrefix = "import-"
	ImportDigits = 12
)

// SayingPrefix begins the names of the runs since release 0.5, which leave every filled cell of a row in its record's ledger.
const SayingPrefix = ImportPrefix + "SAID"

// Said is the kind of a named op that only an upsert may send, behind its other ops. It changes nothing, and tells the record's
// ledger what a row has. For an array's item, its parent is the record to which the last row gave the item, if there was one.
const Said = "said"

// OutdatedUpsert is the reason for which an upsert's edit is rejected if it would rest on an outdated comparison.
const OutdatedUpsert = "another import has written to the record since this one read it"

// IsImport reports whether a writer is a run of an import. A program may well have a name that only begins like one.
func IsImport(writer string) bool {
	run, hasPrefix := strings.CutPrefix(writer, ImportPrefix)
	return hasPrefix && len(run) == ImportDigits && strings.Trim(run, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// IsImport reports whether the op is an import's.
func (s *Stamp) IsImport() bool { return IsImport(s.Author) }

// Contents is [Translator.Document] for a record that the version need not show. It returns nil only if the record is missing.
func (t *Translator) Contents(version uint32, table schema.Slot, id string, r *Record, src Source) map[string]any {
	if !r.Exists() {
		return nil
	}
	doc, _ := t.DocumentOf(t.Shape(version, table), Subject{id, r, src})
	return doc
}
