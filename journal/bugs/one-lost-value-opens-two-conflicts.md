# One lost value of an item opens two conflicts

**Who found it.** [A second reading of the rules for arrays](../reading-the-last-rules.md#arrays), by a model, in 130 of 1,578 stories.

**How it shows.** Bo moves an item to another job. Ana and Di, who have not seen that, write it in its old job. Ana then writes it where it is, and Bo moves it back. Cy, who has seen none of that, replaces the value, and Ana has two conflicts for the one loss. See [the script](../../lab/open/admitted/one-lost-value-of-an-item-opens-two-conflicts.mjs).

**The cause.** [A write keeps its rank](../tracing-four-seeds.md#more-seeds) by keeping its author's earlier claim beside the new one, so she has two claims on one value.

**Why it is open.** Without that rule, a write that should stand was replaced in 102 of those stories. The second conflict hides nothing, and no fix was tried.
