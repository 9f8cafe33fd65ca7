# Tracing five seeds of the law of a record's life

Five of [3,000 new histories](tracing-seed-7000495.md#three-thousand-new-histories) ended with another value than the judge expected, or lacked a conflict. We printed the field and the new conflicts after each step of the log.

| Seed | What happens | Outcome |
|---|---|---|
| 9700417 | Two creates return in the other order, so their words change places. Ana's replacement of both then keeps one | [The server was wrong](bugs/cut-word-comes-back-after-a-restore.md), and is fixed |
| 9702425 | Di's word had stood before Ana's in one lost history, and the replay in turn puts it after. Cy's cut then keeps it | The same bug |
| 9701034 | An increment returns after a keep of a typed figure, whose author had seen it. It gives way, which gives the total of the first order | The judge predated [that rule](bugs/restore-adds-an-earlier-increment-to-a-figure-that-was-kept.md), and now has it |
| 9700802 | Di and Ana each type one word, unseen by the other, and Ana cuts hers. Di's returns last, and stands | The judge was wrong. So was our earlier reading: her word does not give way, so there is nothing to tell her |
| 9702899 | Cy's word is held and leaves her screen. She types it again and cuts that. The held word is released, and stands | The judge was wrong in the same way |

## What changed in the judge

To the judge a word is one fact, so a removal takes it whoever had added it. It knew that this fails once a text has a word twice, and then stops judging that text.
In the last two seeds the text has the word twice only inside the replay in turn, which the judge cannot see. Each remover had cut the one copy on her screen, and nobody had cut the other.

To stop judging those texts too would have been simplest, and looser. Instead a late word may now stand only if a later op has typed it again, and neither that op nor any remover had the late copy on show. If it does not stand, the former law applies.
That allows two outcomes for that one word, since two copies that are typed in one place merge into one, and the judge does not follow places. Every other word is judged as before.

The judge still catches each planted bug.

**Review.** A second reader, a model, found that this rule asked only the word's last removers. If one user had seen the late copy and cut it, and another had then typed and cut the word unseen, the judge would have let the late copy come back. It now asks every remover.
The two outcomes that are left differ only in whether a word stands that nobody had seen and cut. `overrules` and `isKeptThroughLaterWork` each require one outcome, and `isDoubted` excuses a total only if a conflict tells of it.
A returning keep of a winner counts as having been told of its conflict, whatever digest it has. So the judge would not notice if the server dropped such a conflict although its sides had changed. The server does compare the digests.

## Six more

We played the same 3,000 histories again. Four others had begun to fail since the first survey, and the stricter rule for sums then failed two more.

| Seed | What happens | Outcome |
|---|---|---|
| 9701809, 9702502 | A held addition is released after its author has kept a figure that she typed on top of it. It gives way | The server is right. The judge now asks what the figure's typist had on show, and not only its keeper |
| 9702185, 9702859 | A colleague's addition, which the typist had read, returns after the keep, and is added again | [The server was wrong](bugs/restore-adds-what-a-kept-figure-already-had.md), and the former judge agreed with it |
| 9700479 | The same, but she had read it in a history that was itself restored from the addition's, and then lost | The server cannot tell. It adds, and the figure now has a conflict. The judge accepts that only if her history is not one in which the addition was applied |
| 9702982 | A keep of hidden work returns, and its own conflict has not arisen again. It undeletes the record, since later work stands in | The judge lacked that rule, and now requires the undelete |

With these changes the 3,000 histories break no law but that against needless conflicts, on the same ten seeds as before.
