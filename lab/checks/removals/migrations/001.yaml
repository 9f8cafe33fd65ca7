version: 1
description: Items in each kind of holder, and in holders inside those
steps:
  - create: jobs
    fields:
      array:
        type: array
        of:
          text: string
          inner: { type: array, of: { text: string } }
          named: { type: map, of: { text: string } }
      list:
        type: list
        of:
          text: string
          inner: { type: list, of: { text: string } }
          whole: { type: array, of: { text: string } }
          named: { type: map, of: { text: string } }
      map: { type: map, of: { text: string, named: { type: map, of: { text: string } } } }
