package array

// AdoptedID lets the judge name an item that is added and removed in one step, and so is in no list.
var AdoptedID = adoptedID
