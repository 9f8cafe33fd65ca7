# The national fleet's tail

## The question

Why are the national fleet's last devices last, with no fault, with a zone killed, and with a zone cut off? [The customer's fleet](the-customers-fleet.md) has neither hot crews, nor slow links, nor fields that merge, and a third of the load.
A process may open 20,000 files on these machines, so 60 nodes are the fewest of which two zones can take every device.
