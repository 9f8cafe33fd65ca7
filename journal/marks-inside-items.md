# Marks inside items follow from the values

## The problem

When a lens fails on one field of an item, that field is null and is marked as untranslated. Release 0.1 found such a gap by comparing the two forms of the array, and then asked whether anybody had written on the far side of the lens.
That question keeps a user's own null from being marked when `down` turns it into "n/a" and `up` cannot read that.

It was answered from the record's cells, and for the whole array. So one write by an old app marked every "n/a". And once the upgrade had replaced the cells with one cell of all the forms, the answer changed, and a value that somebody had written lost its mark.

## Options

Each was run on 9,429 states that release 0.1 had recorded from 300 seeds. The count leaves out the histories `any` and `crowded`. The rest have 1,138 marks, those of whole fields included.

| Option | Marks lost | Marks gained | |
|---|---|---|---|
| As it was | 9 | 12 | Some of the lost marks hid written values |
| Never ask | 0 | 29 | A user's own null is marked, and offers a value that nobody wrote |
| Ask the cells, or else compare as below | 5 | 12 | Two rules, and marks still depend on the cells |
| **Mark unless the other side holds only what the lens makes of this item** | 82 | 2 | Chosen. Every lost mark offered only a stand-in for null |
| Store in the cell who had written on each side | Not built | | It would keep 0.1's needless marks, at the price of a new field in the format |

Marks now depend on values alone, so no rewriting of cells can change them. They are not the same as in release 0.1, and the guide to upgrading says so.
The one gain that we read was a version whose stale value a lens could not carry back. The field that is marked there is not null.

We guessed that the new core lost marks without any upgrade too, since it also writes cells of all the forms. A story of nine edits did not show that.

## Changed tests

| | Before | Now |
|---|---|---|
| The upgrade's own check | It excused all of a record's marks if that had a wide cell with items | It compares the marks of whole fields in every record, and none inside items |
| `TestMarksInsideMergedItemsStayAsTheyWere` | Expected to fail | It passes, and compares the offers too |
| `TestNoRecordedMarkOfAWrittenValueIsLost` | | New. It covers the marks inside items, in every recorded state |

## Second reading

The rule is right: a user's own null needs no mark. But the upgrade's check had compared the marks inside items in most records, and the test that replaced it asked only that none be lost.
It now also compares what each mark inside an item offers, and fails on any gained mark but the one above.
The states that are kept in the repository do not catch the option "Never ask". We planted that, and a lens vector caught it.
