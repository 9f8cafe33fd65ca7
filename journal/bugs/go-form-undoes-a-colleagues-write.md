# In the Go client, a form undid what had arrived since it was opened

**How it showed.** Ana opened a form. Bo's new postcode and notes then reached her tablet, and she saved a new street, with the record that the form had shown as `Base`. His postcode and notes were gone, and no conflict was listed. The TypeScript SDK and HTTP merged the address and reported the notes.

**Cause.** The edit was sent with the form's bases, but with the device's present cursor. So it claimed to have seen his writes. The base of an item of an extracted array was not used at all.

**Fix.** The device takes back a field's writes until it reads as the base says, and the edit claims no more of the log than came before those, as an SDK form does (`model/lens/device.go`, `client/stale.go`). That covers an item of an extracted array, and an item that a whole list removes. If no colleague's write accounts for a base, the op is on top of the device's own edits, so it makes only its own change.

**Test.** `TestAFormMeetsWhatHasArrivedSinceItWasOpened` in `client/forms_test.go`. Random histories of forms, retries, upgrades and moves were also played by Go and TypeScript devices side by side, and their records and conflicts compared.

**Cost.** A form that showed a value from a dismissed rejection, or under a lens that has since been amended, [may be listed as a conflict](go-form-conflicts-after-a-dismissal.md) with the field's last writer, although its user had seen that write.

**Review.** The first case now ends alike in Go, in the SDK and over HTTP. Random histories were played side by side again, now with forms that are older than the device's own edits, and the records always agreed. [One conflict had other sides in Go](go-shows-another-reason-for-a-conflict.md), from an older cause, which is fixed.
In both clients, a form that is older than the device's own edit of an array replaces that edit if a colleague's write makes the whole array clash. Only the colleague's loss is listed.
