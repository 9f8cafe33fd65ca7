# Two ordinary withdrawals from a sum were a conflict, and so was a rising number

**Found by** the second audit.

**How it showed.** Two people each took 3 from a sum by typing the new figure. The total was right, and the second had a conflict. So had a counter that went from 50 to 74, if the edit that wrote 50 had been refused for its title. One run of 5,034 edits had 231 such conflicts.

**Cause.** Two fixes of ours. [One](two-recounts-above-zero-add-up.md) doubted any two typed figures that lower a sum. [The other](one-value-keeps-a-rejected-edit.md) doubted a number that is nearer to a rejected one than to the stored one.

**Fix.** A figure is in doubt only if nobody could have meant it. A number that stands as it was typed is what its author meant, as a date is. A total is what two withdrawals may have meant, unless it is below zero, where neither author had it. So both rules are gone, and two recounts of 12 over 500 are still a conflict.

Two people who each type 300 over 500 therefore get 100 again, with no conflict. Their apps make the very calls that two withdrawals of 200 would, so no format could tell the stories apart. We weighed three ways to keep that case, by reasoning. Equal figures are just what two people who each take one part type. A fixed threshold means something else in each unit. A share of the base doubts ordinary withdrawals whenever the stock is low.

**Test.** "Two people type figures over one sum" in [sums.yaml](../../spec/vectors/lenses/sums.yaml), and [rejected.yaml](../../spec/vectors/lenses/rejected.yaml). The resolver's laws, the fleet's judge, the check of clashes and the second audit now all refuse a conflict over withdrawals that stay above zero.

**Cost.** Two recounts that together stay above zero add up untold. A number that an app has computed from a rejected one stands untold. The next run of the audit had one conflict over an overdraft in 5,595 edits.

The conflict over two typed figures [has since come back](../typed-figures.md), now that an app can say what it means.
