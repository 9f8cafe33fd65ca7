package space

import "github.com/shapeshift-sync/shapeshift/release01/wire"

// rowCacheBytes is about how much one shard keeps in its [rows] between calls of Apply.
const rowCacheBytes = 1 << 20

// rows holds the small rows that Apply both reads and writes, which it could not otherwise read back
// until its batch is committed. Most are the ledgers of spaces, the standings of subjects and the excerpts of records.
type rows struct {
	values textTable   // "" for a row that does not exist
	reader wire.Reader // scratch
}

// recall decodes a row as Apply has last written it, if there is one.
func (m *machine) recall(k key, read func(*wire.Reader)) error {
	stored, ok := m.rows.values.get(k.hash())
	if !ok {
		store := state{machine: m}
		if stored, _ = store.get(k); store.err != nil {
			return store.err
		}
		m.rows.values.set(k.hash(), stored)
	}
	if stored == "" {
		return nil
	}
	return decodeWith(&m.rows.reader, stored, read)
}

// remember writes a row, unless it is unchanged.
func (m *machine) remember(k key, value []byte) {
	if old, ok := m.rows.values.get(k.hash()); ok && old == string(value) {
		return
	}
	m.set(k, value)
	m.rows.values.set(k.hash(), wire.Freeze(value))
}

// forget deletes a row.
func (m *machine) forget(k key) {
	m.delete(k)
	m.rows.values.set(k.hash(), "")
}

// trim may be called only when all the rows have been committed.
func (r *rows) trim() {
	const overhead = 40
	if r.values.used+overhead*r.values.places.count > rowCacheBytes {
		*r = rows{}
	}
}
