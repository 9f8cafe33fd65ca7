# Crews have a few needless conflicts through an upgrade

**Who found it.** A model, while it traced another failure of `make test-upgrade-crews`.

**How it shows.** That check plays 10,000 saves through an upgrade from release 0.4, and allows 10 needless conflicts. Five runs of its first seed had 4, 5, 6, 7 and 8. They are in lists, texts and objects, and no work is lost. Some come back in most runs, such as that of `job2.contact` in crew 12 of season 1.1.
In a run of seed 2, a note that a rule had refused was retried, landed in another order of words, and its author lost to herself.

**The cause.** None has been traced. By reading, a sum whose own lens is amended may also gain a conflict over figures that release 0.4 had added up.

**It is open.** The count depends on timing, so a run of CI could pass the limit. We left the limit as it is.
