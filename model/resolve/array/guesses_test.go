package array_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// guess judges a guess. It must be told if the item has a value that its author cannot see, or work that she had not seen.
// The hidden values of an item that it takes for removed are judged with the removal.
func (e *edit) guess(id string, isRemoval bool) {
	x, hides := e.truths[id], !isRemoval && len(e.unshownIn(id)) > 0
	isVoid := isRemoval && e.awaitsReturn(id) && e.after.items[id] != nil // the item stays, and checkValues finds all its work
	for _, o := range slices.Concat(e.workOn(id), x.owners["removed"]) {
		if e.allow(e.by, o); !isVoid && !e.isUndone(o) && !e.couldSee(e.by, o) && !o.isShared && !e.by.isVague && o.item == id && o.first <= e.by.first && !e.isReaffirmed(o) {
			e.dues = append(e.dues, due{law: "a guess crosses work in silence", lost: o.author, won: e.by.key, item: id, fact: "guessed", isLens: true})
		}
	}
	for other, x := range e.truths {
		if other == id || x.isLive && strings.HasPrefix(other, id+"/") {
			for _, o := range x.owners["placed"] {
				e.allow(e.by, o)
			}
		}
	}
	for _, other := range e.neighboursOf(id) {
		for _, o := range slices.Concat(other.owners["placed"], other.owners["added"]) {
			e.allow(e.by, o)
		}
	}
	if e.count(fmt.Sprint("guesses about hidden values: ", hides)); hides {
		e.may[[2]lens.OpKey{e.by.key, e.by.key}] = true
		for _, o := range e.workOn(id) {
			e.may[[2]lens.OpKey{o.key, e.by.key}] = true
		}
		law(e.isWrong || slices.ContainsFunc(e.opened(), func(c conflict) bool {
			return (c.Won.Op == e.by.key || c.Lost.Op == e.by.key) && (c.Item == "" || items.RowID(c.record.ID, c.Item) == topOf(id))
		}), "a guess about hidden values is silent", id)
	}
	x.owners["guessed"] = append(x.owners["guessed"], e.owner(id))
	e.made[change{e.by.key, id}] = true
}

// isReaffirmed reports whether the author of a change saw this op before a restore, and then wrote each of its values again.
func (e *edit) isReaffirmed(o owner) bool {
	isOwn := func(other owner) bool { return other.change == o.change }
	isInformed := func(again owner) bool {
		return again.holds != nil && again.author == o.author && again.first > e.by.first && again.known[change{e.by.key, o.item}]
	}
	for _, owners := range e.truths[o.item].owners {
		if slices.ContainsFunc(owners, isOwn) && !slices.ContainsFunc(owners, isInformed) {
			return false
		}
	}
	return true
}

// isUndone reports whether a change is a removal that a waiting return is about to take back. Nothing is then left to cross.
func (e *edit) isUndone(o owner) bool {
	return e.awaitsReturn(o.item) && slices.ContainsFunc(e.truths[o.item].owners["removed"], func(remover owner) bool { return remover.key == o.key })
}

func (e *edit) crossGuesses(id string, x *truth) {
	if e.presumes(id) && !e.by.isOdd && !slices.ContainsFunc(x.owners["guessed"], func(o owner) bool { return o.author == e.by.author }) {
		e.count("changes on top of a guess that is missing")
		law(slices.ContainsFunc(e.opened(), func(c conflict) bool {
			return (c.Won.Op == e.by.key || c.Lost.Op == e.by.key) && (c.Item == "" || items.RowID(c.record.ID, c.Item) == topOf(id))
		}), "a change on top of a missing guess is silent", id)
	}
	for _, o := range x.owners["guessed"] {
		// The guesser may since have seen this change, before a restore, and have saved the item again.
		hasSeen := func(again owner) bool {
			return again.author == o.author && again.first > e.by.first && e.couldSee(again.actor, e.owner(id))
		}
		if e.allow(e.by, o); !e.isUndone(o) && !e.couldSee(e.by, o) && !e.by.isVague && !e.adopts && o.first <= e.by.first && !slices.ContainsFunc(x.owners["guessed"], hasSeen) {
			e.dues = append(e.dues, due{law: "a change crosses a guess in silence", lost: o.author, won: e.by.key, item: id, fact: "guessed"})
		}
	}
}

// presumes reports whether a pending guess had shown an item to the author.
func (e *edit) presumes(id string) bool {
	return slices.ContainsFunc(e.Presumed, func(own string) bool { return id == items.RowID(e.job, own) || strings.HasSuffix(id, "/"+own) })
}

// presume lets a write conflict with itself, if the guess under it is missing or the item is not as that had shown it.
func (e *edit) presume(id string, shown any) {
	x := e.truthOf(id)
	if x == nil || shown == nil || !slices.Contains(e.Presumed, items.ID(shown)) {
		return
	}
	hasGuessed := slices.ContainsFunc(x.owners["guessed"], func(o owner) bool { return o.author == e.by.author })
	if !hasGuessed || !maps.Equal(facts(shown), facts(e.render(id))) {
		e.may[[2]lens.OpKey{e.by.key, e.by.key}] = true
	}
}

// movesOnMissingGuess reports whether a move is a stray for want of the guess under it. It may be one if its item is not as it was shown.
func (e *edit) movesOnMissingGuess(id string) bool {
	if e.op.Move == nil || !e.op.Move.Presumed {
		return false
	}
	present := (&edit{trial: e.trial, version: rows}).render(id)
	return !slices.ContainsFunc(e.truths[id].owners["guessed"], func(o owner) bool { return o.author == e.by.author }) ||
		!maps.Equal(facts(e.op.Move.Value.Decode()), facts(present)) && slices.ContainsFunc(e.opened(), func(c conflict) bool { return c.Kind == lens.Stray && c.Lost.Op == e.by.key })
}

// neighboursOf returns the items that may be beside one. No list shows where it is if it has arrived in this very step.
func (e *edit) neighboursOf(id string) (all []*truth) {
	for _, list := range e.now.lists {
		all = append(all, e.beside(list, id)...)
	}
	for other, x := range e.truths {
		isSibling := topOf(id) == id && topOf(other) == other || topOf(id) != id && strings.HasPrefix(other, topOf(id)+"/")
		if e.by.landed > 0 && x.job == e.job && isSibling {
			all = append(all, x)
		}
	}
	return all
}

// beside returns an item and its two neighbours in a list. To place any of them may cross a guess at the item.
func (t *trial) beside(list []string, id string) (all []*truth) {
	at := slices.Index(list, id)
	for i, other := range list {
		if x := t.truths[other]; x != nil && at >= 0 && i >= at-1 && i <= at+1 {
			all = append(all, x)
		}
	}
	return all
}

// doubtStranger lets a change conflict with itself if its author had a text on show that the item has never held.
func (e *edit) doubtStranger(x *truth, shown any) {
	if text := facts(shown)["text"]; text != x.facts["text"] && !slices.Contains(x.past["text"], text) {
		e.may[[2]lens.OpKey{e.by.key, e.by.key}] = true
	}
}
