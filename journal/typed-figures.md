# Two typed figures that race: a trial that has not landed

Two people count 300 where 500 is on show, and the stock ends at 100 with no conflict. The rule that should replace this: if a figure that was typed into a sum, and not marked as an increment or a recount, races with another such figure, both differences apply and there is a conflict.

The resolver's side of that is below. It was held back because about 15 vectors, five judges and the guides state the old rule, and each judge needs a replacement that is as strict, with a second reader.
The judges are `model/resolve/judge_test.go`, `lab/judge`, `lab/promises/clashes`, `lab/audit/second` and the check of ordinary use. The PostgreSQL source's changes must stay plain merges, and the cost in needless conflicts has yet to be counted.

```diff
diff --git a/model/resolve/field/book.go b/model/resolve/field/book.go
index c4a8ac20..66209d6d 100644
--- a/model/resolve/field/book.go
+++ b/model/resolve/field/book.go
@@ -61,6 +61,8 @@ type claim struct {
 	ofWhole bool
 	// onRejected says, of a share in a text, that its writer may have typed on top of a rejected change.
 	onRejected bool
+	// isTyped says, of a share in a sum, that its writer has typed a figure and has not said what that means. Release 0.4 forgets it.
+	isTyped bool
 	// hasLost says, of words, that their author has been told of a rival replacement. Release 0.3 forgets it, and so tells her again.
 	hasLost bool
 }
diff --git a/model/resolve/field/codec.go b/model/resolve/field/codec.go
index cec26417..34403dc3 100644
--- a/model/resolve/field/codec.go
+++ b/model/resolve/field/codec.go
@@ -103,6 +103,7 @@ const (
 	onRejectedFlag
 	ofWholeFlag
 	hasLostFlag
+	typedFlag
 	kindMask = originalFlag - 1
 )
 
@@ -122,6 +123,9 @@ func (e *Encoder) Book(b Book) {
 		if c.hasLost {
 			flags |= hasLostFlag
 		}
+		if c.isTyped {
+			flags |= typedFlag
+		}
 		if c.slid {
 			flags |= slidFlag
 		}
@@ -164,6 +168,7 @@ func (d *Decoder) Book() (b Book) {
 		by, flags := d.Actor(), d.Uint()
 		c := claim{by: by, kind: kind(flags & kindMask), original: flags&originalFlag != 0, slid: flags&slidFlag != 0, slot: d.Uint32(), from: int32(d.Uint32())}
 		c.onRejected, c.ofWhole, c.hasLost = flags&onRejectedFlag != 0, flags&ofWholeFlag != 0, flags&hasLostFlag != 0
+		c.isTyped = flags&typedFlag != 0
 		b.hasMetRevert = b.hasMetRevert || by.IsRevert()
 		c.to, c.value = c.from+int32(d.Uint32()), value.Raw(d.Text())
 		return c
diff --git a/model/resolve/field/recount.go b/model/resolve/field/recount.go
index f5dedcb9..505e50a2 100644
--- a/model/resolve/field/recount.go
+++ b/model/resolve/field/recount.go
@@ -1,7 +1,27 @@
 package field
 
-// mayBeRecount reports whether a typed figure takes a sum below zero, where neither its author nor the server had it.
-// Two people who each count 12 where 500 was on show do not mean -476. Any other total is one that two withdrawals may have meant.
+import (
+	"slices"
+
+	"github.com/shapeshift-sync/shapeshift/model/schema"
+)
+
+// typesFigure reports whether a change to a sum is a figure that a device has marked neither as an increment nor as a recount.
+func (r *resolution) typesFigure(c change) bool {
+	w := r.w
+	return c.rule == schema.MergeSum && !w.Increment && !w.By.Program && !w.Keeps
+}
+
+// racesTypedFigure reports whether a typed figure meets a colleague's that its author had not seen. Two people who each type 300 over 500
+// may have counted the same stock, or may each have taken 200. One such figure among increments gives the same total either way.
+func (r *resolution) racesTypedFigure(c change) bool {
+	return r.typesFigure(c) && slices.ContainsFunc(r.book.claims, func(other claim) bool {
+		return other.isTyped && other.by.IsColleague(r.w.By) && r.isForm(c.slot, r.Index(other.slot)) && r.misses(&other)
+	})
+}
+
+// mayBeRecount reports whether a figure takes a sum below zero, where neither its author nor the server had it.
+// Two people who each count 12 where 500 was on show do not mean -476.
 // A program spells a typed figure and an increment alike, so its figure may be typed if the sum has shown its base.
 func (r *resolution) mayBeRecount() bool {
 	return r.overdraws() && (!r.w.Increment || r.w.By.Program && r.missesAny() && r.hasHeldBase())
diff --git a/model/resolve/field/remember.go b/model/resolve/field/remember.go
index df733024..aa552cd9 100644
--- a/model/resolve/field/remember.go
+++ b/model/resolve/field/remember.go
@@ -23,7 +23,7 @@ func (r *resolution) addClaims() {
 		if onRejected {
 			r.notePassed(c)
 		}
-		if r.addClaim(claim{slot: id, kind: share, onRejected: onRejected}); c.rule != schema.MergeSum {
+		if r.addClaim(claim{slot: id, kind: share, onRejected: onRejected, isTyped: r.typesFigure(c)}); c.rule != schema.MergeSum {
 			r.claimPieces(c)
 		}
 	}
@@ -54,7 +54,7 @@ func (r *resolution) addClaim(c claim) {
 		if other.kind != c.kind || other.slot != c.slot || other.from != c.from || other.to != c.to || other.value != c.value {
 			continue
 		} else if r.supersedes(other) {
-			displaced, c.onRejected = i, c.onRejected || other.onRejected
+			displaced, c.onRejected, c.isTyped = i, c.onRejected || other.onRejected, c.isTyped || other.isTyped
 			break
 		} else if count++; count == 1 {
 			oldest = i
diff --git a/model/resolve/field/sum.go b/model/resolve/field/sum.go
index 3252864d..4ec5a3eb 100644
--- a/model/resolve/field/sum.go
+++ b/model/resolve/field/sum.go
@@ -144,7 +144,7 @@ func (r *resolution) isDoubtful(c change) bool {
 		return false
 	} else if isRecount := r.mayBeRecount(); isRecount || w.Increment {
 		return isRecount
-	} else if r.repeatsHeldFigure() {
+	} else if r.repeatsHeldFigure() || r.racesTypedFigure(c) {
 		return true
 	}
 	i := r.tallyOf(w.Slot)
```
