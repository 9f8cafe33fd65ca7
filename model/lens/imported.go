package lens

import (
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// ImportPrefix begins the name under which each run of an import writes.
const ImportPrefix = "import-"

// IsImport reports whether the op is an import's.
func (s *Stamp) IsImport() bool { return strings.HasPrefix(s.Author, ImportPrefix) }

// Contents is [Translator.Document] for a record that the version need not show. It returns nil only if the record is missing.
func (t *Translator) Contents(version uint32, table schema.Slot, id string, r *Record, src Source) map[string]any {
	if !r.Exists() {
		return nil
	}
	doc, _ := t.document(t.shape(version, table), subject{id, r, src})
	return doc
}
