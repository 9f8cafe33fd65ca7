// Package array resolves writes to arrays of objects, item by item. It is pure, and knows nothing of records or logs.
//
// The slots that hold the same items under the same hidden ids are a [Family]. A write is cut by id, its changes are made in
// its author's form of the present value, and the reader's own lenses carry them to the other forms. A [Book] remembers who
// wrote each field of each item, so that whoever loses something unseen is told. It also keeps the items that have been removed.
//
// A write takes these stages: [resolution.identify] gives its items the ids that the record has for them, [resolution.holder] makes its
// changes in the author's form, [resolution.commit] carries them to the other forms and ends the claims that they replace,
// [resolution.report] turns the losses into conflicts, and [session.finish] finds the smallest cell.
//
// Where a field [Field.CanPack], an outermost item may be an [items.Packed]. So items are read only through package items, and whatever
// outlasts a write is opened before it is used again.
//
// Every conflict that the package reports has two sides whose Sets are a base and a value: to write the lost side over the
// winning one brings it back. So settling needs nothing but the conflict.
//
// spec/arrays.md, from section 5, is the normative text.
package array
