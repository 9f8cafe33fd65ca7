package gateway

import "github.com/shapeshift-sync/shapeshift/next/model/wire"

// erased answers a device that asks which of some records have been erased. A node has no way to erase a record, so none has been.
func (c *conn) erased(frame *wire.Erased) error {
	if len(frame.Records) > wire.MaxErasedRecords {
		return malformed("a device may ask about %d records at a time", wire.MaxErasedRecords)
	}
	answer := encode(&wire.Erased{ID: frame.ID, Space: frame.Space})
	c.locked(func() { c.enqueue(answer) })
	return nil
}
