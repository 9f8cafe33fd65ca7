package model

import (
	"fmt"
	"slices"
	"sort"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// The heads of a backup are one text, in which each space has a hash of its name and then its last position, in order of hash.
// A record that has moved may be listed likewise, with the head of the space that has it.
const nameDigits, positionDigits = 12, 14

// MaxHeadsBytes bounds the heads of all of a cluster's orders together, since those are copied whole. It is some 40,000 spaces.
const MaxHeadsBytes = 1 << 20

func hashOfSpace(name string) string { return fmt.Sprintf("%016x", xxh3.HashString(name))[:nameDigits] }

// JoinHeads returns the text for [SetAside.Heads].
func JoinHeads(heads map[string]uint64) string {
	var all []string
	for name, head := range heads {
		all = append(all, fmt.Sprintf("%s%0*x", hashOfSpace(name), positionDigits, head))
	}
	slices.Sort(all)
	return strings.Join(all, "")
}

// HeadIn returns the head of a space or a record in such a text, or 0.
func HeadIn(heads, name string) uint64 {
	const width = nameDigits + positionDigits
	hash := hashOfSpace(name)
	i, found := sort.Find(len(heads)/width, func(i int) int { return strings.Compare(hash, heads[i*width:][:nameDigits]) })
	if !found {
		return 0
	}
	head, _ := strconv.ParseUint(heads[i*width+nameDigits:][:positionDigits], 16, 64) // in doubt, edits are set aside
	return head
}
