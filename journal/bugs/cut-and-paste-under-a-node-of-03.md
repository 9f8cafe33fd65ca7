# A cut and paste under a node of release 0.3 loses a photo untold

**Who found it.** The documents of release 0.4 admitted it, and an independent test of what they admit, by a model, showed it.

**How it shows.** Ana's version shows no photos, and her app has a later SDK than its node. She drags a check from one array to another. Bo's photo on it is gone, and no conflict holds it. See [the script](../../lab/open/admitted/cut-and-paste-under-a-node-of-03-loses-a-photo-untold.mjs).

**The cause.** Later clients leave it to the server to notice that a removed item had hidden values, and a node of 0.3 does not look.

**Why it is open.** To hold every edit would stop such an app from syncing, and to hold exactly the right ones needs the server's rule in both clients. A coarse hold was proposed and not built: a client would wait at any removal from a field to which a later version has added something. The changelog says to upgrade the nodes first.
