package erasure

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// condemnFormer condemns the files that some newly erased fields named in values which have since expired.
func (s *site) condemnFormer(fields schema.Erasing, doom files.Doom) error {
	var former []erase.FormerFile
	err := s.read(func(v *space.View) {
		catalog := v.Translator().Catalog()
		for f := range erase.FormerFiles(v, lens.Address{}) {
			if slices.ContainsFunc(fields.Slots, func(erased schema.Slot) bool { return mayHaveNamed(catalog, erased, fields.Inside, &f) }) {
				former = append(former, erase.FormerFile{Hash: strings.Clone(f.Hash), Sender: strings.Clone(f.Sender)})
			}
		}
	})
	for some := range slices.Chunk(former, erase.EntryEffects) {
		if err != nil {
			break
		}
		err = s.do(func(tx *lead.Tx) {
			for _, f := range some {
				files.Doom{Sender: f.Sender, IsNew: doom.IsNew}.Put(tx, files.Mentions{f.Hash: false})
			}
		})
	}
	return err
}

// mayHaveNamed goes by the type of an erased field where the note cannot tell: if it has no slots, or if the field is one of an array's items.
func mayHaveNamed(catalog *schema.Catalog, erased schema.Slot, inside []schema.ItemField, f *erase.FormerFile) bool {
	if erased == f.Table {
		return slices.ContainsFunc(inside, func(field schema.ItemField) bool {
			return (len(f.Slots) == 0 || slices.Contains(f.Slots, field.Slot)) && hasFilesAt(catalog, f.Table, field)
		})
	}
	return slices.Contains(f.Slots, erased) || len(f.Slots) == 0 && hasFilesAt(catalog, f.Table, schema.ItemField{Slot: erased})
}

func hasFilesAt(catalog *schema.Catalog, table schema.Slot, field schema.ItemField) bool {
	slot := catalog.Slot(field.Slot)
	return slot != nil && slot.Table == table && hasFiles(slot.Type, field.Path)
}

// hasFiles reports whether a type has files at or below a path.
func hasFiles(t schema.Type, path []string) bool {
	rest := path[min(1, len(path)):]
	for name, field := range t.Fields {
		if (len(path) == 0 || name == path[0]) && hasFiles(field, rest) {
			return true
		}
	}
	return t.Kind == schema.File || t.Of != nil && hasFiles(*t.Of, rest)
}
