# The national fleet, with backlogs that do not keep to one space. A fifth of the devices make a tenth of their edits in a second
# crew's space, which for half of them is on another shard. And one edit in twenty of each backlog follows a job that was reassigned.
extends: national.yaml

fleet:
  roamers: 0.2
  nearby: 0.5

edits:
  abroad: 0.1
  reassigned: 0.05
