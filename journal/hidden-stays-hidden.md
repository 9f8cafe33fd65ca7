# What has been hidden stays hidden

**The problem.** An independent test showed six ways in which plain use served a hidden price. All had one cause: the hidden slots were a function of the last rules file and the newest version. Both of those can lose the name of a field whose values are still stored.

## The options

These were reasoned, and not measured.

| Design | Verdict |
|---|---|
| Serve only what the rules' version shows | Every ordinary new field would need new rules, and an old app would lose each removed field, secret or not |
| Refuse a file that would serve a field which it cannot name | The operator could never publish rules again after such a migration. It does nothing for stored files |
| Store the hidden slots in each rules entry | A new format, which the files of 0.4 lack |
| **Work it out from all the rules files in the catalog** | Chosen. Nothing new is stored, and a catalog of 0.4 fails closed as it is loaded |

[`scope_hiding.go`](../model/rules/scope_hiding.go) takes the files in order. What one file hid passes to the next with its own `unless`, if that file can neither name it nor hides it from the same users.

## What the first drafts got wrong

- To judge an old file against today's versions made its guess at a replacement take in every later field, for ever. Each file is therefore judged against the versions that there were while it was in force.
- "Able to name" first meant "connected by a lens to a field". But if a text is split into a label and a price, and the price is removed, the label is still connected. It now means that a write to the slot would show in that version.
- A removed `price` that stays hidden also hides the `price_cents` that starts from it, so no new `unless` could ever widen that. So a file that hid the result took over its inputs. An independent test then hid only `price > 500` from some users, and the others got the price. Now such a file decides who sees the result, and the input stays as it was.

## Rules that read a hidden field

To refuse all of them would forbid `before.price != null`, and holding their edits would stop a depot at its upgrade. Such a test gives one bit, which its author chose. A value can be searched for only where one comparison has both the hidden value and something that the writer chooses, so only those rules are blinded. An option by which a rule accepts the leak was the finder's proposal. It would have left stored rules leaking.
