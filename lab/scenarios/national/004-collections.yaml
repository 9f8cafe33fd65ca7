version: 4
description: Photos and the checklist's items move to collections of their own
steps:
  - {extract: inspections.photos, into: photos, parent: inspection_id}
  - {add: photos.taken_at, type: timestamp}
  - {extract: inspections.checks, into: checks, parent: inspection_id, position: rank}
  - {add: checks.remark, type: string}
