# Expiry at the leader

[The first design](expiry.md) counted each shard's running time, and had every replica expire records from an index of deletes, in commands of bounded
work. The running time and the milestones stay as they were. The rest changed, because replicas no longer run logic and there is no index. All of this
was reasoned, and none of it measured.

- **A sweep reads a snapshot, and looks again in the transaction.** It scans the space once for each milestone at which its head or its horizon has moved,
  which is every three days by default. That is cheaper than an index that every delete must keep.
- **There are no tombstones.** They rejected a late create of an expired id. In the new design a repeated edit finds its receipt, and a first-time create
  of an expired record starts it again, empty. That is safe only while writers' receipts are never forgotten, which is so today.
- **There are no stand-ins.** A deleted record that hid others through a cascading reference used to leave an empty deleted record behind. Now that a write
  to a deleted record is applied, and `keep("lost")` restores it, such a record could come back with no values. It simply stays, whole, for as long as anything
  refers to it. That keeps its content longer, and removes a rule.
- **Work out of sight keeps a record.** A late write to a deleted record, or to its lists, starts its retention again. An open `delete` conflict keeps it
  until that conflict expires, since dropping the record would close the conflict in silence.
- **Conflicts are closed by an entry of the log,** since devices hold them. Histories are rewritten in place, since devices do not.
