# Shortening the manual

## The problem

The 40 pages in `docs/` had 96,451 words. A reader who built one app from release 0.3's documents needed about 36,000 of them.
Rare cases stood among the usual ones: the SDK's page had 8,615 words, and reached React only after Chromium's spare databases.

## The options

| Option | Words in the guides | |
|---|---|---|
| Move the five pages that are only for looking things up, and the lab's two | 64,615 | Done first, as plain renames. It is not enough by itself |
| Also split the ten longest guides into a guide and a reference page | 37,542 | Chosen |
| Delete the rare cases | Not tried | They are the limits, formats and recovery steps that an operator needs on a bad day |

A script made the split. It moved each line of an old page to the guide or left it in the reference, so no fact could be dropped by accident.
A guide's new sentences summarize what stayed behind, and link to it. The reference pages keep the old headings, so each link could be sent to the page that has its heading.

The price is that a summary and its reference must be changed together, and that the SDK's two pages repeat some examples. The total did not shrink.
With an index and a longer comparison, the guides have about 38,500 words. `TestTheManualIsShort` holds them to 45,000, and the README to 1,300.

## Messages that were left in part

- A move that meets a twin says what can be done, but not which id clashed. The destination answers with an obstacle's number alone, so naming the id would change the protocol between nodes.
- The reason of an edit that a restore holds keeps its first words, since released SDKs know a hold by them. The advice to retry comes at its end.
- `migrate check` no longer warns when text becomes an enum that lists several spellings. The first attempt silenced that warning for every enum, which would have hidden the merging of two values of an older enum.
