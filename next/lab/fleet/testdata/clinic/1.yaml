version: 1
description: Every type, and lists within lists
steps:
  - create: owners
    fields: {first: string, last: string, code: string}
  - create: pets
    fields:
      name: {type: string, required: true}
      owner: string
      kind: {type: enum, values: [cat, dog]}
      born: timestamp
      chipped: bool
      legs: {type: int, default: 4}
      extra: json
      weights: {type: array, of: {kg: number, on: timestamp}}
      tags: {type: list, of: string}
      visits: {type: list, of: {reason: string, doses: {type: list, of: {ml: number}}}}
