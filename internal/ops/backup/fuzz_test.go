package backup

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"hash/crc32"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// FuzzFiles reads any bytes as a part, and as a manifest, whose checksum it makes right.
func FuzzFiles(f *testing.F) {
	catalog, err := migration.Catalog("../../../examples/fernhollow/migrations/001-initial.yaml")
	if err != nil {
		f.Fatal(err)
	}
	manifest, _ := json.Marshal(Manifest{Format: model.BackupFormat, Parts: []Part{{1, "00"}}, Catalog: catalog.Entries()})
	stream := append(wire.AppendString(wire.AppendString(nil, "\x00\x00\x00\x00A\x00\x00\x00\x00\x00row"), "\x01"), 0)
	stream = binary.BigEndian.AppendUint32(stream, crc32.Checksum(stream, crc32.MakeTable(crc32.Castagnoli)))
	packer, _ := zstd.NewWriter(nil)
	part := packer.EncodeAll(stream, nil)
	if _, err := inspect(bytes.NewReader(part), func(command.Item) {}); err != nil {
		f.Fatalf("a sound part cannot be read: %v", err)
	}
	f.Add(manifest)
	f.Add(part)
	f.Fuzz(func(t *testing.T, data []byte) {
		if part, err := inspect(bytes.NewReader(data), func(command.Item) {}); err == nil && part.SHA256 != checksum(data) {
			t.Fatal("a part's checksum does not cover all of it")
		}
		_ = new(Backup).decode([]byte(`{"sha256":"` + checksum(data) + `","manifest":` + string(data) + `}`))
	})
}
