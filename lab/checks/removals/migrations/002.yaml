version: 2
description: Each item has a photo, which version 1 cannot show
steps:
  - { add: jobs.array.photo, type: string }
  - { add: jobs.array.inner.photo, type: string }
  - { add: jobs.array.named.photo, type: string }
  - { add: jobs.list.photo, type: string }
  - { add: jobs.list.inner.photo, type: string }
  - { add: jobs.list.whole.photo, type: string }
  - { add: jobs.list.named.photo, type: string }
  - { add: jobs.map.photo, type: string }
  - { add: jobs.map.named.photo, type: string }
