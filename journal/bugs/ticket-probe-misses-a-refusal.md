# The audit's probe of tickets could wait for ever

**How it showed.** "A ticket stands for its own token alone" once reached its limit of three minutes, on an overloaded machine whose disk had filled
up at about that time. Slowness alone does not do that: with a seventh of one core it passes in 52 s.

**Cause.** The mistake was in the probe. A node that can reach no shard turns a device away at once, and that frame can arrive together with the
answer to the upgrade. The probe then heard it before it had begun to listen. With two nodes of three stopped, its tenth refusal hung in that way. The
first run's logs were not kept, so it cannot be proved to have had this cause.

**Fix.** The bare socket holds frames back until its caller can listen. The probe also fails at once if a connection closes with no reason. Its limits
and demands are as they were.

**Test.** `lab/audit/second/probes/tickets.test.js`.

**Cost.** None.

**Review.** The probe itself does not show the race, so we tried the bare socket against a stand-in server that sends its refusal in one packet with the upgrade. It heard 100 of 100, and none with the fix taken out. `lab/audit/probes/frames.test.js` now does that once.
