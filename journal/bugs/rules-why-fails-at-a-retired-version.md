# `rules why` failed once the rules' version was retired

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** The command said that version 1 is retired, although the rules were in force.

**Cause.** It asks at the rules' version, and the read refused a retired one.

**Fix.** That read takes one, as an export does.

**Test.** `TestAnAdminAsksWhyAUserHasOrLacksARecord` in `internal/edge/api`.

**Cost.** None.
