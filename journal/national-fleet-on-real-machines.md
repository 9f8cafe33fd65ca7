# The national fleet on real machines

## The questions

One machine of 32 cores has played only a thousandth of `national.yaml`. Three nodes at their full size, with their generators, already need 48 cores and over 100 GB of disk. So these questions need more machines:

1. Does a node of 8 cores keep up when it holds its full 50 million records and 33,000 connections, and where does its time go? Three nodes and three generators can answer that, with a sixth of the fleet.
2. What are the times to synced with all 600,000 devices on 18 nodes, when nothing fails, when a zone is killed or cut off, and when every node is restarted in turn?
3. Is any acknowledged edit lost when a machine loses power under load?
4. Do the three incidents finish at full size?
5. What does an edit cost on 100 nodes, against 12?
