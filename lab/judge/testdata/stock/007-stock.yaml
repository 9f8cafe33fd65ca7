version: 7
description: A sum that can be cleared
steps:
  - add: inspections.stock
    type: int
    merge: sum
