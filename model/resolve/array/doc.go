// Package array resolves writes to arrays of objects, item by item. It is pure, and knows nothing of records or logs.
//
// The slots that hold the same items under the same hidden ids are a [Family]. A write is cut by id, its changes are made in
// its author's form of the present value, and the reader's own lenses carry them to the other forms. A [Book] remembers who
// wrote each field of each item, so that whoever loses something unseen is told. It also keeps the items that have been removed.
//
// Every conflict that the package reports has two sides whose Sets are a base and a value: to write the lost side over the
// winning one brings it back. So settling needs nothing but the conflict.
//
// spec/arrays.md, from section 5, is the normative text.
package array
