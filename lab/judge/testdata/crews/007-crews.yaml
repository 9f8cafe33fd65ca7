version: 7
description: The inspectors merge as a set
steps:
  - alter: inspections.inspectors
    merge: set
