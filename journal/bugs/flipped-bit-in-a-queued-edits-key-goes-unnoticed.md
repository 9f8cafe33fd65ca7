# A flipped bit in the key of a queued edit leaves edits unsent, and the SDK says that it is synced

**Who found it.** The model that taught the SDK to notice a damaged name of a chunk of records listed this gap. Another model then wrote a script for it.

**How it showed.** In `lab/open/admitted/flipped-bit-in-the-key-of-a-queued-edit-goes-unnoticed.mjs`, one bit flips in the key of a queued edit. Of 300 edits, 149 are not sent, and the status is `synced`. Four other flips were noticed. The script failed in two runs, and its control passed in one.

**The cause** is known only in outline: the SDK does not notice a damaged key in the index of its queue. It has not been traced to a function.

**It is open.** Work is lost and nobody is told. No fix has been tried or designed.
