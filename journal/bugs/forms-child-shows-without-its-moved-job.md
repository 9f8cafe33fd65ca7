# A form's new child shows in the space that its job has left

**Who found it.** It was a known issue of release 0.4. [A marked test](../../lab/bugs/moving-view.test.js) shows it.

**How it shows.** A child that is created after the SDK has heard of its job's move shows in the old space, with no parent, until its verdict.

**Cause.** A pending create follows its parent only if that was on show when it was made.

**It is open,** and no fix was built. The job could be put back on show for the create, as it is for a form's save. But the child would then leave the old space at once, and the form's next update of it there would fail as `record_missing`, offline too. If the new space is not followed, the child would show nowhere. We judged that worse than a child that shows apart.
